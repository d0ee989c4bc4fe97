#pragma once

#include "protocol/coordinator/archive/run_archive.h"
#include "protocol/coordinator/execution/refill_planner.h"

namespace throng {

/// Has nodes recompute the lost regions of earlier ticks while the run goes on. Each round refills one block
/// of each of some lost ranges, which checkpoints make independent, and ends with an audit.
class RefillScheduler {
 public:
  RefillScheduler(Environment& environment, const NodeClient& node_client, RunArchive& archive,
                  std::shared_ptr<const Model> model);

  /// Starts a round for the lost ticks below `tick_count`, if one is due. `is_urgent` lets all nodes work on
  /// it.
  void start_round(Tick tick_count, bool is_urgent);

  /// Stops the nodes' work on the current round if the lost records are reachable again.
  void cancel_needless_round();

  /// Whether further rounds would probably restore the lost ticks sooner than a generation.
  bool is_effective() const;

 private:
  std::vector<RefillBlock> list_blocks() const;
  void send_requests(std::vector<RefillPlan>& plans, std::span<const PlannerNode> nodes);
  void finish_round(const std::string& error);

  Environment& environment_;
  const NodeClient& node_client_;
  RunArchive& archive_;
  const std::shared_ptr<const Model> model_;
  bool is_in_round_ = false;
  /// Those that work on the round, until it is cancelled.
  std::set<NodeId> refilling_nodes_;
  bool is_cancelled_ = false;
  /// The first audit that reflects the last round.
  uint64_t min_audit_number_ = 1;
  /// The last tick of each block that the last round has worked on.
  std::set<Tick> refilled_ticks_;
  bool has_failed_ = false;
  Time retry_time_{};
  double lost_fraction_ = 0;
  Scheduler scheduler_;
};

}  // namespace throng
