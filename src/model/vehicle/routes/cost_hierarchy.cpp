#include "model/vehicle/routes/cost_hierarchy.h"

#include <algorithm>
#include <map>

#include "base/error.h"

namespace throng {
namespace {

uint32_t align_cost_width(size_t count) {
  return (count + kCostColumnAlignment - 1) / kCostColumnAlignment * kCostColumnAlignment;
}

}  // namespace

/// The symbolic elimination. A rank is the index of a node in the order of the fronts.
class CostHierarchy::Builder {
 public:
  Builder(const RoadRouteGraph& graph, CostHierarchy& hierarchy)
      : edges_(graph.get_edges()),
        hierarchy_(hierarchy),
        fronts_(hierarchy.fronts_),
        borders_(fronts_.size()),
        rows_(graph.get_node_count()),
        columns_(graph.get_node_count()) {
    for (const Front& front : fronts_) first_ranks_.push_back(first_ranks_.back() + front.shape.pivot_count);
  }

  /// Its children are built.
  void build_front(uint32_t index) {
    Front& front = fronts_[index];
    const Border& border = borders_[index] = list_border(index);
    CostMatrixShape& shape = front.shape;
    shape.border_row_count = border.row_ranks.size();
    shape.pivot_width = align_cost_width(shape.pivot_count);
    shape.border_width = align_cost_width(border.column_ranks.size());
    front.first_value = hierarchy_.value_count_;
    hierarchy_.value_count_ +=
        shape.pivot_count * shape.get_width() + size_t{shape.border_row_count} * shape.pivot_width;

    for (uint32_t pivot = 0; pivot < shape.pivot_count; ++pivot)
      rows_[first_ranks_[index] + pivot] = columns_[first_ranks_[index] + pivot] = pivot;
    for (uint32_t row = shape.pivot_count; const uint32_t rank : border.row_ranks) rows_[rank] = row++;
    for (uint32_t column = shape.pivot_width; const uint32_t rank : border.column_ranks)
      columns_[rank] = column++;
    for (EdgeSlot& slot : front.edge_slots) {
      const RouteEdge& edge = edges_[slot.edge];
      slot.offset = rows_[get_rank(edge.from_node)] * shape.get_width() + columns_[get_rank(edge.to_node)];
    }
    for (const uint32_t child : front.children)
      map_to_parent(std::exchange(borders_[child], {}), fronts_[child]);
  }

 private:
  /// Both ascend.
  struct Border {
    std::vector<uint32_t> row_ranks;
    std::vector<uint32_t> column_ranks;
  };

  uint32_t get_rank(uint32_t node) const {
    const NodeSlot& slot = hierarchy_.node_slots_[node];
    return first_ranks_[slot.front] + slot.pivot;
  }

  Border list_border(uint32_t index) const {
    const Front& front = fronts_[index];
    Border border;
    for (const EdgeSlot& slot : front.edge_slots) {
      border.row_ranks.push_back(get_rank(edges_[slot.edge].from_node));
      border.column_ranks.push_back(get_rank(edges_[slot.edge].to_node));
    }
    for (const auto member : {&Border::row_ranks, &Border::column_ranks}) {
      std::vector<uint32_t>& ranks = border.*member;
      for (const uint32_t child : front.children)
        ranks.insert(ranks.end(), (borders_[child].*member).begin(), (borders_[child].*member).end());
      std::erase_if(ranks, [&](uint32_t rank) { return rank < first_ranks_[index + 1]; });
      std::ranges::sort(ranks);
      ranks.erase(std::ranges::unique(ranks).begin(), ranks.end());
      if (!ranks.empty() && (front.parent == kNoIndex || ranks.front() < first_ranks_[front.parent]))
        throw CorruptDataError("a movement joins front {} of the roads to one that is not its ancestor",
                               index);
    }
    return border;
  }

  void map_to_parent(const Border& border, Front& child) const {
    for (const uint32_t rank : border.row_ranks) child.parent_rows.push_back(rows_[rank]);
    std::vector<ColumnRun>& runs = child.column_runs;
    for (uint32_t column = 0; const uint32_t rank : border.column_ranks) {
      if (runs.empty() || runs.back().parent_column + runs.back().count != columns_[rank])
        runs.push_back({column, columns_[rank]});
      ++runs.back().count;
      ++column;
    }
  }

