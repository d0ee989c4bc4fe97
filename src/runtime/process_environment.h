#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/thread_pool.hpp>
#include <random>

#include "protocol/environment.h"
#include "runtime/process_memory.h"
#include "runtime/stolen_time.h"
#include "runtime/transport/transport.h"

namespace throng {

/// The clock, sockets, threads and disk of a node or coordinator process.
class ProcessEnvironment final : public Environment {
 public:
  /// `reserved_disk_bytes` is as for make_reserving_file_system, and `cluster_id` as for Transport.
  ProcessEnvironment(const Endpoint& listen_endpoint, const std::optional<Credentials>& credentials,
                     size_t compute_thread_count, uint64_t reserved_disk_bytes = 0,
                     const std::string& cluster_id = "");

  uint16_t get_port() const { return transport_.get_port(); }
  asio::io_context& get_loop() { return loop_; }

  /// Runs the event loop of `machine`. If the machine throws, logs the error and ends the process.
  [[noreturn]] void run_machine(Machine& machine);

  Time get_time() override;
  int64_t get_unix_time_us() override;
  uint64_t generate_random() override { return random_(); }
  double get_process_cpu_seconds() override;
  uint64_t get_process_memory_bytes() override { return read_private_memory_bytes(); }
  Duration get_stolen_time() override { return read_stolen_time(); }
  void start_timer(Duration delay, std::function<void()> callback) override;
  void send_message(const Address& address, Channel channel, Message message) override;
  void open_stream(const Address& address, Channel channel) override;
  void close_streams(const Address& address) override;
  void reset_incoming_stream() override { transport_.reset_incoming_stream(); }
  void post_task(Executor executor, std::function<void()> task,
                 std::function<void(Duration)> completion) override;
  std::function<void()> make_notifier(std::function<void()> callback) override;
  std::optional<ComputeTask> get_compute_task(Executor executor = Executor::kCompute) override;
  ThreadPool& get_compute_pool() override { return compute_pool_; }
  ThreadPool& get_executor_pool(Executor executor) override;
  FileSystem& get_file_system() override { return *file_system_; }
  ReadActivity get_read_activity() override { return get_system_read_activity(); }

 private:
  /// What the event loop may read of an executor's thread.
  struct ExecutorProgress {
    uint64_t posted_task_count = 0;
    std::atomic<uint64_t> finished_task_count = 0;
    /// Zero before the first task starts.
    std::atomic<pthread_t> thread{};
    /// Null until a task uses it.
    std::atomic<ThreadPool*> pool = nullptr;
  };

  asio::io_context loop_{1};
  Transport transport_;
  const std::unique_ptr<FileSystem> file_system_;
  std::mt19937_64 random_;
  /// Of the notifiers' callbacks.
  uint64_t notification_count_ = 0;
  ThreadPool compute_pool_;
  std::array<std::optional<ThreadPool>, kExecutorCount> executor_pools_;
  std::array<ExecutorProgress, kExecutorCount> progress_;
  /// By Executor; the threads start with the process, because none can start at its memory limit.
  std::array<std::unique_ptr<asio::thread_pool>, kExecutorCount> executors_;
};

}  // namespace throng
