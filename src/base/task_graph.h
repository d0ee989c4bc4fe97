#pragma once

#include <chrono>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <queue>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "base/trace.h"

namespace throng {

/// Runs each task once its dependencies have finished. Tasks run on the pool's workers as soon as they are
/// ready; without workers, they run inside wait_for_event. After an exception no further task starts.
/// Thread-safe, but only one thread may wait.
class TaskGraph {
 public:
  /// The user owns it, and keeps it in place until it has finished or the graph is destroyed.
  class Task {
   public:
    /// The wall time for which it occupied a worker; zero without workers. Requires that it has finished.
    std::chrono::nanoseconds get_worker_time() const { return worker_time_; }

   private:
    friend class TaskGraph;

    std::function<void()> body_;
    uint64_t order_ = 0;
    bool is_event_ = false;
    bool is_held_ = false;
    bool is_finished_ = false;
    size_t dependency_count_ = 0;
    std::vector<Task*> dependents_;
    std::chrono::nanoseconds worker_time_{};
    TraceCause ready_cause_{};
    int64_t ready_time_us_ = 0;
  };

  struct TaskOptions {
    /// The ready task with the lowest value starts first. A trace shows the high half as the tick.
    uint64_t order = 0;
    /// Its end makes wait_for_event return.
    bool is_event = false;
    /// It also waits for release_task.
    bool is_held = false;
  };

  /// Unless it is null, a worker calls `event_listener` when take_event has something new to report.
  explicit TaskGraph(ThreadPool& pool, std::function<void()> event_listener = nullptr)
      : pool_(pool), event_listener_(std::move(event_listener)) {}
  /// Waits for the running tasks.
  ~TaskGraph();

  size_t get_thread_count() const { return pool_.get_thread_count(); }

  /// `dependencies` have been added, and may have finished.
  void add_task(Task& task, const TaskOptions& options, std::span<Task* const> dependencies,
                std::function<void()> body);
  /// Has no effect unless `task` is held.
  void release_task(Task& task);
  bool is_finished(const Task& task);

  /// Returns when an event has ended since the last take_event, or when no task is ready or running.
  void wait_for_event();
  /// Clears the event, and rethrows the first exception of a task.
  void take_event();
  /// Whether a task is ready or running, or take_event has an event or an exception.
  bool is_active();

  /// No further task starts. Returns whether a worker is still busy.
  bool cancel_tasks();

 private:
  struct StartsLater {
    bool operator()(const Task* left, const Task* right) const { return left->order_ > right->order_; }
  };

  /// These five require the lock.
  bool has_ready_task() const { return !is_cancelled_ && !ready_tasks_.empty(); }
  void remove_dependency(Task& task, TraceCause cause, int64_t trace_time_us);
  void start_runners();
  void run_ready_task(std::unique_lock<std::mutex>& lock);
  void signal_event(std::unique_lock<std::mutex>& lock);

  ThreadPool& pool_;
  const std::function<void()> event_listener_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::priority_queue<Task*, std::vector<Task*>, StartsLater> ready_tasks_;
  /// A runner is a job of the pool that runs tasks until none is ready.
  size_t runner_count_ = 0;
  size_t running_task_count_ = 0;
  bool has_event_ = false;
  bool is_cancelled_ = false;
  std::exception_ptr error_;
};

}  // namespace throng
