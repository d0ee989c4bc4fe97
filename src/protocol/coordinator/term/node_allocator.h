#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "partition/node_table.h"
#include "protocol/coordinator.h"

namespace throng {

/// A run that has ticks to compute.
struct RunDemand {
  RunId run = 0;
  /// Equal for runs that take about equally long, such as those of one study.
  std::string group;
  uint64_t agent_count = 0;
  /// The nodes that hold the tick from which it continues.
  std::set<NodeId> preferred_nodes;
  /// The nodes on which its uncommitted ticks depend. It releases one only with two other hosts to move to.
  std::vector<NodeId> held_nodes;
  /// The number of owners with which it would be fastest; zero if that is unknown.
  size_t useful_node_count = 0;
  /// As in RunOptions.
  uint32_t priority = 0;
  /// The run has ended, and only restores lost ticks. It comes after all others, whatever its priority.
  bool is_recomputation = false;
  /// It gets none of these.
  std::set<NodeId> excluded_nodes;
  Tick committed_tick_count = 0;
};

/// Divides the nodes among the runs (docs/protocol.md#concurrent-runs). Any allocation is correct, so it may
/// be lost at any time. Deterministic, and without I/O.
class NodeAllocator {
 public:
  /// `demands` are in the order of submission; `elapsed` is the time since the previous call.
  void update_allocation(std::span<const RunDemand> demands, std::span<const PlannerNode> nodes,
                         Duration elapsed);

  /// The nodes of each run that may compute, which are in two failure domains unless it excludes all but one,
  /// and on two hosts. Only the first run in order is admitted when the cluster has no two hosts.
  const std::map<RunId, std::set<NodeId>>& get_allocation() const { return allocation_; }

 private:
  /// What the allocation depends on, for one run.
  struct Request {
    RunId run = 0;
    /// Lower ranks get the nodes that they can use first.
    int64_t rank = 0;
    /// Within a rank, lower values are admitted first.
    int time_slice = 0;
    /// Follows the run's count only in large steps.
    uint64_t agent_count = 0;
    size_t useful_node_count = 0;
    std::set<NodeId> excluded_nodes;
    /// In steps, how far it is behind the first run of its group.
    Tick lag_step_count = 0;

    bool operator==(const Request&) const = default;
  };

  void record_service(std::span<const RunDemand> demands, Duration elapsed);
  std::vector<Request> list_requests(std::span<const RunDemand> demands) const;
  /// The indices of `demands` in the order of admission. Drops the nodes that have left from the allocation.
  std::vector<size_t> order_demands(std::span<const RunDemand> demands);
  void allocate_nodes(std::span<const RunDemand> demands);

  /// For how long the runs of each group have had nodes, since it last had no run to compute.
  std::map<std::string, Duration> service_times_;
  std::vector<Request> requests_;
  std::vector<PlannerNode> given_nodes_;
  /// Those, each with its FailureDomains::get_domain as its zone.
  std::vector<PlannerNode> nodes_;
  std::map<RunId, std::set<NodeId>> allocation_;
  /// Runs waited for each other's held nodes, so one is suspended until the next update.
  bool has_deadlock_ = false;
};

}  // namespace throng
