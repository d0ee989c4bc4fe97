#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "routing/lazy_pointer.h"
#include "routing/patch_layout.h"
#include "routing/route_search.h"

namespace throng {

class PatchRoutes;

/// The routes from every point of one cell to one destination: what steering reads first.
class CellRoutes {
 public:
  /// The first leg of the cheapest route from a point.
  struct Start {
    uint32_t window = kNoIndex;
    uint32_t cost = kInfiniteCost;
  };

  CellRoutes(const PatchRoutes& routes, const Mesh& mesh, const RouteGraph& graph, uint32_t cell);

  const PatchRoutes& get_patch_routes() const { return routes_; }
  /// The sharp corners of the cell.
  std::span<const SteeringVertex> get_corners() const { return corners_; }

  /// `position` is in the cell. The result has no window when there is no route.
  Start find_start(const Point2& position) const;

  /// Prefetches what find_start reads, and with `has_corners` the corners.
  [[gnu::always_inline]] void prefetch_tables(bool has_corners) const {
    prefetch_bytes(groups_.data(), std::span(groups_).size_bytes());
    if (has_corners) prefetch_bytes(corners_.data(), corners_.size_bytes());
  }

 private:
  static constexpr size_t kLaneCount = 4;
  using Floats = float __attribute__((vector_size(kLaneCount * sizeof(float))));
  using Indices = uint32_t __attribute__((vector_size(kLaneCount * sizeof(uint32_t))));

  /// The windows in which the cheapest route from some point may start, laid out for vectorised evaluation.
  struct Group {
    /// The node, and the inward unit normals of the two rays; zero when the whole cell sees the node.
    Floats x, y, right_x, right_y, left_x, left_y;
    Floats cost, cost_factor;
    Indices window;
  };

  void set_candidate(size_t index, uint32_t window_index);
  /// Whether the straight line from `position` to the node of `window` crosses a closed door.
  bool is_behind_door(const Point2& position, uint32_t window) const;

  const PatchRoutes& routes_;
  Point2 origin_;
  uint32_t base_cost_;
  bool has_closed_doors_;
  std::span<const SteeringVertex> corners_;
  std::vector<Group> groups_;
};

/// The routes from every point of one patch to one destination.
class PatchRoutes {
 public:
  struct Node {
    /// From the node on, less get_base_cost(); a port's route leaves the patch at once.
    float cost = 0;
    float cost_factor = 1;
    /// The window of the first leg inside the patch, or kNoIndex.
    uint32_t next_window = kNoIndex;
    /// PatchLegs::Leg::obstacle_side of that leg.
    int16_t obstacle_side = 0;
    /// Whether the node is a port that leads directly into the destination.
    bool is_arrival = false;
    /// Whether the node is a port from which leaving the patch is cheaper than any leg inside it.
    bool is_shortest_exit = false;
  };

  PatchRoutes(const RouteGraph& graph, uint32_t patch, std::shared_ptr<const PatchLayout> layout,
              std::vector<PortRoute> port_routes);

  const PatchLayout& get_layout() const { return *layout_; }
  const std::vector<PortRoute>& get_port_routes() const { return port_routes_; }
  const Node& get_node(uint32_t node) const { return nodes_[node]; }

  /// That of the port through which the route that starts in `window` leaves the patch.
  const PortRoute& find_port_route(uint32_t window) const {
    uint32_t node = layout_->windows[window].node;
    while (node >= port_routes_.size()) node = layout_->windows[nodes_[node].next_window].node;
    return port_routes_[node];
  }

  /// The least cost from any port, or kInfiniteCost when the patch has no route.
  uint32_t get_base_cost() const { return base_cost_; }
  bool has_route() const { return base_cost_ != kInfiniteCost; }

  /// Holds the result of get_cell_routes for the cell with CellSlot::index `cell_index`.
  const LazyPointer<CellRoutes>& get_cell_pointer(uint32_t cell_index) const { return cells_[cell_index]; }

  /// Built on first use. Thread-safe.
  const CellRoutes& get_cell_routes(const Mesh& mesh, const RouteGraph& graph, uint32_t cell) const {
    return *cells_[graph.cell_slots[cell].index].ensure_value(
        [&] { return std::make_unique<CellRoutes>(*this, mesh, graph, cell); });
  }

  /// The entry for the sidewalk node `node` of a direct-mapped cache of the costs from the nodes in the
  /// patch. It holds one more than the node's index in the high half, and the cost in the low half.
  std::atomic<uint64_t>& get_sidewalk_cost_entry(uint32_t node) const {
    const size_t size = std::bit_ceil(kSidewalkEntriesPerCell * cells_.size());
    return sidewalk_costs_.ensure_value(
        [&] { return std::make_unique<std::atomic<uint64_t>[]>(size); })[node & (size - 1)];
  }

 private:
  static constexpr size_t kSidewalkEntriesPerCell = 4;

  std::shared_ptr<const PatchLayout> layout_;
  uint32_t base_cost_ = kInfiniteCost;
  std::vector<Node> nodes_;
  /// By CellSlot::index.
  std::vector<LazyPointer<CellRoutes>> cells_;
  LazyPointer<std::atomic<uint64_t>[]> sidewalk_costs_;
  std::vector<PortRoute> port_routes_;
};

}  // namespace throng
