#pragma once

#include "protocol/coordinator/term/run_sweeper.h"

namespace throng {

/// Tells each leaving node when it may exit: once no tick depends on it, and other nodes have what they can
/// get of its records, histories and inputs.
class DepartureTracker {
 public:
  DepartureTracker(Environment& environment, const NodeClient& node_client, const RunArchives& archives)
      : environment_(environment),
        start_time_(environment.get_time()),
        node_client_(node_client),
        archives_(archives) {}

  /// Call it periodically, after the archives have learned of any change of the members. `is_needed` says
  /// whether an uncommitted tick depends on a node.
  void update_departures(const std::function<bool(NodeId)>& is_needed);

 private:
  /// What one run must have copied.
  struct RunGoal {
    /// Another archive of the run counts its audits anew.
    std::weak_ptr<const SharedHistory> history;
    uint64_t audit_number = 0;
    Tick tick_count = 0;
    size_t batch_count = 0;
    bool is_reached = false;
  };
  struct LeavingNode {
    uint64_t session = 0;
    std::map<RunId, RunGoal> goals{};
    bool is_released = false;
  };

  /// Sets the goals that are missing, and returns whether all are reached.
  bool check_goals(NodeId node, std::map<RunId, RunGoal>& goals);

  Environment& environment_;
  const Time start_time_;
  const NodeClient& node_client_;
  const RunArchives& archives_;
  std::map<NodeId, LeavingNode> nodes_;
};

}  // namespace throng
