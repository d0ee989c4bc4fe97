#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace throng {

size_t get_core_count() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof(cores), &cores) != 0) throw_system_error("sched_getaffinity");
  return CPU_COUNT(&cores);
}

std::chrono::nanoseconds get_thread_cpu_time(std::thread::native_handle_type thread) {
  clockid_t clock{};
  timespec time{};
  THRONG_CHECK(pthread_getcpuclockid(thread, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

ThreadPool::ThreadPool(size_t thread_count) {
  for (size_t index = 1; index < thread_count; ++index)
    workers_.emplace_back([this, index] { run_worker(index); });
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  loop_started_.notify_all();
  for (std::thread& worker : workers_) worker.join();
}

std::chrono::nanoseconds ThreadPool::get_worker_cpu_time() {
  std::chrono::nanoseconds time{};
  for (std::thread& worker : workers_) time += get_thread_cpu_time(worker.native_handle());
  return time;
}

ThreadPool::Loop* ThreadPool::find_loop() const {
  const auto found =
      std::ranges::find_if(loops_, [](const Loop* loop) { return loop->next_item_ < loop->item_count_; });
  return found == loops_.end() ? nullptr : *found;
}

void ThreadPool::run_worker(size_t worker_index) {
  std::unique_lock lock(mutex_);
  while (true) {
    Loop* loop = nullptr;
    loop_started_.wait(lock, [&] { return is_stopping_ || (loop = find_loop()) != nullptr; });
    if (is_stopping_) return;
    ++loop->busy_worker_count_;
    lock.unlock();
    while (loop->run_item(worker_index) && loop->priority_ == Priority::kForeground) {
    }
    lock.lock();
    if (--loop->busy_worker_count_ == 0) loop_finished_.notify_all();
  }
}

ThreadPool::Loop::Loop(ThreadPool& pool, size_t item_count, LoopBody body, Priority priority)
    : pool_(pool), item_count_(item_count), body_(std::move(body)), priority_(priority) {
  // The calling thread takes an item of a foreground loop at once.
  const size_t own_count = priority == Priority::kForeground ? 1 : 0;
  if (item_count <= own_count || pool.workers_.empty()) return;
  {
    const std::lock_guard lock(pool.mutex_);
    pool.loops_.insert(std::ranges::upper_bound(pool.loops_, priority, {}, &Loop::priority_), this);
  }
  for (size_t count = std::min(item_count - own_count, pool.workers_.size()); count > 0; --count)
    pool.loop_started_.notify_one();
}

ThreadPool::Loop::~Loop() {
  skip_items();
  wait_for_workers();
}

void ThreadPool::Loop::finish_items() {
  while (run_item(0)) {
  }
  wait_for_workers();
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void ThreadPool::Loop::wait_for_workers() {
  std::unique_lock lock(pool_.mutex_);
  std::erase(pool_.loops_, this);
  pool_.loop_finished_.wait(lock, [this] { return busy_worker_count_ == 0; });
}

bool ThreadPool::Loop::run_item(size_t worker_index) {
  const size_t item = next_item_++;
  if (item >= item_count_) return false;
  try {
    body_(item, worker_index);
  } catch (...) {
    const std::lock_guard lock(pool_.mutex_);
    if (!error_) error_ = std::current_exception();
    skip_items();
  }
  return true;
}

}  // namespace throng
