#pragma once

#include <algorithm>
#include <deque>

#include "base/types.h"
#include "protocol/common/group_interval.h"

namespace throng {

/// How many ticks nodes may compute beyond the watermark: enough that they never wait for a commit, and no
/// more, because a new region map takes effect only after them (journal/commit.md).
class HorizonWindow {
 public:
  /// Notes that the watermark is `tick_count` at `time`, and that a commit takes `latency`. The least size
  /// grows with `node_count`, because distant nodes drift apart by several ticks and group their reports
  /// longer.
  void record_commit(Time time, Tick tick_count, Duration latency, size_t node_count) {
    const auto extra_node_count =
        static_cast<int64_t>(std::clamp(node_count, kSmallNodeCount, kLargeNodeCount) - kSmallNodeCount);
    const Duration span =
        std::min<Duration>(kMinSpan + 3 * latency + 2 * get_group_interval(node_count), kMaxSpan) +
        extra_node_count * kSpanPerExtraNode;
    // The time until the first commit, with its connections and first routes, says nothing about the rate.
    if (commits_.size() == 1 && commits_.back().second == tick_count) commits_.clear();
    commits_.emplace_back(time, tick_count);
    while (commits_.size() > 2 && commits_[1].first < time - span) commits_.pop_front();
    // Four times the ticks so far, until there is a span's worth of commits to measure the rate.
    const Duration elapsed = std::max(time - commits_.front().first, span / 4);
    const int64_t tick_count_per_span = (tick_count - commits_.front().second) * span / elapsed;
    const auto min_size = static_cast<int64_t>(kMinSize + node_count / kNodesPerExtraTick) +
                          extra_node_count / kExtraNodesPerTick;
    size_ = static_cast<Tick>(std::min<int64_t>(std::max(tick_count_per_span, min_size), kMaxSize));
  }

  Tick get_size() const { return size_; }

  /// The mean time between the recent commits of ticks; zero before there are two.
  Duration get_tick_duration() const {
    if (commits_.empty() || commits_.back().second == commits_.front().second) return {};
    return (commits_.back().first - commits_.front().first) /
           (commits_.back().second - commits_.front().second);
  }

 private:
  static constexpr Duration kMinSpan = std::chrono::milliseconds(400);
  static constexpr Duration kMaxSpan = std::chrono::seconds(2);
  static constexpr Tick kMinSize = 8;
  static constexpr Tick kMaxSize = 1024;
  static constexpr size_t kNodesPerExtraTick = 50;
  /// Between these node counts the window grows further, to several rounds and by the second that a new owner
  /// needs for its tables, slices and connections before a map's first tick (journal/placement-search.md).
  static constexpr size_t kSmallNodeCount = 64;
  static constexpr size_t kLargeNodeCount = 320;
  static constexpr Duration kSpanPerExtraNode = std::chrono::milliseconds(4);
  static constexpr int64_t kExtraNodesPerTick = 8;

  std::deque<std::pair<Time, Tick>> commits_;
  Tick size_ = kMinSize;
};

}  // namespace throng
