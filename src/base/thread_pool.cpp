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

void ThreadPool::run_loop(size_t item_count, const LoopBody& body) {
  const std::lock_guard loop_lock(loop_mutex_);
  std::unique_lock lock(mutex_);
  body_ = &body;
  item_count_ = item_count;
  next_item_ = 0;
  lock.unlock();
  for (size_t index = 1; index < std::min(item_count, get_thread_count()); ++index)
    loop_started_.notify_one();
  run_items(0);
  lock.lock();
  loop_finished_.wait(lock, [this] { return busy_worker_count_ == 0; });
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void ThreadPool::run_worker(size_t worker_index) {
  std::unique_lock lock(mutex_);
  while (true) {
    loop_started_.wait(lock, [this] { return is_stopping_ || next_item_ < item_count_; });
    if (is_stopping_) return;
    ++busy_worker_count_;
    lock.unlock();
    run_items(worker_index);
    lock.lock();
    if (--busy_worker_count_ == 0) loop_finished_.notify_one();
  }
}

void ThreadPool::run_items(size_t worker_index) {
  try {
    for (size_t item = next_item_++; item < item_count_; item = next_item_++) (*body_)(item, worker_index);
  } catch (...) {
    const std::lock_guard lock(mutex_);
    if (!error_) error_ = std::current_exception();
    next_item_ = item_count_;
  }
}

}  // namespace throng
