#pragma once

#include "protocol/coordinator/survey.h"

namespace throng {

/// Has each node verify its copies of one run, once per CoordinatorConfig::scrub_interval.
class ScrubSchedule {
 public:
  /// Receives the node, whether it found damaged records, and the history batches that verify on it.
  using ResultHandler = std::function<void(NodeId, bool, const wire::Inventory&)>;

  ScrubSchedule(const LeaderContext& context, RunId run, ResultHandler handler);

 private:
  void start_due_scrubs();
  void start_scrub(const Member& member);

  const LeaderContext& context_;
  const RunId run_;
  const ResultHandler handler_;
  /// Before a node's first scrub, and after one that was interrupted.
  const Duration retry_delay_;
  /// Time::max() during a scrub.
  std::map<NodeId, Time> due_times_;
  Scheduler scheduler_;
};

}  // namespace throng
