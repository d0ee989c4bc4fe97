#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "storage/file_system.h"

// Everything that the node and the coordinator need from outside. A machine runs on one event loop: it calls
// these interfaces only from that loop, and every callback runs on that loop, never inside the call that
// registered it and never after the machine is destroyed.

namespace throng {

/// Where a process listens, such as "10.0.0.7:7001". Opaque to the protocol.
using Address = std::string;
using Duration = std::chrono::microseconds;
/// Monotonic time since an arbitrary origin.
using Time = std::chrono::microseconds;

/// Two byte strings that the transport delivers together and does not interpret.
struct Message {
  Bytes envelope;
  /// Null and empty are equivalent.
  SharedBytes payload;
};

/// Separate streams to one address, so that records and files do not delay ticks and heartbeats.
enum class Channel : uint8_t { kControl, kBulk };

/// Each executor is one thread that runs its tasks in order.
enum class Executor : uint8_t {
  kCompute,
  /// Appends and fsyncs.
  kDisk,
  /// Inventories, repair and world files. It may have a lower priority.
  kRead,
  /// Client reads of small boxes, which wait neither for large ones nor for idle cores.
  kSmallRead,
  /// Congestion tables, which are needed only many ticks later. It may have a lower priority.
  kTables,
  /// Other client reads, whose queue on a slow disk must not delay kRead. It may have a lower priority.
  kLargeRead,
  /// Route searches for cost slices, which can take longer than a table's lead. Other nodes wait for them.
  kSearches,
};
inline constexpr size_t kExecutorCount = 7;

/// The oldest unfinished task of an executor.
struct ComputeTask {
  /// Differs from that of the previous task.
  uint64_t number = 0;
  /// Processor time of the executor's thread and its pool, since the process started.
  Duration cpu_time{};
};

class Environment {
 public:
  virtual ~Environment() = default;

  virtual Time get_time() = 0;
  virtual int64_t get_unix_time_us() = 0;
  virtual uint64_t generate_random() = 0;
  virtual double get_process_cpu_seconds() = 0;
  /// The resident memory of this process, with shared memory but without files.
  virtual uint64_t get_process_memory_bytes() = 0;
  /// Since the machine's start, the mean time for which its hypervisor has withheld a processor.
  virtual Duration get_stolen_time() = 0;
  virtual void start_timer(Duration delay, std::function<void()> callback) = 0;

  /// Queues `message` on this process's stream to (`address`, `channel`), and connects if necessary. A stream
  /// delivers in order. When it breaks or cannot connect, its queued messages are dropped,
  /// Machine::handle_connection_loss is called, and the next message opens a new stream.
  virtual void send_message(const Address& address, Channel channel, Message message) = 0;
  /// Opens the stream ahead of its first message, unless it is open.
  virtual void open_stream(const Address& address, Channel channel) = 0;
  /// Closes the streams to `address` and drops their queued messages, without a connection loss event. As on
  /// a broken stream, messages that have left the queue may still arrive, even after those of a later stream.
  virtual void close_streams(const Address& address) = 0;
  /// Within Machine::handle_message: breaks the stream on which the message has arrived.
  virtual void reset_incoming_stream() = 0;

  /// Runs `task`, which does not throw, on `executor`; then calls `completion` with its wall time.
  virtual void post_task(Executor executor, std::function<void()> task,
                         std::function<void(Duration)> completion) = 0;
  /// Returns a function that the workers of the compute pool may call, and that queues `callback`.
  virtual std::function<void()> make_notifier(std::function<void()> callback) = 0;
  /// Absent while the executor is idle. The jobs of the compute pool count as a task of Executor::kCompute
  /// that ends with each call of a notifier.
  virtual std::optional<ComputeTask> get_compute_task(Executor executor = Executor::kCompute) = 0;
  /// For tasks on Executor::kCompute, and for the jobs of a shard.
  virtual ThreadPool& get_compute_pool() = 0;
  /// To be called by tasks on `executor`, which is neither kCompute nor kDisk, and whose priority its threads
  /// have.
  virtual ThreadPool& get_executor_pool(Executor executor) = 0;
  /// For tasks on any executor.
  virtual FileSystem& get_file_system() = 0;
  virtual ReadActivity get_read_activity() = 0;
};

/// The key of the lease, and the prefix of the run list's keys.
inline constexpr const char* kStateKey = "state";

/// A linearizable key-value store (etcd). Keys are short text, and values are binary and not empty. Every
/// call completes, with kUnavailable if it has no answer within about a second.
class MetadataStore {
 public:
  enum class Outcome : uint8_t {
    kSucceeded,
    /// The current value is not the expected one.
    kConflict,
    /// A write may or may not take effect, now or later.
    kUnavailable,
  };
  /// Absent when the key does not exist.
  using Value = std::optional<std::string>;
  using Values = std::map<std::string, std::string>;
  using Writes = std::map<std::string, Value>;

  virtual ~MetadataStore() = default;
  virtual void get_value(const std::string& key, std::function<void(Outcome, Value)> callback) = 0;
  /// The keys that start with `prefix`, at one revision.
  virtual void get_values(const std::string& prefix, std::function<void(Outcome, Values)> callback) = 0;
  /// If the value of `key` equals `expected`, sets or deletes it and the keys of `other_writes`, atomically.
  virtual void compare_and_swap(const std::string& key, const Value& expected, const Value& desired,
                                const Writes& other_writes, std::function<void(Outcome)> callback) = 0;
};

/// The events that the transport delivers to a node or a coordinator.
class Machine {
 public:
  virtual ~Machine() = default;
  /// Ignores a malformed message.
  virtual void handle_message(Message message) = 0;
  /// A stream to `address` was reset, closed by its other end or refused. The transport reports this as soon
  /// as the operating system does, on an idle stream too.
  virtual void handle_connection_loss(const Address& address) = 0;
};

}  // namespace throng
