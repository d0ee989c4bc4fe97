#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "partition/node_table.h"
#include "partition/speed_estimator.h"

namespace throng {

/// Up to this population, an exchange costs more than a second thread gains.
inline constexpr uint32_t kSingleRegionPopulation = 2048;

/// Turns the nodes' load reports into the share of the work that each should get (docs/partitioning.md).
class NodeCapacities {
 public:
  void add_report(const LoadReport& report);

  /// Takes the reports up to `tick` into account.
  void update_capacities(const NodeTable& table, Tick tick);

  /// Per node of `table`, as of the last update; positive. A typical node has one per thread.
  std::vector<double> list_capacities(const NodeTable& table);

  /// As of the last update, without the nodes that are idle because of their ghosts.
  const LoadBalance& get_balance() const { return balance_; }

 private:
  struct NodeRecord {
    SpeedEstimator estimator;
    /// The latest, without its regions.
    LoadReport report;
    /// Smoothed, per thread, and relative to the median node.
    double speed = 1;
    Tick ghost_heavy_ticks = 0;
    /// Set while the node gets no regions because it stayed ghost-heavy.
    std::optional<Tick> idle_start_tick;
    /// The node gets no regions until shortly before `probation_end_tick`, and then ever more.
    Tick probation_end_tick = 0;
    Tick probation_ticks = 0;

    void start_probation(Tick tick);
    double get_capacity_limit(Tick tick) const;
    /// Received ghosts per owned entity.
    double get_ghost_ratio() const;
  };

  void update_speeds(const NodeTable& table, Tick elapsed_ticks);
  void update_idle_nodes(const NodeTable& table);

  std::unordered_map<NodeId, NodeRecord> records_;
  Tick tick_ = 0;
  Tick idle_update_tick_ = 0;
  LoadBalance balance_;
};

}  // namespace throng
