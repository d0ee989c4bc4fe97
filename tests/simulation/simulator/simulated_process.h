#pragma once

#include <array>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "simulation/simulator/simulated_disk.h"

namespace throng {

class SimulatedProcess;

/// The longest durations of a working system; each operation draws its own.
struct Timing {
  Duration network = std::chrono::milliseconds(1);
  Duration compute = std::chrono::milliseconds(5);
  Duration disk = std::chrono::milliseconds(4);
  Duration metadata = std::chrono::milliseconds(4);
  /// For encoding or loading a congestion table; absent, it takes as long as a disk operation.
  std::optional<Duration> table;
};

/// What the simulated processes share: the clock, the network and the metadata store.
struct SimulatedSystem {
  /// The name of the metadata store in `blocked_links`.
  static constexpr const char* kMetadataAddress = "etcd";

  explicit SimulatedSystem(uint64_t seed, size_t thread_count = 1)
      : random(seed), late_random(~seed), pool(thread_count) {}

  bool is_link_blocked(const Address& from, const Address& to) const {
    return !blocked_links.empty() && blocked_links.contains({from, to});
  }

  /// If the pool has jobs or notifications, lets them end and delivers them after `timing.compute`.
  void schedule_notifications();

  Random random;
  /// A separate sequence, so that late messages do not change the faults that a seed draws.
  Random late_random;
  EventQueue events;
  Timing timing;
  /// What the workers of `pool` have queued.
  std::vector<std::function<void()>> notifications;
  std::mutex notification_mutex;
  bool are_notifications_scheduled = false;
  ThreadPool pool;
  /// The running processes.
  std::map<Address, std::shared_ptr<SimulatedProcess>> processes;
  /// Addresses whose machine is off, so that nothing refuses a connection.
  std::set<Address> silent_addresses;
  /// Directed links that drop all packets, once for each fault that blocks them.
  std::multiset<std::pair<Address, Address>> blocked_links;
  /// Directed links on which a stream stalls at a message of more than one packet, as with a wrong MTU.
  std::set<std::pair<Address, Address>> small_packet_links;
  /// By a process and an address: the process that its new streams to that address reach instead.
  std::map<std::pair<Address, Address>, Address> stale_addresses;
  std::map<std::string, std::string> metadata;
  /// By the address of a coordinator that reaches a second store instead.
  std::map<Address, std::map<std::string, std::string>> second_metadata;
  int metadata_outage_count = 0;
  /// Selects by their key the calls that do not reach the metadata store.
  std::function<bool(const std::string&)> is_metadata_call_lost;
  /// Of the messages that were delivered after their stream had been closed.
  uint64_t late_message_count = 0;
  /// Sees each message as it is sent.
  std::function<void(const Address& from, const Address& to, const Message&)> send_listener;
  /// The same, for statistics.
  std::function<void(const Address& from, const Message&)> traffic_listener;
  /// The values of all compare-and-swaps, which etcd keeps in its log.
  uint64_t metadata_write_bytes = 0;
  /// Called after each successful compare-and-swap.
  std::function<void()> metadata_listener;
  /// The process whose code is running.
  SimulatedProcess* current_process = nullptr;
};

/// The environment of one process, from its start to its end. Streams behave like TCP with a user timeout.
class SimulatedProcess final : public Environment,
                               public MetadataStore,
                               public std::enable_shared_from_this<SimulatedProcess> {
 public:
  SimulatedProcess(SimulatedSystem& system, Address address, SimulatedDisk& disk)
      : system_(system), address_(std::move(address)), disk_(disk) {}

  Time get_time() override { return system_.events.get_time(); }
  int64_t get_unix_time_us() override { return get_time().count(); }
  uint64_t generate_random() override { return system_.random.draw_bits(); }
  double get_process_cpu_seconds() override { return 0; }
  uint64_t get_process_memory_bytes() override { return memory_bytes; }
  Duration get_stolen_time() override { return stolen_time; }
  void start_timer(Duration delay, std::function<void()> callback) override;
  void send_message(const Address& address, Channel channel, Message message) override;
  void open_stream(const Address& address, Channel channel) override;
  void close_streams(const Address& address) override;
  void reset_incoming_stream() override { is_reset_requested_ = true; }
  void post_task(Executor executor, std::function<void()> task,
                 std::function<void(Duration)> completion) override;
  std::function<void()> make_notifier(std::function<void()> callback) override;
  ThreadPool& get_executor_pool(Executor) override { return system_.pool; }
  std::optional<ComputeTask> get_compute_task(Executor executor) override;
  ThreadPool& get_compute_pool() override { return system_.pool; }
  FileSystem& get_file_system() override { return disk_; }
  ReadActivity get_read_activity() override;
  void get_value(const std::string& key, std::function<void(Outcome, Value)> callback) override;
  void get_values(const std::string& prefix, std::function<void(Outcome, Values)> callback) override;
  void compare_and_swap(const std::string& key, const Value& expected, const Value& desired,
                        const Writes& other_writes, std::function<void(Outcome)> callback) override;

  const Address& get_address() const { return address_; }
  bool is_paused() const { return pause_count_ > 0; }
  /// The real time that this process has spent on its event loop.
  std::chrono::nanoseconds get_real_loop_time() const { return real_loop_time_; }

  /// Ends the process. Unless `is_silent`, its operating system resets the connections to it.
  void end_process(bool is_silent);
  void pause_process() { ++pause_count_; }
  void resume_process();
  /// Breaks this process's streams to `address`, after delivering some of their messages.
  void reset_streams(const Address& address);

  std::unique_ptr<Machine> machine;
  uint64_t memory_bytes = 0;
  Duration stolen_time{};
  /// Multiplies the duration of compute tasks.
  uint32_t slowdown = 1;
  /// Added to each message that it sends, and to each task of its disk.
  Duration send_delay{};
  Duration disk_delay{};
  /// Added to each task of Executor::kRead and kLargeRead, which meanwhile reads at the rate
  /// `reads_per_second`.
  Duration read_delay{};
  int reads_per_second = 1;
  /// Until then, no disk task ends.
  Time disk_hang_end{};
  enum class ComputeState : uint8_t { kWorking, kBlocked, kSpinning };
  /// Compute tasks end only while it is kWorking.
  ComputeState compute_state = ComputeState::kWorking;
  /// The tasks of these executors use no processor time, and do not end.
  std::set<Executor> blocked_executors;
  /// Those of these use processor time, and do not end either.
  std::set<Executor> looping_executors;
  /// Posting a task to this executor throws, as when its thread cannot start.
  std::optional<Executor> failing_executor;
  /// Compute tasks complete without a value, as when they run out of memory.
  bool are_compute_tasks_failing = false;

 private:
  struct Stream {
    Address target;
    Channel channel = Channel::kControl;
    Address resolved_target;
    /// The process that accepted the connection.
    std::optional<std::weak_ptr<SimulatedProcess>> acceptor;
    /// Each with its earliest time of delivery.
    std::deque<std::pair<Time, Message>> messages;
    std::optional<Time> stall_time;
    bool is_scheduled = false;
  };
  struct Task {
    std::function<void()> run;
    std::function<void(Duration)> completion;
  };

  /// Schedules `action`, which is dropped if this process has ended by then.
  void schedule_action(Duration delay, std::function<void()> action);
  /// Runs `callback` on the event loop: now, or when the process resumes.
  void run_callback(std::function<void()> callback);
  Duration draw_latency();
  std::shared_ptr<Stream> get_stream(const Address& address, Channel channel);
  void schedule_delivery(const std::shared_ptr<Stream>& stream, Duration delay);
  void deliver_messages(const std::shared_ptr<Stream>& stream);
  void break_stream(const Stream& stream);
  /// As the kernel does for a closed socket, sends some of the remaining messages of `stream` later.
  void deliver_late_messages(const Stream& stream);
  void start_task(Executor executor);
  void finish_task(Executor executor, Time start_time);
  std::map<std::string, std::string>& get_metadata();
  /// Applies `operation` to the metadata store, if it is reachable, and passes on whether an answer came.
  void call_metadata_store(const std::string& key, std::function<void()> operation,
                           std::function<void(bool)> callback);

  SimulatedSystem& system_;
  const Address address_;
  SimulatedDisk& disk_;
  bool has_ended_ = false;
  bool is_reset_requested_ = false;
  int pause_count_ = 0;
  std::deque<std::function<void()>> paused_callbacks_;
  std::map<std::pair<Address, Channel>, std::shared_ptr<Stream>> streams_;
  /// The first of each executor is running.
  std::array<std::deque<Task>, kExecutorCount> tasks_;
  std::array<uint64_t, kExecutorCount> task_counts_{};
  std::chrono::nanoseconds real_loop_time_{};
};

}  // namespace throng
