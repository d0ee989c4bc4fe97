#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>

#include <atomic>
#include <exception>
#include <memory>
#include <utility>

#include "base/error.h"

namespace throng {
namespace {

/// The state of one call of run_loop. A job that starts after the call has returned finds no item.
class Loop {
 public:
  Loop(size_t item_count, const ThreadPool::LoopBody& body) : item_count_(item_count), body_(body) {}

  void run_items(size_t worker_index) {
    std::unique_lock lock(mutex_);
    ++busy_thread_count_;
    lock.unlock();
    std::exception_ptr error;
    try {
      for (size_t item = next_item_++; item < item_count_; item = next_item_++) body_(item, worker_index);
    } catch (...) {
      error = std::current_exception();
      next_item_ = item_count_;
    }
    lock.lock();
    if (!error_) error_ = std::move(error);
    if (--busy_thread_count_ == 0) finished_.notify_one();
  }

  /// Requires that the calling thread has returned from run_items.
  void wait_for_items() {
    std::unique_lock lock(mutex_);
    finished_.wait(lock, [this] { return busy_thread_count_ == 0; });
    if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
  }

 private:
  const size_t item_count_;
  const ThreadPool::LoopBody& body_;
  std::atomic<size_t> next_item_ = 0;
  std::mutex mutex_;
  std::condition_variable finished_;
  size_t busy_thread_count_ = 0;
  std::exception_ptr error_;
};

}  // namespace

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

ThreadPool::ThreadPool(size_t thread_count) : ThreadPool() {
  if (thread_count != 1) start_workers(thread_count, [] {});
}

ThreadPool::ThreadPool(size_t worker_count, const std::function<void()>& initialize_worker) : ThreadPool() {
  start_workers(worker_count, initialize_worker);
}

void ThreadPool::start_workers(size_t worker_count, const std::function<void()>& initialize_worker) {
  for (size_t index = 0; index < worker_count; ++index) {
    workers_.emplace_back([this, initialize_worker] {
      initialize_worker();
      run_worker();
    });
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  job_posted_.notify_all();
  for (std::thread& worker : workers_) worker.join();
}

std::chrono::nanoseconds ThreadPool::get_worker_cpu_time() {
  std::chrono::nanoseconds time{};
  for (std::thread& worker : workers_) time += get_thread_cpu_time(worker.native_handle());
  return time;
}

void ThreadPool::run_loop(size_t item_count, const LoopBody& body) {
  const auto loop = std::make_shared<Loop>(item_count, body);
  for (size_t index = 1; index < std::min(item_count, workers_.size()); ++index)
    post_job([loop, index] { loop->run_items(index); });
  loop->run_items(0);
  loop->wait_for_items();
}

void ThreadPool::post_job(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
    ++unfinished_job_count_;
  }
  job_posted_.notify_one();
}

bool ThreadPool::has_unfinished_job() {
  const std::lock_guard lock(mutex_);
  return unfinished_job_count_ > 0;
}

void ThreadPool::wait_for_jobs() {
  std::unique_lock lock(mutex_);
  jobs_finished_.wait(lock, [this] { return unfinished_job_count_ == 0; });
}

void ThreadPool::run_worker() {
  std::unique_lock lock(mutex_);
  while (true) {
    job_posted_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return;
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
    if (--unfinished_job_count_ == 0) jobs_finished_.notify_all();
  }
}

}  // namespace throng
