#pragma once

#include <array>
#include <deque>

#include "protocol/coordinator/cluster/membership.h"

namespace throng {

/// Spreads the tasks in which a run examines or calls all nodes over turns of the event loop. Otherwise an
/// event that concerns every listed run would delay the pings and the commits by runs x nodes.
class BroadcastPacer {
 public:
  /// An urgent task starts at once. The others wait in two queues, which share the calls equally.
  enum class Priority : uint8_t { kUrgent, kHigh, kLow };

  /// No further task starts in an interval once its tasks have cost this many calls.
  static constexpr uint64_t kMaxIntervalCost = 256;

  BroadcastPacer(Environment& environment, const Messenger& messenger, const Membership& membership)
      : messenger_(messenger), membership_(membership), scheduler_(environment) {}

  /// Calls `task` now, or in a later turn.
  void submit_task(Priority priority, std::function<void()> task);

 private:
  void start_interval();
  void run_task(const std::function<void()>& task);
  void run_next_task();
  void run_queued_tasks();
  void start_timer();
  bool has_queued_tasks() const { return !queues_[0].empty() || !queues_[1].empty(); }

  const Messenger& messenger_;
  const Membership& membership_;
  /// For kHigh and kLow.
  std::array<std::deque<std::function<void()>>, 2> queues_;
  Time interval_end_time_{};
  uint64_t interval_cost_ = 0;
  /// The cost of the kHigh tasks minus that of the kLow ones, since both queues have had tasks.
  int64_t cost_difference_ = 0;
  /// Set while a queue has tasks.
  bool has_timer_ = false;
  Scheduler scheduler_;
};

}  // namespace throng
