#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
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
  /// Receives an item index, and a worker index below get_thread_count() that no concurrent call has, among
  /// the loops of one calling thread.
  using LoopBody = std::function<void(size_t item_index, size_t worker_index)>;

  enum class Priority : uint8_t { kForeground, kBackground };

  /// A loop that the pool's workers run while the calling thread does something else. They start an item of a
  /// background loop only when no foreground loop has one left.
  class Loop {
   public:
    /// Calls `body` once for each index below `item_count`, starting them in ascending order.
    Loop(ThreadPool& pool, size_t item_count, LoopBody body, Priority priority = Priority::kForeground);
    /// Skips the items that have not started, and waits for the others.
    ~Loop();

    /// Runs the remaining items, waits for those of the workers, and rethrows the first exception.
    void finish_items();

    /// No further item starts.
    void skip_items() { next_item_ = item_count_; }

   private:
    friend class ThreadPool;

    /// Returns false when no item was left.
    bool run_item(size_t worker_index);
    void wait_for_workers();

    ThreadPool& pool_;
    const size_t item_count_;
    const LoopBody body_;
    const Priority priority_;
    std::atomic<size_t> next_item_ = 0;
    /// These two are guarded by the pool's mutex.
    size_t busy_worker_count_ = 0;
    std::exception_ptr error_;
  };

  explicit ThreadPool(size_t thread_count);
  ~ThreadPool();

  size_t get_thread_count() const { return workers_.size() + 1; }

  /// Of all threads but the calling one. It may be called during a loop.
  std::chrono::nanoseconds get_worker_cpu_time();

  /// Runs a foreground Loop to its end.
  void run_loop(size_t item_count, const LoopBody& body) {
    Loop(*this, item_count, std::cref(body)).finish_items();
  }

 private:
  void run_worker(size_t worker_index);
  /// The oldest loop of the highest priority that has an item left, or null.
  Loop* find_loop() const;

  std::mutex mutex_;
  std::condition_variable loop_started_;
  std::condition_variable loop_finished_;
  /// By priority, then by age.
  std::vector<Loop*> loops_;
  bool is_stopping_ = false;
  std::vector<std::thread> workers_;
};

}  // namespace throng