  std::span<const RouteEdge> edges_;
  CostHierarchy& hierarchy_;
  std::vector<Front>& fronts_;
  /// By front, and one more.
  std::vector<uint32_t> first_ranks_ = {0};
  /// By front, until its parent is built.
  std::vector<Border> borders_;
  /// By rank: its row and its column in the current front.
  std::vector<uint32_t> rows_;
  std::vector<uint32_t> columns_;
};

CostHierarchy::CostHierarchy(const RoadRouteGraph& graph, std::span<const uint32_t> front_parents,
                             std::span<const uint32_t> node_fronts)
    : fronts_(front_parents.size()) {
  for (uint32_t index = 0; index < fronts_.size(); ++index) {
    fronts_[index].parent = front_parents[index];
    if (front_parents[index] != kNoIndex) fronts_[front_parents[index]].children.push_back(index);
  }
  for (const uint32_t front : node_fronts) node_slots_.push_back({front, fronts_[front].shape.pivot_count++});
  for (uint32_t index = 0; const RouteEdge& edge : graph.get_edges())
    fronts_[std::min(node_fronts[edge.from_node], node_fronts[edge.to_node])].edge_slots.push_back({index++});
  Builder builder(graph, *this);
  for (uint32_t index = 0; index < fronts_.size(); ++index) builder.build_front(index);
}

CostMetric::CostMetric(const CostHierarchy& hierarchy, std::span<const PathCost> edge_costs)
    : hierarchy_(hierarchy), values_(std::make_unique_for_overwrite<PathCost[]>(hierarchy.value_count_)) {
  // By front, until its parent is eliminated.
  std::vector<std::vector<PathCost>> matrices(hierarchy.fronts_.size());
  for (size_t index = 0; index < matrices.size(); ++index) {
    const CostHierarchy::Front& front = hierarchy.fronts_[index];
    const CostMatrixShape& shape = front.shape;
    const size_t width = shape.get_width();
    matrices[index].assign(shape.get_row_count() * width, kNoPathCost);
    PathCost* const matrix = matrices[index].data();
    for (size_t pivot = 0; pivot < shape.pivot_count; ++pivot) matrix[pivot * width + pivot] = 0;
    for (const auto& [edge, offset] : front.edge_slots)
      matrix[offset] = std::min(matrix[offset], edge_costs[edge]);
    for (const uint32_t child_index : front.children) {
      const CostHierarchy::Front& child = hierarchy.fronts_[child_index];
      const std::vector<PathCost> child_matrix = std::move(matrices[child_index]);
      size_t offset = child.shape.pivot_count * child.shape.get_width() + child.shape.pivot_width;
      for (const uint32_t row : child.parent_rows) {
        for (const auto [column, parent_column, count] : child.column_runs) {
          PathCost* const target = matrix + row * width + parent_column;
          std::transform(target, target + count, &child_matrix[offset + column], target,
                         [](PathCost first, PathCost second) { return std::min(first, second); });
        }
        offset += child.shape.get_width();
      }
    }
    eliminate_pivots(shape, matrix);
    PathCost* values = std::copy_n(matrix, shape.pivot_count * width, values_.get() + front.first_value);
    for (size_t row = shape.pivot_count; row < shape.get_row_count(); ++row)
      values = std::copy_n(matrix + row * width, shape.pivot_width, values);
  }
}

PathCostField::PathCostField(const CostMetric& metric, std::span<const PathEnd> ends)
    : metric_(metric), front_costs_(metric.hierarchy_.fronts_.size()) {
  const CostHierarchy& hierarchy = metric.hierarchy_;
  // By front and row: the least known cost. The last elements pad the pivots of a front with few rows.
  std::map<uint32_t, std::vector<PathCost>> pending_costs;
  const auto lower_cost = [&](uint32_t front, uint32_t row, PathCost cost) {
    const CostMatrixShape& shape = hierarchy.fronts_[front].shape;
    PathCost& known =
        pending_costs.try_emplace(front, shape.pivot_width + shape.border_row_count, kNoPathCost)
            .first->second[row];
    known = std::min(known, cost);
  };
  for (const PathEnd& end : ends)
    lower_cost(hierarchy.node_slots_[end.node].front, hierarchy.node_slots_[end.node].pivot, end.cost);
  for (; !pending_costs.empty(); pending_costs.erase(pending_costs.begin())) {
    auto& [index, row_costs] = *pending_costs.begin();
    const CostHierarchy::Front& front = hierarchy.fronts_[index];
    const CostMatrixShape& shape = front.shape;
    end_fronts_.emplace_back(index, subtree_costs_.size());
    subtree_costs_.resize(subtree_costs_.size() + shape.pivot_width, kNoPathCost);
    PathCost* const costs = subtree_costs_.data() + end_fronts_.back().second;
    const PathCost* const values = metric.values_.get() + front.first_value;
    // The columns between the pivots and `pivot_width` have no path, so the border rows there do not count.
    relax_rows(values, shape.get_width(), shape.pivot_count, row_costs.data(), shape.pivot_width, costs);
    PathCost* const border_costs = row_costs.data() + shape.pivot_count;
    relax_rows(values + shape.pivot_count * shape.get_width(), shape.pivot_width, shape.border_row_count,
               costs, shape.pivot_width, border_costs);
    for (uint32_t row = 0; row < shape.border_row_count; ++row)
      lower_cost(front.parent, front.parent_rows[row], border_costs[row]);
  }
}

std::unique_ptr<PathCost[]> PathCostField::evaluate_front(uint32_t index) const {
  const CostHierarchy::Front& front = metric_.hierarchy_.fronts_[index];
  const CostMatrixShape& shape = front.shape;
  auto costs = std::make_unique_for_overwrite<PathCost[]>(shape.get_width());
  std::fill_n(costs.get(), shape.get_width(), kNoPathCost);
  PathCost* const border_costs = costs.get() + shape.pivot_width;
  for (const CostHierarchy::ColumnRun& run : front.column_runs)
    std::copy_n(ensure_front_costs(front.parent) + run.parent_column, run.count, border_costs + run.column);
  const auto end_front = std::ranges::lower_bound(end_fronts_, std::pair(index, 0U));
  if (end_front != end_fronts_.end() && end_front->first == index)
    std::copy_n(subtree_costs_.data() + end_front->second, shape.pivot_width, costs.get());
  relax_rows(metric_.values_.get() + front.first_value + shape.pivot_width, shape.get_width(),
             shape.pivot_count, border_costs, shape.border_width, costs.get());
  return costs;
}

}  // namespace throng
