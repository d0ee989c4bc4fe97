#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "routing/patch_visibility.h"
#include "routing/port_search.h"

namespace throng {

/// The visibility of a patch in the form that steering reads. Positions are millimetres from `origin`.
struct PatchLayout {
  /// The ends of a portal as indices into `vertices`, seen in the walking direction.
  struct Portal {
    uint32_t left = 0;
    uint32_t right = 0;
  };

  struct Window {
    FloatVector node_position;
    /// Inward unit normals of the two bounding rays; zero when the whole cell sees the node.
    FloatVector right_normal;
    FloatVector left_normal;
    uint32_t node = 0;
    uint32_t parent = kNoIndex;
    /// Towards `parent`. Without a parent: the gate of a port, or twice the vertex of a corner.
    Portal portal;
  };

  /// What lies beyond a port.
  struct Gate {
    /// Unit length, and out of the patch.
    FloatVector normal;
    uint32_t twin_patch = 0;
    uint32_t twin_node = 0;
    /// Port::usable_fractions, from the right end to the left.
    std::array<uint8_t, 2> usable_fractions = {};
  };

  PatchLayout(const Mesh& mesh, const RouteGraph& graph, uint32_t patch);

  Point2 origin;
  uint32_t first_port = 0;
  /// By port.
  std::vector<Gate> gates;
  /// Parallel to PatchVisibility::windows.
  std::vector<Window> windows;
  std::vector<SteeringVertex> vertices;
  /// The sharp corners of the cell with CellSlot::index i are corners[corner_offsets[i]] up to the next
  /// offset.
  std::vector<uint32_t> corner_offsets;
  std::vector<SteeringVertex> corners;
  PatchVisibility visibility;
};

class PatchRoutes;

/// The candidates of one cell of a PatchRoutes, laid out for vectorised evaluation.
class StartSelector {
 public:
  /// The first leg of the cheapest route from a point.
  struct Start {
    uint32_t window = kNoIndex;
    /// Less PatchRoutes::get_base_cost().
    float cost = 0;
  };

  void load_candidates(const PatchRoutes& routes, uint32_t cell_index);

  /// `position` is in the cell, and relative to the layout's origin.
  Start find_start(FloatVector position) const;

 private:
  static constexpr size_t kLaneCount = 4;
  using Floats = float __attribute__((vector_size(kLaneCount * sizeof(float))));
  using Indices = uint32_t __attribute__((vector_size(kLaneCount * sizeof(uint32_t))));

  struct Group {
    Floats x, y, right_x, right_y, left_x, left_y, cost, cost_factor;
    Indices window;
  };

  std::vector<Group> groups_;
};

/// What steering from one cell to one destination reads first, close together in memory.
struct CellRoutes {
  const PatchRoutes* routes = nullptr;
  /// Both only when the patch has a route.
  StartSelector selector;
  std::span<const SteeringVertex> corners;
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
    /// PatchVisibility::Leg::obstacle_side of that leg.
    int16_t obstacle_side = 0;
    /// Whether the node is a port that leads directly into the destination.
    bool is_arrival = false;
    /// Whether the node is a port from which leaving the patch is cheaper than any leg inside it.
    bool is_shortest_exit = false;
  };

  /// `exit_costs` is the result of PortSearch::find_exit_costs.
  PatchRoutes(const Mesh& mesh, const RouteGraph& graph, uint32_t patch,
              std::shared_ptr<const PatchLayout> layout, std::span<const uint32_t> exit_costs,
              ClosureDependencies dependencies);

  const PatchLayout& get_layout() const { return *layout_; }
  const ClosureDependencies& get_dependencies() const { return dependencies_; }
  const Node& get_node(uint32_t node) const { return nodes_[node]; }

  /// The least cost from any port, or kInfiniteCost when the patch has no route.
  uint32_t get_base_cost() const { return base_cost_; }
  bool has_route() const { return base_cost_ != kInfiniteCost; }

  /// The windows in which the cheapest route from some point of a cell may start. Requires has_route().
  std::span<const uint32_t> get_candidates(uint32_t cell_index) const {
    return std::span(candidates_)
        .subspan(candidate_offsets_[cell_index],
                 candidate_offsets_[cell_index + 1] - candidate_offsets_[cell_index]);
  }

  /// Built on first use. Thread-safe.
  const CellRoutes& get_cell_routes(uint32_t cell_index) const;

 private:
  struct LazyCell {
    std::once_flag once;
    CellRoutes routes;
  };

  void select_candidates(const Mesh& mesh, const RouteGraph& graph, const Patch& patch,
                         std::span<const NodePath> paths);

  std::shared_ptr<const PatchLayout> layout_;
  ClosureDependencies dependencies_;
  uint32_t base_cost_ = kInfiniteCost;
  std::vector<Node> nodes_;
  std::vector<uint32_t> candidate_offsets_;
  std::vector<uint32_t> candidates_;
  mutable std::vector<LazyCell> cells_;
};

}  // namespace throng
