#pragma once

#include "protocol/coordinator/term/run_scheduler.h"
#include "protocol/coordinator/term/run_sweeper.h"

namespace throng {

/// Finds out when nothing depends on a draining or a departed node any more, and stores that in the run
/// table. The evidence is one audit of each run that began after the drain and found nothing to copy. Those
/// audits need not be current at the same time, so other nodes may come and go.
class DrainTracker {
 public:
  /// The references must outlive the tracker.
  DrainTracker(Environment& environment, const Membership& membership, RunTable& run_table,
               const RunArchives& archives, const RunSweeper& sweeper, const RunScheduler& run_scheduler);

  /// Call it periodically, and after the archives have handled a change of the membership.
  void update_drains();

  /// The nodes that may be stopped, reachable or not, in ascending order. The metadata store and the nodes
  /// have stored their drains as finished.
  std::vector<NodeId> list_drained_nodes() const;

 private:
  /// The expected nodes that are neither draining nor members.
  std::set<NodeId> list_departed_nodes() const;
  /// Whether the hosts of the other nodes are too few, so that draining nodes receive new records.
  bool are_draining_nodes_in_use() const;
  void update_durable_drains();
  void update_audit(RunArchive& archive);
  /// Those of `nodes` whose records have two copies on other nodes. `may_lack_ticks` is as in NodeEvidence.
  std::vector<NodeId> list_dispensable_nodes(const std::set<NodeId>& nodes, bool may_lack_ticks) const;

  Environment& environment_;
  const Membership& membership_;
  RunTable& run_table_;
  const RunArchives& archives_;
  const RunSweeper& sweeper_;
  const RunScheduler& run_scheduler_;
  /// The first check is late, because a node that this leader has never heard from may have just stopped.
  Time departure_check_time_;
  std::set<NodeId> draining_nodes_;
  /// The finished drains that stay finished after a loss of the metadata store.
  std::set<NodeId> durable_drains_;
  /// The draining nodes on which an uncommitted tick depends.
  std::set<NodeId> needed_nodes_;
  std::set<NodeId> departed_nodes_;
  /// For each run that seems repaired: the number of the first audit that counts.
  std::map<RunId, uint64_t> audit_numbers_;
};

/// Whether the loaded run lacks ticks that this build cannot recompute.
bool has_irreparable_ticks(RunArchive& archive);

}  // namespace throng
