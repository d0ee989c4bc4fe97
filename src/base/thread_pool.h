#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace throng {

/// The number of cores that this process may run on.
size_t get_core_count();

/// The processor time that a running thread has used.
std::chrono::nanoseconds get_thread_cpu_time(std::thread::native_handle_type thread);

/// Runs parallel loops on `thread_count` threads, the calling thread included. Idle threads block and never
/// spin.
class ThreadPool {
 public:
  /// Receives an item index, and a worker index below get_thread_count() that no concurrent call has.
  using LoopBody = std::function<void(size_t item_index, size_t worker_index)>;

  explicit ThreadPool(size_t thread_count);
  ~ThreadPool();

  size_t get_thread_count() const { return workers_.size() + 1; }

  /// Of all threads but the calling one. It may be called during a loop.
  std::chrono::nanoseconds get_worker_cpu_time();

  /// Calls `body` once for each index below `item_count`, starting them in ascending order, and rethrows the
  /// first exception. Concurrent loops run one after the other; `body` must not start a loop on this pool.
  void run_loop(size_t item_count, const LoopBody& body);

 private:
  void run_worker(size_t worker_index);
  void run_items(size_t worker_index);

  std::mutex loop_mutex_;
  std::mutex mutex_;
  std::condition_variable loop_started_;
  std::condition_variable loop_finished_;
  const LoopBody* body_ = nullptr;
  size_t item_count_ = 0;
  std::atomic<size_t> next_item_ = 0;
  size_t busy_worker_count_ = 0;
  std::exception_ptr error_;
  bool is_stopping_ = false;
  std::vector<std::thread> workers_;
};

}  // namespace throng
