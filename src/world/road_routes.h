#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "world/road_network.h"

// The graph that vehicles search for their routes (docs/vehicle-routes.md). Its nodes are those of
// RoadNetwork::get_node_count, and its edges are movements, so turn restrictions hold.

namespace throng {

/// Up to this many destinations, one search for each costs less than a customization of the hierarchy.
inline constexpr size_t kMaxSearchedDestinationCount = 8;

/// From the start of the street of `from_node`, through `movement`, to the start of the street of `to_node`.
struct RouteEdge {
  uint32_t from_node = 0;
  uint32_t to_node = 0;
  uint32_t movement = 0;
};

/// It has every edge, whatever is closed.
class RoadRouteGraph {
 public:
  explicit RoadRouteGraph(const RoadNetwork& network);

  size_t get_node_count() const { return first_edges_.size() - 1; }
  /// Ascending by `to_node`.
  std::span<const RouteEdge> get_edges() const { return edges_; }
  RoadSlice get_incoming_edges(uint32_t node) const {
    return {first_edges_[node], first_edges_[node + 1] - first_edges_[node]};
  }

 private:
  std::vector<RouteEdge> edges_;
  /// By node, and one more.
  std::vector<uint32_t> first_edges_;
};

/// Calls `visit(node)` for each route node of `street`.
template <typename Visitor>
void visit_street_nodes(const RoadNetwork& network, uint32_t street, Visitor&& visit) {
  visit(street);
  for (const uint32_t node : network.streets[street].restricted_nodes.list_indices()) visit(node);
}

/// The first open arrival of `destination` that a front at `front_mm` on `street` reaches before a closed
/// stop line, ignoring those before `min_offset_mm`; or null.
const Arrival* find_open_arrival(const RoadNetwork& network, const ClosureState& closures,
                                 uint32_t destination, uint32_t street, int32_t min_offset_mm,
                                 int32_t front_mm);

}  // namespace throng
