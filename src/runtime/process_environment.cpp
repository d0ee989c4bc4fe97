#include "runtime/process_environment.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <ctime>

#include "base/trace.h"
#include "runtime/disk_reserve.h"
#include "runtime/process.h"
#include "storage/run_directory.h"

namespace throng {

using std::chrono::duration_cast;

namespace {

/// The event loop and the machine's network processes then preempt a step as soon as they wake up
/// (journal/pipeline.md).
constexpr Duration kWorkerTimeSlice = std::chrono::milliseconds(10);

/// Where the workers can occupy all cores, a search mostly uses the time in which they wait for peers. On a
/// shared machine there may be no such time (journal/imbalance.md).
constexpr int kSearchNiceIncrement = 7;

void initialize_worker() {
  ::pthread_setname_np(::pthread_self(), "worker");
  set_thread_time_slice(kWorkerTimeSlice);
}

}  // namespace

ProcessEnvironment::ProcessEnvironment(const Endpoint& listen_endpoint,
                                       const std::optional<Credentials>& credentials,
                                       size_t compute_thread_count, uint64_t reserved_disk_bytes,
                                       const std::string& cluster_id)
    : transport_(loop_, listen_endpoint, credentials, cluster_id),
      file_system_(make_reserving_file_system(reserved_disk_bytes)),
      random_(generate_run_id()),
      compute_pool_(compute_thread_count, initialize_worker) {
  const bool has_all_cores = compute_thread_count >= get_core_count();
  for (size_t index = 0; index < kExecutorCount; ++index) {
    executors_.at(index) = std::make_unique<asio::thread_pool>(1);
    asio::post(*executors_.at(index), [executor = static_cast<Executor>(index), index, has_all_cores] {
      constexpr std::array kThreadNames = {"compute", "disk",       "read",    "small-read",
                                           "tables",  "large-read", "searches"};
      ::pthread_setname_np(::pthread_self(), kThreadNames.at(index));
      if (executor == Executor::kRead || executor == Executor::kTables || executor == Executor::kLargeRead)
        lower_thread_priority();
      if (executor == Executor::kSearches && has_all_cores) lower_thread_priority(kSearchNiceIncrement);
    });
  }
}

void ProcessEnvironment::run_machine(Machine& machine) {
  try {
    transport_.start_delivery(machine);
    loop_.run();
  } catch (const std::exception& error) {
    spdlog::critical("{}", error.what());
  }
  // Unwinding would destroy the machine under its running tasks.
  std::_Exit(EXIT_FAILURE);
}

Time ProcessEnvironment::get_time() {
  return duration_cast<Time>(Clock::now().time_since_epoch());
}

int64_t ProcessEnvironment::get_unix_time_us() {
  return duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

double ProcessEnvironment::get_process_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

void ProcessEnvironment::start_timer(Duration delay, std::function<void()> callback) {
  auto timer = std::make_shared<asio::steady_timer>(loop_, delay);
  timer->async_wait([timer, callback = std::move(callback)](std::error_code) { callback(); });
}

void ProcessEnvironment::send_message(const Address& address, Channel channel, Message message) {
  transport_.send_message(address, channel, std::move(message));
}

void ProcessEnvironment::open_stream(const Address& address, Channel channel) {
  transport_.open_stream(address, channel);
}

void ProcessEnvironment::close_streams(const Address& address) {
  transport_.close_streams(address);
}

ThreadPool& ProcessEnvironment::get_executor_pool(Executor executor) {
  constexpr size_t kMaxThreadCount = 8;
  // Threads inherit the priority of the thread that starts them.
  std::optional<ThreadPool>& pool = executor_pools_.at(static_cast<size_t>(executor));
  if (!pool)
    progress_.at(static_cast<size_t>(executor)).pool =
        &pool.emplace(std::min(get_core_count(), kMaxThreadCount));
  return *pool;
}

std::function<void()> ProcessEnvironment::make_notifier(std::function<void()> callback) {
  return [this, callback = std::move(callback)] {
    asio::post(loop_, [this, callback] {
      ++notification_count_;
      callback();
    });
  };
}

std::optional<ComputeTask> ProcessEnvironment::get_compute_task(Executor executor) {
  const ExecutorProgress& progress = progress_.at(static_cast<size_t>(executor));
  const uint64_t number = progress.finished_task_count;
  const bool is_compute = executor == Executor::kCompute;
  const bool is_busy =
      number != progress.posted_task_count || (is_compute && compute_pool_.has_unfinished_job());
  if (!is_busy || progress.thread == pthread_t{}) return std::nullopt;
  auto cpu_time = get_thread_cpu_time(progress.thread);
  if (ThreadPool* const pool = is_compute ? &compute_pool_ : progress.pool.load())
    cpu_time += pool->get_worker_cpu_time();
  return ComputeTask{number + (is_compute ? notification_count_ : 0), duration_cast<Duration>(cpu_time)};
}

void ProcessEnvironment::post_task(Executor executor, std::function<void()> task,
                                   std::function<void(Duration)> completion) {
  const auto index = static_cast<size_t>(executor);
  ExecutorProgress& progress = progress_.at(index);
  task = [&progress, executor, ready_time_us = get_trace_time_us(), task = std::move(task)] {
    progress.thread = ::pthread_self();
    const TracedTask traced_task(ready_time_us);
    task();
    traced_task.record_end(TraceKind::kExecutorTask, static_cast<uint16_t>(executor));
    ++progress.finished_task_count;
  };
  ++progress.posted_task_count;
  asio::post(*executors_.at(index),
             [this, task = std::move(task), completion = std::move(completion)]() mutable {
               const Time start_time = get_time();
               task();
               const Duration elapsed = get_time() - start_time;
               // The task moves along so that its captures, like the completion's, are destroyed on the event
               // loop.
               asio::post(loop_, [task = std::move(task), completion = std::move(completion), elapsed] {
                 if (completion) completion(elapsed);
               });
             });
}

}  // namespace throng
