#pragma once

#include <algorithm>
#include <cmath>

#include "base/types.h"
#include "protocol/common/scheduler.h"

namespace throng {

/// Limits a generation to a rate of ticks.
class Pacer {
 public:
  /// `handle_due_tick` is called when the result of get_due_tick has risen.
  Pacer(Environment& environment, double ticks_per_second, std::function<void()> handle_due_tick)
      : ticks_per_second_(ticks_per_second),
        handle_due_tick_(std::move(handle_due_tick)),
        scheduler_(environment) {}

  bool is_started() const { return origin_.has_value(); }

  /// The last tick that may be computed now. At the first call, that is `horizon`.
  Tick get_due_tick(Tick horizon) {
    const Time now = scheduler_.get_time();
    if (!origin_) origin_.emplace(now, horizon);
    const auto [origin_time, origin_tick] = *origin_;
    const double tick_count =
        std::floor(std::min(convert_to_seconds(now - origin_time) * ticks_per_second_, 1e9));
    if (!std::exchange(has_timer_, true)) {
      const Duration delay =
          origin_time + convert_to_duration(std::min((tick_count + 1) / ticks_per_second_, 1e9)) - now;
      scheduler_.start_timer(std::max<Duration>(delay, std::chrono::milliseconds(2)), [this] {
        has_timer_ = false;
        handle_due_tick_();
      });
    }
    return origin_tick + static_cast<Tick>(tick_count);
  }

 private:
  const double ticks_per_second_;
  const std::function<void()> handle_due_tick_;
  /// The time at which pacing started, and the tick that was due then.
  std::optional<std::pair<Time, Tick>> origin_;
  bool has_timer_ = false;
  Scheduler scheduler_;
};

}  // namespace throng
