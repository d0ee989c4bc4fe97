#include "base/trace.h"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/thread_pool.h"

namespace throng {
namespace {

struct TraceBuffer {
  std::mutex mutex;
  std::vector<TraceEvent> events;
};

std::atomic<TraceBuffer*>& get_trace_buffer() {
  static std::atomic<TraceBuffer*> buffer = nullptr;
  return buffer;
}

int64_t convert_to_microseconds(std::chrono::nanoseconds time) {
  return std::chrono::duration_cast<std::chrono::microseconds>(time).count();
}

int64_t get_own_cpu_time_us() {
  return convert_to_microseconds(get_thread_cpu_time(::pthread_self()));
}

/// `start_time_us` is zero unless `event` is a task. Returns the event's time.
int64_t append_event(TraceEvent event, int64_t start_time_us) {
  TraceBuffer* const buffer = get_trace_buffer();
  if (buffer == nullptr) return 0;
  const std::lock_guard lock(buffer->mutex);
  event.time_us = get_trace_time_us();
  if (start_time_us != 0) event.duration_us = static_cast<uint32_t>(event.time_us - start_time_us);
  buffer->events.push_back(event);
  return event.time_us;
}

}  // namespace

void enable_tracing() {
  static TraceBuffer buffer;
  get_trace_buffer() = &buffer;
}

int64_t get_trace_time_us() {
  if (get_trace_buffer() == nullptr) return 0;
  return convert_to_microseconds(std::chrono::system_clock::now().time_since_epoch());
}

void record_trace_event(TraceKind kind, uint16_t detail, uint32_t tick, uint32_t value) {
  append_event({kind, detail, tick, value}, 0);
}

std::vector<TraceEvent> take_trace_events() {
  TraceBuffer* const buffer = get_trace_buffer();
  if (buffer == nullptr) return {};
  const std::lock_guard lock(buffer->mutex);
  return std::exchange(buffer->events, {});
}

TracedTask::TracedTask(int64_t ready_time_us)
    : ready_time_us_(ready_time_us),
      start_time_us_(get_trace_time_us()),
      start_cpu_time_us_(start_time_us_ != 0 ? get_own_cpu_time_us() : 0) {}

int64_t TracedTask::record_end(TraceKind kind, uint16_t detail, uint32_t tick, uint32_t value) const {
  if (start_time_us_ == 0) return 0;
  return append_event({kind, detail, tick, value, static_cast<uint32_t>(start_time_us_ - ready_time_us_), 0,
                       static_cast<uint32_t>(get_own_cpu_time_us() - start_cpu_time_us_)},
                      start_time_us_);
}

}  // namespace throng
