#pragma once

#include <cstdint>
#include <vector>

// A process's record of where its time goes. It is off unless THRONG_TRACE_DIR is set, and never affects a
// decision. benchmarks/trace_report.py reads the events, and names the values of these enumerations.

namespace throng {

enum class TraceKind : uint16_t {
  /// A task of the shard's graph. `detail` is its TraceCause, and `value` the low half of its order.
  kGraphTask,
  /// `detail` is the Executor.
  kExecutorTask,
  /// `detail` is the node, and `value` the generation. Later ticks and messages belong to it.
  kGeneration,
  /// `detail` is the peer, and `value` the size in bytes.
  kSend,
  kReceive,
  /// `value` is the number of own entities.
  kTickEnd,
  /// `tick` is the first that is not open, and `detail` its TraceLimit.
  kOpenLimit,
  /// `tick` is the first of a map, `detail` its round length, and `value` 1 if the node owns regions.
  kMap,
  /// `detail` is a TraceCounter, and `value` its total in milliseconds, modulo 2^32.
  kCounter,
};

/// What made a task ready.
enum class TraceCause : uint16_t { kCreation, kDependency, kRelease };

enum class TraceLimit : uint16_t { kOpenTickCount, kHorizon, kTable, kNoRegions };

/// Processor time: of the machine, and then of this process and its event loop.
enum class TraceCounter : uint16_t { kMachineBusy, kMachineSteal, kMachineTotal, kProcess, kEventLoop };

/// The stored form.
struct TraceEvent {
  TraceKind kind{};
  uint16_t detail = 0;
  uint32_t tick = 0;
  uint32_t value = 0;
  /// For a task: the wall time from ready to start and from start to end, and its thread's processor time.
  uint32_t delay_us = 0;
  uint32_t duration_us = 0;
  uint32_t cpu_time_us = 0;
  /// Unix time of the event, or of the task's end.
  int64_t time_us = 0;
};
static_assert(sizeof(TraceEvent) == 32);

/// All of these are thread-safe.
void enable_tracing();
/// Zero unless tracing is enabled.
int64_t get_trace_time_us();
void record_trace_event(TraceKind kind, uint16_t detail, uint32_t tick, uint32_t value = 0);
/// Those since the previous call, in the order of their times.
std::vector<TraceEvent> take_trace_events();

/// Measures a task of the calling thread, from construction.
class TracedTask {
 public:
  /// `ready_time_us` is from get_trace_time_us or record_end.
  explicit TracedTask(int64_t ready_time_us);
  /// Returns the event's time.
  int64_t record_end(TraceKind kind, uint16_t detail, uint32_t tick = 0, uint32_t value = 0) const;

 private:
  int64_t ready_time_us_;
  int64_t start_time_us_;
  int64_t start_cpu_time_us_;
};

}  // namespace throng
