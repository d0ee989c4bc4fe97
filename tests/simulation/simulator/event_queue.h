#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/hash.h"
#include "protocol/environment.h"

namespace throng {

/// A breach of a promise, or of a test's expectation. It is no std::exception, so that no handler in the code
/// under test absorbs it.
struct Violation {
  std::string message;
};

template <typename... Arguments>
void require_condition(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Violation{fmt::format(format, std::forward<Arguments>(arguments)...)};
}

/// The same sequence on every platform.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}

  uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15ULL); }
  uint64_t draw_index(uint64_t count) { return draw_bits() % count; }
  /// Inclusive.
  uint32_t draw_between(uint32_t min, uint32_t max) { return min + draw_index(max - min + 1); }
  bool draw_percent(uint32_t percent) { return draw_index(100) < percent; }
  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(draw_index((max - min).count() + 1));
  }

  /// Each doubling from `min` to `max` is about equally likely.
  Duration draw_log_duration(Duration min, Duration max) {
    const Duration low = min * (uint64_t{1} << draw_index(std::bit_width(static_cast<uint64_t>(max / min))));
    return draw_duration(low, std::min(2 * low, max));
  }

  template <typename Range>
  auto& draw_element(Range& range) {
    return range[draw_index(range.size())];
  }

 private:
  uint64_t state_;
};

/// Simulated time. Events of equal time run in the order in which they were scheduled.
class EventQueue {
 public:
  Time get_time() const { return time_; }
  uint64_t get_event_count() const { return next_sequence_; }

  void schedule_event(Duration delay, std::function<void()> action) {
    events_.push_back({time_ + delay, next_sequence_++, std::move(action)});
    std::push_heap(events_.begin(), events_.end());
  }

  /// Runs the next event unless it is after `deadline`, and otherwise advances to `deadline` and returns
  /// false.
  bool run_next_event(Time deadline) {
    if (events_.empty() || events_.front().time > deadline) {
      time_ = deadline;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end());
    const Event event = std::move(events_.back());
    events_.pop_back();
    time_ = event.time;
    event.action();
    return true;
  }

  size_t count_pending_events() const { return events_.size(); }

  /// The destructor of an action may schedule another.
  void clear_events() {
    while (!events_.empty()) std::exchange(events_, {});
  }

 private:
  struct Event {
    Time time;
    uint64_t sequence;
    std::function<void()> action;

    bool operator<(const Event& other) const {
      return std::tie(other.time, other.sequence) < std::tie(time, sequence);
    }
  };

  Time time_ = std::chrono::seconds(1);
  uint64_t next_sequence_ = 0;
  std::vector<Event> events_;
};

}  // namespace throng
