#pragma once

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace throng {

/// The number of cores that this process may run on.
size_t get_core_count();

/// The processor time that a running thread has used.
std::chrono::nanoseconds get_thread_cpu_time(std::thread::native_handle_type thread);

/// Runs parallel loops and jobs on `thread_count` threads. Idle threads block and never spin.
class ThreadPool {
 public:
  /// Receives an item index, and a worker index below get_thread_count() that no concurrent call of the same
  /// loop has.
  using LoopBody = std::function<void(size_t item_index, size_t worker_index)>;

  /// A pool of one thread has no workers, and computes on the calling thread.
  explicit ThreadPool(size_t thread_count);
  /// Each worker first calls `initialize_worker`.
  ThreadPool(size_t worker_count, const std::function<void()>& initialize_worker);
  ~ThreadPool();

  size_t get_thread_count() const { return std::max<size_t>(workers_.size(), 1); }
  bool has_workers() const { return !workers_.empty(); }

  /// Of all threads but the calling one. It may be called during a loop.
  std::chrono::nanoseconds get_worker_cpu_time();

  /// Calls `body` once for each index below `item_count`, starting them in ascending order; the calling
  /// thread is one of the threads. After an exception no further item starts, and the first is rethrown.
  void run_loop(size_t item_count, const LoopBody& body);

  /// Queues `job`, which does not throw, for the next free worker. Requires has_workers. Thread-safe.
  void post_job(std::function<void()> job);

  /// Whether a job is queued or running. Both are thread-safe.
  bool has_unfinished_job();
  void wait_for_jobs();

 private:
  /// The public constructors delegate to it, so that the destructor joins the workers if one fails to start.
  ThreadPool() = default;
  void start_workers(size_t worker_count, const std::function<void()>& initialize_worker);
  void run_worker();

  std::mutex mutex_;
  std::condition_variable job_posted_;
  std::condition_variable jobs_finished_;
  std::deque<std::function<void()>> jobs_;
  size_t unfinished_job_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::thread> workers_;
};

}  // namespace throng
