#pragma once

#include <cstdint>
#include <optional>

#include "routing/funnel.h"
#include "routing/route_view.h"

namespace throng {

/// Steering follows a route through gates and around corners until a node is this far away.
inline constexpr float kLookaheadMm = 25000;

/// The direction along the cheapest route to `destination`, which the walker is outside of; nothing when
/// there is no route.
std::optional<Steering> compute_steering(RouteView& view, const RouteTarget& destination,
                                         const Walker& walker);

/// The cost of that route, or kInfiniteCost.
uint32_t compute_route_cost(RouteView& view, const RouteTarget& destination, const Walker& walker);

/// Whether the walker meets no wall or connector on the straight way to `end`.
bool is_way_free(const Mesh& mesh, const Walker& walker, const Point2& end);

/// A position on a route: the part of a cell that sees the next node.
class RouteCursor {
 public:
  /// At the walker's position; is_valid() is false when there is no route.
  RouteCursor(RouteView& view, const RouteTarget& destination, const Walker& walker);

  bool is_valid() const { return window_ != kNoIndex; }
  const PatchLayout& get_layout() const { return *layout_; }
  const PatchLayout::Window& get_window() const { return get_layout().windows[window_]; }
  const PatchLayout::Node& get_layout_node() const { return get_layout().nodes[get_window().node]; }
  const PatchRoutes::Node& get_node() const { return routes_->get_node(get_window().node); }

  /// The sharp corners of the walker's cell.
  std::span<const SteeringVertex> get_start_corners() const { return corners_; }

  /// The cost of the whole route, from a walker's position.
  uint32_t get_start_cost() const { return start_cost_; }

  /// The next node as an index into RouteGraph::ports, or kNoIndex when it is a corner.
  uint32_t get_port() const {
    const uint32_t node = get_window().node;
    return node < get_layout().port_count ? get_layout().first_port + node : kNoIndex;
  }

  /// Enters the next cell on the way to the node; requires that get_window() has a parent.
  void enter_parent() { window_ = get_window().parent; }

  /// Passes the node. Returns false, and stays, when the route ends there.
  bool pass_node();

 private:
  /// Starts the leg from `node` of `routes`, if there is one.
  bool start_leg(const PatchRoutes& routes, uint32_t node);

  RouteView& view_;
  RouteTarget destination_;
  const PatchRoutes* routes_ = nullptr;
  const PatchLayout* layout_ = nullptr;
  std::span<const SteeringVertex> corners_;
  uint32_t window_ = kNoIndex;
  uint32_t start_cost_ = kInfiniteCost;
};

}  // namespace throng
