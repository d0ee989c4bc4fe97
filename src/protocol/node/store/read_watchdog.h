#pragma once

#include <algorithm>

#include "protocol/common/scheduler.h"

namespace throng {

/// Detects a disk whose reads end, but so slowly that the tasks behind them time out.
class ReadWatchdog {
 public:
  explicit ReadWatchdog(Environment& environment) : environment_(environment), scheduler_(environment) {
    scheduler_.defer_call([this] { check_reads(); });
  }

  /// It holds for a while, longer each time, because the leader then sends no reads that could show it.
  bool has_slow_reads() const { return scheduler_.get_time() < slowness_expiry_; }

 private:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
  /// An interval is slow if it ends during a read, and has fewer reads and bytes than these.
  static constexpr uint64_t kMinReadCount = 20;
  static constexpr uint64_t kMinByteCount = 512 << 10;
  static constexpr int kSlowIntervalCount = 20;
  /// Reads must end in this many of those. A thread that gets little processor time may be preempted in a
  /// read, but makes many whenever it runs.
  static constexpr int kMinProgressIntervalCount = 4;
  static constexpr Duration kMaxSlownessDuration = std::chrono::minutes(16);

  void check_reads() {
    const ReadActivity previous = std::exchange(activity_, environment_.get_read_activity());
    const uint64_t read_count = activity_.finished_count - previous.finished_count;
    const bool is_slow = activity_.pending_count > 0 && read_count < kMinReadCount &&
                         activity_.byte_count - previous.byte_count < kMinByteCount;
    slow_interval_count_ = is_slow ? slow_interval_count_ + 1 : 0;
    progress_interval_count_ = is_slow ? progress_interval_count_ + (read_count > 0 ? 1 : 0) : 0;
    if (slow_interval_count_ >= kSlowIntervalCount && progress_interval_count_ >= kMinProgressIntervalCount) {
      if (!has_slow_reads()) slowness_duration_ = std::min(2 * slowness_duration_, kMaxSlownessDuration);
      slowness_expiry_ = scheduler_.get_time() + slowness_duration_;
    }
    scheduler_.start_timer(kCheckInterval, [this] { check_reads(); });
  }

  Environment& environment_;
  ReadActivity activity_;
  int slow_interval_count_ = 0;
  int progress_interval_count_ = 0;
  Duration slowness_duration_ = std::chrono::seconds(30);
  Time slowness_expiry_{};
  Scheduler scheduler_;
};

}  // namespace throng
