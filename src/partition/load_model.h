#pragma once

#include <map>
#include <optional>

#include "partition/node_table.h"
#include "partition/placement_problem.h"
#include "partition/region_tree.h"

namespace throng {

/// Predicts the load of any set of a tree's leaves: from their reported costs, from the geometry of their
/// borders, and from the errors of that geometry in the nodes' reports.
class LoadModel {
 public:
  /// `tree` must outlive the model.
  explicit LoadModel(RegionTree& tree) : tree_(tree) {}

  void add_report(const LoadReport& report);

  /// Notes that the cost of `report` took `time_ratio` times as long as is typical, if that is given. Returns
  /// the mean TimeFactor of its regions.
  double update_time_factors(const LoadReport& report, std::optional<double> time_ratio);

  /// The leaves in rounds of `round_ticks`, with the costs that they will have in `forecast_ticks`.
  std::vector<PlacementRegion> describe_regions(const NodeTable& nodes, Tick round_ticks,
                                                MapLifetime forecast_ticks);

 private:
  void update_neighbors();
  /// Corrects the leaves of `report`.
  void calibrate_leaves(const LoadReport& report);

  RegionTree& tree_;
  /// The keys of the leaves for which `neighbors_` has the indices of the facing and the consecutive ones.
  std::vector<CellKey> keys_;
  std::vector<std::vector<uint32_t>> neighbors_;
  /// The latest of each node that describes whole rounds, until it has been used.
  std::map<NodeId, LoadReport> reports_;
};

}  // namespace throng
