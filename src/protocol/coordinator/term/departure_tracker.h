#pragma once

#include "protocol/coordinator/term/node_dependency.h"
#include "protocol/coordinator/term/run_scheduler.h"
#include "protocol/coordinator/term/run_sweeper.h"

namespace throng {

/// Gathers the evidence of find_node_dependency for each leaving node, and tells it when it may exit.
class DepartureTracker {
 public:
  DepartureTracker(Environment& environment, const NodeClient& node_client, const RunTable& run_table,
                   const RunArchives& archives, const RunSweeper& sweeper)
      : environment_(environment),
        start_time_(environment.get_time()),
        node_client_(node_client),
        run_table_(run_table),
        archives_(archives),
        sweeper_(sweeper) {}

  /// Call it periodically, after the archives have learned of any change of the members.
  void update_departures(const RunScheduler& run_scheduler);

 private:
  /// What one run must have copied.
  struct RunGoal {
    /// Another archive of the run counts its audits anew.
    std::weak_ptr<const SharedHistory> history;
    /// The history batches that may name records of the node, or be stored on it.
    size_t batch_count = 0;
    /// Repairer::get_damage_report_count when the goal was set.
    uint64_t damage_report_count = 0;
    /// Of the first audit that began after those were durable, or awaited a second host.
    std::optional<uint64_t> audit_number{};
    /// That audit may have counted unverified copies.
    bool needs_further_audit = false;
    bool are_records_handed_over = false;
  };
  struct LeavingNode {
    uint64_t session = 0;
    std::map<RunId, RunGoal> goals{};
    bool is_released = false;
    std::set<std::string_view> logged_dependencies{};
  };

  /// Whether a node whose copies an audit may have counted has failed since the previous call.
  bool detect_lost_holder();
  /// Sets the goals that are missing, and returns the least evidence of all runs.
  CopyEvidence check_goals(NodeId node, const RunScheduler& run_scheduler, std::map<RunId, RunGoal>& goals);
  /// Without `has_placement_nodes`, the node may be a holder of the run's further history batches.
  static CopyEvidence check_goal(NodeId node, RunArchive& archive, bool has_placement_nodes, RunGoal& goal);

  Environment& environment_;
  const Time start_time_;
  const NodeClient& node_client_;
  const RunTable& run_table_;
  const RunArchives& archives_;
  const RunSweeper& sweeper_;
  std::map<NodeId, LeavingNode> nodes_;
  /// Of the members that had copies at the last detect_lost_holder, except the released ones.
  std::map<NodeId, uint64_t> holder_sessions_;
};

}  // namespace throng
