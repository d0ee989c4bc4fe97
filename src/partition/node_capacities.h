#pragma once

#include <unordered_map>
#include <vector>

#include "partition/node_table.h"
#include "partition/speed_estimator.h"

namespace throng {

/// Turns the nodes' load reports into the share of the work that each should get (docs/partitioning.md).
class NodeCapacities {
 public:
  /// The time per cost in `report` over that of the median node. Absent if either is unknown, or the node
  /// shares its processors with others.
  std::optional<double> compute_time_ratio(const LoadReport& report);

  /// A typical machine takes `time_factor` times as long for the cost of `report` as for other cost.
  void add_report(const LoadReport& report, double time_factor);

  /// Takes the reports up to `tick` into account. Time constants are `time_scale` times as long as at the
  /// shortest report interval.
  void update_capacities(const NodeTable& table, Tick tick, Tick time_scale);

  /// Per node of `table`, as of the last update; positive. A typical node has one per thread.
  std::vector<double> list_capacities(const NodeTable& table);

  /// As of the last update.
  const LoadBalance& get_balance() const { return balance_; }

 private:
  struct NodeRecord {
    SpeedEstimator estimator;
    /// Zero while it shares its processors.
    double own_thread_count = 0;
    /// The latest, without its regions.
    LoadReport report;
    /// Smoothed, per thread, and relative to the median node.
    double speed = 1;
    Tick ghost_heavy_ticks = 0;
    /// The node gets no regions until shortly before `exclusion_end_tick`, and then ever more.
    Tick exclusion_end_tick = 0;
    Tick exclusion_ticks = 0;

    void start_exclusion(Tick tick, Tick time_scale);
    double get_capacity_limit(Tick tick, Tick time_scale) const;
  };

  void update_speeds(const NodeTable& table, Tick elapsed_ticks);

  std::unordered_map<NodeId, NodeRecord> records_;
  Tick tick_ = 0;
  /// Cost per microsecond of a thread of the median node; zero while it is unknown.
  double median_speed_ = 0;
  Tick time_scale_ = 1;
  LoadBalance balance_;
};

}  // namespace throng
