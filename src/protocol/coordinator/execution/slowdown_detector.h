#pragma once

#include "base/types.h"
#include "protocol/environment.h"

namespace throng {

/// Detects that ticks which were granted at a high rate have become slow. A grant cannot be revoked, so only
/// a new generation can then apply a map soon (journal/fast-commits.md).
class SlowdownDetector {
 public:
  /// Notes that the watermark is `tick_count` at `time`, and that `excess_tick_count` granted ticks lie
  /// beyond the current window.
  void record_commit(Time time, Tick tick_count, Tick excess_tick_count) {
    const bool is_slow =
        tick_count_ != 0 && (time - time_) * excess_tick_count > kMaxExcessTime * (tick_count - tick_count_);
    slow_commit_count_ = is_slow ? slow_commit_count_ + 1 : 0;
    time_ = time;
    tick_count_ = tick_count;
  }

  bool has_slowed_down() const { return slow_commit_count_ >= kMinSlowCommitCount; }

 private:
  /// Several times what a new generation costs.
  static constexpr Duration kMaxExcessTime = std::chrono::seconds(10);
  /// A stall delays only one or two commits.
  static constexpr int kMinSlowCommitCount = 8;

  Time time_{};
  Tick tick_count_ = 0;
  int slow_commit_count_ = 0;
};

}  // namespace throng
