#include "base/task_graph.h"

#include <utility>

namespace throng {

TaskGraph::~TaskGraph() {
  std::unique_lock lock(mutex_);
  is_cancelled_ = true;
  state_changed_.wait(lock, [this] { return runner_count_ == 0; });
}

void TaskGraph::add_task(Task& task, const TaskOptions& options, std::span<Task* const> dependencies,
                         std::function<void()> body) {
  const std::lock_guard lock(mutex_);
  task.body_ = std::move(body);
  task.order_ = options.order;
  task.is_event_ = options.is_event;
  task.is_held_ = options.is_held;
  task.dependency_count_ = options.is_held ? 2 : 1;
  for (Task* const dependency : dependencies) {
    if (dependency->is_finished_) continue;
    dependency->dependents_.push_back(&task);
    ++task.dependency_count_;
  }
  remove_dependency(task, TraceCause::kCreation, get_trace_time_us());
  start_runners();
}

void TaskGraph::release_task(Task& task) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(task.is_held_, false)) remove_dependency(task, TraceCause::kRelease, get_trace_time_us());
  start_runners();
}

bool TaskGraph::is_finished(const Task& task) {
  const std::lock_guard lock(mutex_);
  return task.is_finished_;
}

void TaskGraph::wait_for_event() {
  std::unique_lock lock(mutex_);
  while (!pool_.has_workers() && !has_event_ && has_ready_task()) run_ready_task(lock);
  state_changed_.wait(lock, [this] { return (has_event_ && !is_cancelled_) || runner_count_ == 0; });
}

void TaskGraph::take_event() {
  const std::lock_guard lock(mutex_);
  has_event_ = false;
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

bool TaskGraph::is_active() {
  const std::lock_guard lock(mutex_);
  return has_event_ || runner_count_ > 0 || has_ready_task();
}

bool TaskGraph::cancel_tasks() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  return runner_count_ > 0;
}

void TaskGraph::remove_dependency(Task& task, TraceCause cause, int64_t trace_time_us) {
  if (--task.dependency_count_ > 0) return;
  task.ready_cause_ = cause;
  task.ready_time_us_ = trace_time_us;
  ready_tasks_.push(&task);
}

void TaskGraph::start_runners() {
  if (!pool_.has_workers() || is_cancelled_) return;
  const size_t needed_count = std::min(running_task_count_ + ready_tasks_.size(), pool_.get_thread_count());
  for (; runner_count_ < needed_count; ++runner_count_) {
    pool_.post_job([this] {
      std::unique_lock lock(mutex_);
      while (has_ready_task()) run_ready_task(lock);
      if (--runner_count_ == 0) state_changed_.notify_all();
    });
  }
}

void TaskGraph::run_ready_task(std::unique_lock<std::mutex>& lock) {
  Task& task = *ready_tasks_.top();
  ready_tasks_.pop();
  ++running_task_count_;
  lock.unlock();
  const auto start_time = std::chrono::steady_clock::now();
  const TracedTask traced_task(task.ready_time_us_);
  std::exception_ptr error;
  try {
    task.body_();
  } catch (...) {
    error = std::current_exception();
  }
  if (pool_.has_workers()) task.worker_time_ = std::chrono::steady_clock::now() - start_time;
  const int64_t end_time_us =
      traced_task.record_end(TraceKind::kGraphTask, static_cast<uint16_t>(task.ready_cause_),
                             task.order_ >> 32, static_cast<uint32_t>(task.order_));
  lock.lock();
  --running_task_count_;
  if (error) {
    if (std::exchange(is_cancelled_, true)) return;
    error_ = std::move(error);
    return signal_event(lock);
  }
  task.is_finished_ = true;
  for (Task* const dependent : task.dependents_)
    remove_dependency(*dependent, TraceCause::kDependency, end_time_us);
  start_runners();
  if (task.is_event_) signal_event(lock);
}

void TaskGraph::signal_event(std::unique_lock<std::mutex>& lock) {
  if (std::exchange(has_event_, true)) return;
  state_changed_.notify_all();
  if (!event_listener_ || !pool_.has_workers()) return;
  // The woken thread may preempt this one.
  lock.unlock();
  event_listener_();
  lock.lock();
}

}  // namespace throng
