#pragma once

#include "protocol/coordinator/archive/inventory_scan.h"
#include "protocol/coordinator/cluster/run_table.h"

namespace throng {

/// Has each node verify its copies of one run, once per `interval`, and as soon as it has started.
class ScrubSchedule {
 public:
  /// Receives the node, whether it may have damaged copies, and the history batches that verify on the node.
  /// It may after the last scrub in progress too: a node that indexes its segments again omits damaged
  /// frames, so that no scrub meets them.
  using ResultHandler = std::function<void(NodeId, bool, const wire::Inventory&)>;

  /// `request` names the run, then its ancestors.
  ScrubSchedule(Environment& environment, const NodeClient& node_client, const RunTable& run_table,
                Duration interval, wire::ScrubRequest request, ResultHandler handler,
                BroadcastAdmission admit_broadcast);

  /// Has each node of a new incarnation verify what it has found on its disk, and then calls `request_audit`.
  /// If `is_empty`, the run has no records yet, and the present incarnations need no scrub.
  void start_initial_scrubs(bool is_empty, const std::function<void()>& request_audit);
  /// Whether inventories may still list records that were damaged before a node started.
  bool has_initial_scrubs() const { return !scrubbing_nodes_.empty(); }
  /// The nodes of which that holds.
  const std::multiset<NodeId>& get_scrubbing_nodes() const { return scrubbing_nodes_; }

 private:
  void schedule_due_scrubs();
  void start_due_scrubs();
  void retry_initial_scrubs(const std::function<void()>& request_audit);
  void start_scrub(const Member& member);

  const NodeClient& node_client_;
  const RunTable& run_table_;
  const Duration interval_;
  const wire::ScrubRequest request_;
  const ResultHandler handler_;
  const BroadcastAdmission admit_broadcast_;
  /// Before a node's first scrub, and after one that was interrupted.
  const Duration retry_delay_;
  /// Time::max() during a scrub.
  std::map<NodeId, Time> due_times_;
  size_t pending_count_ = 0;
  /// The incarnation of each node whose initial scrub is complete or in progress.
  std::map<NodeId, int64_t> scrubbed_incarnations_;
  std::multiset<NodeId> scrubbing_nodes_;
  /// Those of them whose scrub has failed, until the retry.
  std::vector<NodeId> failed_nodes_;
  Scheduler scheduler_;
};

}  // namespace throng
