#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "model/vehicle/routes/cost_matrix.h"
#include "routing/lazy_pointer.h"

// The results of search_path_costs by nested dissection: Gaussian elimination with one dense matrix per
// front, which is a customizable contraction hierarchy. CostHierarchy depends only on the graph, CostMetric
// also on the edge costs, and PathCostField also on the ends of the paths. No result depends on the
// dissection.

namespace throng {

class CostHierarchy {
 public:
  /// The spans are RoadNetwork::front_parents and RoadNetwork::node_fronts. Throws CorruptDataError unless
  /// they are a dissection of `graph`.
  CostHierarchy(const RoadRouteGraph& graph, std::span<const uint32_t> front_parents,
                std::span<const uint32_t> node_fronts);

 private:
  friend class CostMetric;
  friend class PathCostField;
  class Builder;

  /// Consecutive border columns of a front that are also consecutive in its parent.
  struct ColumnRun {
    uint32_t column = 0;
    uint32_t parent_column = 0;
    uint32_t count = 0;
  };

  struct EdgeSlot {
    uint32_t edge = 0;
    /// In the matrix of its front.
    uint32_t offset = 0;
  };

  /// The pivots of its matrix are its nodes. The border rows are the nodes of its ancestors with an edge into
  /// its subtree, and the border columns are those with an edge from it.
  struct Front {
    uint32_t parent = kNoIndex;
    CostMatrixShape shape;
    /// In CostMetric::values_.
    size_t first_value = 0;
    std::vector<uint32_t> children;
    std::vector<EdgeSlot> edge_slots;
    /// By border row.
    std::vector<uint32_t> parent_rows;
    std::vector<ColumnRun> column_runs;
  };

  struct NodeSlot {
    uint32_t front = 0;
    uint32_t pivot = 0;
  };

  std::vector<Front> fronts_;
  std::vector<NodeSlot> node_slots_;
  size_t value_count_ = 0;
};

/// The eliminated matrices for one set of edge costs. Immutable.
class CostMetric {
 public:
  /// `hierarchy` must outlive the metric. `edge_costs` are as for search_path_costs.
  CostMetric(const CostHierarchy& hierarchy, std::span<const PathCost> edge_costs);

 private:
  friend class PathCostField;

  const CostHierarchy& hierarchy_;
  /// By front: its pivot rows, and then the pivot columns of its border rows.
  std::unique_ptr<PathCost[]> values_;
};

/// The cost from every node to one set of ends. Each front is evaluated on first use. Thread-safe.
class PathCostField {
 public:
  /// `metric` must outlive the field.
  PathCostField(const CostMetric& metric, std::span<const PathEnd> ends);

  PathCost get_cost(uint32_t node) const {
    const CostHierarchy::NodeSlot slot = metric_.hierarchy_.node_slots_[node];
    return ensure_front_costs(slot.front)[slot.pivot];
  }

 private:
  /// By column of the front.
  const PathCost* ensure_front_costs(uint32_t front) const {
    return front_costs_[front].ensure_value([&] { return evaluate_front(front); });
  }

  std::unique_ptr<PathCost[]> evaluate_front(uint32_t index) const;

  const CostMetric& metric_;
  /// The fronts with an end in their subtree, ascending, each with its offset in `subtree_costs_`.
  std::vector<std::pair<uint32_t, uint32_t>> end_fronts_;
  /// By pivot: the cost of the cheapest path that stays in the subtree of its front.
  std::vector<PathCost> subtree_costs_;
  std::vector<LazyPointer<PathCost[]>> front_costs_;
};

}  // namespace throng
