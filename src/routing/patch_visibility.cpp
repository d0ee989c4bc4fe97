#include "routing/patch_visibility.h"

#include <algorithm>
#include <cmath>
#include <memory_resource>
#include <utility>

#include "base/error.h"

namespace throng {
namespace {

using Window = PatchVisibility::Window;

int32_t get_sign(int64_t value) {
  return static_cast<int32_t>(value > 0) - static_cast<int32_t>(value < 0);
}

}  // namespace

int32_t find_open_fraction(const Edge& gate, int32_t fraction, DoorScreen doors) {
  if (gate.end < gate.start) {
    return kPortFractionScale -
           find_open_fraction({gate.end, gate.start}, kPortFractionScale - fraction, doors);
  }
  const auto get_point = [&](int32_t candidate) {
    return interpolate_point(gate.start, gate.end, static_cast<double>(candidate) / kPortFractionScale);
  };
  if (!is_near_door(doors, get_point(fraction), 2 * kDoorCornerOffsetMm)) return fraction;
  // The narrowest gap that routes use is less than twice the full clearance.
  for (const int32_t clearance_mm : {kPortDoorClearanceMm, kPortDoorClearanceMm * 2 / 3}) {
    for (int32_t step = 1; step < kPortFractionScale; ++step) {
      for (const int32_t candidate : {fraction - step, fraction + step}) {
        const Point2 point = get_point(std::clamp(candidate, 0, kPortFractionScale));
        if (std::min(compute_distance(point, gate.start), compute_distance(point, gate.end)) >=
                clearance_mm &&
            !is_near_door(doors, point, clearance_mm)) {
          return candidate;
        }
      }
    }
  }
  return fraction;
}

namespace {

class VisibilityBuilder {
 public:
  VisibilityBuilder(const Mesh& mesh, const RouteGraph& graph, const Patch& patch, DoorScreen doors)
      : mesh_(mesh),
        graph_(graph),
        patch_(patch),
        doors_(doors),
        cell_nodes_(patch.cell_count, &scratch_memory_) {
    result_.nodes.reserve(kInitialCapacity);
    result_.windows.reserve(kInitialCapacity);
    result_.legs.items.reserve(kInitialCapacity);
  }

  PatchVisibility build_visibility() {
    add_ports();
    for (const uint32_t cell : graph_.get_cells(patch_)) {
      const Cell& record = mesh_.cells[cell];
      for (uint32_t edge = record.first_edge; edge < record.first_edge + record.edge_count; ++edge) {
        if (is_boundary(edge)) add_corner_after({cell, edge});
      }
    }
    for (const DoorSegment& door : doors_) {
      add_door_corners(door.start, door.end);
      add_door_corners(door.end, door.start);
    }
    result_.legs.offsets.reserve(result_.nodes.size() + 1);
    last_seen_nodes_.assign(result_.nodes.size(), kNoIndex);
    for (uint32_t node = 0; node < result_.nodes.size(); ++node) {
      result_.legs.offsets.push_back(result_.legs.items.size());
      size_t window = result_.windows.size();
      if (is_on_door(node)) continue;
      for (const uint32_t cell : node_cells_[node]) result_.windows.push_back({.node = node, .side = {cell}});
      for (; window < result_.windows.size(); ++window) {
        add_legs(window);
        add_child_windows(window);
      }
    }
    result_.legs.offsets.push_back(result_.legs.items.size());
    THRONG_CHECK(result_.nodes.size() >> PatchLegs::kNodeBits == 0 &&
                 result_.windows.size() >> PatchLegs::kWindowBits == 0);
    return std::move(result_);
  }

 private:
  static constexpr size_t kInitialCapacity = 1024;
  static constexpr size_t kInitialScratchBytes = 32 << 10;

  /// The far ends of the two boundary edges at a corner.
  struct CornerEnds {
    Point2 before;
    Point2 after;
  };

  Point2 scale_point(const Point2& point) const { return scale_patch_point(patch_, point); }

  bool is_boundary(uint32_t edge) const {
    return mesh_.edges[edge].is_wall() ||
           std::ranges::binary_search(graph_.get_ports(patch_), edge, {}, &Port::edge);
  }

  void add_node(const Point2& position, CellEdge side, std::span<const uint32_t> cells) {
    for (const uint32_t cell : cells)
      cell_nodes_[graph_.cell_slots[cell].index].push_back(result_.nodes.size());
    result_.nodes.push_back({position, side});
    node_cells_.emplace_back(cells.begin(), cells.end());
  }

  void add_ports() {
    for (const Port& port : graph_.get_ports(patch_)) {
      const Edge& edge = mesh_.edges[port.edge];
      const Point2 start = scale_point(edge.start);
      const int32_t fraction =
          doors_.empty() ? port.fraction : find_open_fraction(edge, port.fraction, doors_);
      add_node({start.x + (edge.end.x - edge.start.x) * fraction,
                start.y + (edge.end.y - edge.start.y) * fraction},
               {port.cell, port.edge}, std::span(&port.cell, 1));
    }
  }

  void add_corner_after(CellEdge incoming) {
    std::pmr::vector<uint32_t> cells(&scratch_memory_);
    const CellEdge outgoing = find_outgoing_edge(mesh_, get_next_edge(mesh_, incoming), [&](CellEdge side) {
      cells.push_back(side.cell);
      return is_boundary(side.edge);
    });
    const Edge& before = mesh_.edges[incoming.edge];
    const Edge& after = mesh_.edges[outgoing.edge];
    const int64_t turn = compute_orientation(before.start, before.end, after.end);
    const bool is_slit_end = turn == 0 && compute_dot(compute_offset(before.start, before.end),
                                                      compute_offset(after.start, after.end)) < 0;
    if (turn >= 0 && !is_slit_end) return;
    add_node(scale_point(before.end), outgoing, cells);
    corner_ends_.push_back({scale_point(before.start), scale_point(after.end)});
  }

  /// Adds the corners beyond `tip`, an end of a closed door, that are in the patch.
  void add_door_corners(const Point2& tip, const Point2& tail) {
    const FloatVector ahead = normalize_vector(compute_offset(tail, tip)) * kDoorCornerOffsetMm;
    for (const FloatVector offset : {ahead + rotate_left(ahead), ahead - rotate_left(ahead)}) {
      const Point2 corner = {tip.x + static_cast<int32_t>(offset.x), tip.y + static_cast<int32_t>(offset.y)};
      std::pmr::vector<uint32_t> cells(&scratch_memory_);
      std::ranges::copy_if(graph_.get_cells(patch_), std::back_inserter(cells),
                           [&](uint32_t cell) { return mesh_.contains_point(cell, corner); });
      if (cells.empty()) continue;
      add_node(scale_point(corner), {cells[0]}, cells);
      corner_ends_.push_back({scale_point(tip), scale_point(tip)});
    }
  }

  Point2 get_node_position(uint32_t node) const {
    return unscale_patch_point(patch_.bounds.min, result_.nodes[node].position);
  }

  /// No leg uses such a node.
  bool is_on_door(uint32_t node) const {
    return !doors_.empty() && is_near_door(doors_, get_node_position(node), kOnDoorMm);
  }

  void add_child_windows(uint32_t index) {
    const Window window = result_.windows[index];
    const Point2 root = result_.nodes[window.node].position;
    const Cell& cell = mesh_.cells[window.side.cell];
    for (uint32_t edge = cell.first_edge; edge < cell.first_edge + cell.edge_count; ++edge) {
      if (mesh_.edges[edge].is_wall()) continue;
      Point2 right = scale_point(mesh_.edges[edge].start);
      Point2 left = scale_point(mesh_.edges[edge].end);
      if (compute_orientation(root, right, left) <= 0) continue;
      if (window.parent != kNoIndex) {
        if (compute_orientation(root, window.right, right) < 0) right = window.right;
        if (compute_orientation(root, window.left, left) > 0) left = window.left;
        if (compute_orientation(root, right, left) <= 0) continue;
      }
      if (is_boundary(edge)) continue;
      result_.windows.push_back(
          {window.node, index, get_twin_edge(mesh_, {window.side.cell, edge}), right, left});
    }
  }

  void add_legs(uint32_t index) {
    const Window& window = result_.windows[index];
    const PatchVisibility::Node& root = result_.nodes[window.node];
    for (const uint32_t node : cell_nodes_[graph_.cell_slots[window.side.cell].index]) {
      const PatchVisibility::Node& from = result_.nodes[node];
      const bool is_port = node < patch_.port_count;
      const bool is_same_gate =
          is_port && window.node < patch_.port_count && from.side.edge == root.side.edge;
      if (node == window.node || is_same_gate || last_seen_nodes_[node] == window.node) continue;
      if (window.parent != kNoIndex && (compute_orientation(root.position, window.right, from.position) < 0 ||
                                        compute_orientation(root.position, window.left, from.position) > 0)) {
        continue;
      }
      last_seen_nodes_[node] = window.node;
      if (!doors_.empty() && (is_on_door(node) || is_leg_blocked(doors_, get_node_position(node),
                                                                 get_node_position(window.node)))) {
        continue;
      }
      const double x = from.position.x - root.position.x;
      const double y = from.position.y - root.position.y;
      const auto length_mm = static_cast<uint32_t>(std::sqrt(x * x + y * y) / kPortFractionScale) + 1;
      result_.legs.items.push_back({index, node, length_mm, is_port ? 0 : find_obstacle_side(node, window)});
    }
  }

  int32_t find_obstacle_side(uint32_t corner, const Window& window) const {
    const Point2 from = result_.nodes[corner].position;
    const Point2 to = result_.nodes[window.node].position;
    const CornerEnds& ends = corner_ends_[corner - patch_.port_count];
    const int32_t before_side = get_sign(compute_orientation(from, to, ends.before));
    const int32_t after_side = get_sign(compute_orientation(from, to, ends.after));
    if (before_side != 0 || after_side != 0) return get_sign(before_side + after_side);
    // The leg is collinear with a slit. If it runs along the slit, the obstacle is opposite the window's
    // cell.
    if (compute_dot(compute_offset(from, to), compute_offset(from, ends.before)) < 0) return 0;
    int32_t cell_side = 0;
    for (const Edge& edge : mesh_.get_edges(window.side.cell)) {
      cell_side += get_sign(compute_orientation(from, to, scale_point(edge.start)));
    }
    return -get_sign(cell_side);
  }

  const Mesh& mesh_;
  const RouteGraph& graph_;
  const Patch& patch_;
  DoorScreen doors_;
  PatchVisibility result_;
  /// Threads share malloc's arenas, so a call per node would contend for their locks.
  std::pmr::monotonic_buffer_resource scratch_memory_{kInitialScratchBytes};
  std::pmr::vector<std::pmr::vector<uint32_t>> cell_nodes_;
  std::pmr::vector<std::pmr::vector<uint32_t>> node_cells_{&scratch_memory_};
  std::pmr::vector<CornerEnds> corner_ends_{&scratch_memory_};
  /// For each node, the last node that it got a leg to.
  std::pmr::vector<uint32_t> last_seen_nodes_{&scratch_memory_};
};

}  // namespace

PatchVisibility compute_patch_visibility(const Mesh& mesh, const RouteGraph& graph, const Patch& patch,
                                         DoorScreen doors) {
  return VisibilityBuilder(mesh, graph, patch, doors).build_visibility();
}

std::vector<NodePath> find_node_paths(const PatchLegs& legs, std::span<const Port> ports,
                                      std::span<const uint32_t> exit_costs) {
  std::vector<NodePath> paths(legs.offsets.size() - 1);
  std::vector<uint32_t> open_corners;
  open_corners.reserve(paths.size() - ports.size());
  const auto relax_legs = [&](uint32_t node, uint32_t node_cost, float cost_factor) {
    for (uint32_t index = legs.offsets[node]; index < legs.offsets[node + 1]; ++index) {
      const PatchLegs::Leg& leg = legs.items[index];
      const uint32_t cost =
          node_cost + static_cast<uint32_t>(static_cast<double>(leg.length_mm) * cost_factor + 0.999);
      NodePath& path = paths[leg.from_node];
      if (cost >= path.cost) continue;
      if (path.cost == kInfiniteCost && leg.from_node >= ports.size()) open_corners.push_back(leg.from_node);
      path = {cost, index, cost_factor};
    }
  };
  for (uint32_t port = 0; port < ports.size(); ++port) {
    if (exit_costs[port] != kInfiniteCost) relax_legs(port, exit_costs[port], ports[port].cost_factor);
  }
  while (!open_corners.empty()) {
    const auto best =
        std::ranges::min_element(open_corners, {}, [&](uint32_t node) { return paths[node].cost; });
    const uint32_t corner = *best;
    *best = open_corners.back();
    open_corners.pop_back();
    relax_legs(corner, paths[corner].cost, paths[corner].cost_factor);
  }
  return paths;
}

PatchCosts compute_patch_costs(const PatchLegs& legs, const RouteGraph& graph, const Patch& patch) {
  const std::span<const Port> ports = graph.get_ports(patch);
  const size_t anchor_count = patch.anchor_count;
  PatchCosts costs = {std::vector<uint32_t>(anchor_count * anchor_count),
                      std::vector<uint32_t>(ports.size() * anchor_count)};
  std::vector<uint32_t> exit_costs(ports.size(), kInfiniteCost);
  for (uint32_t to_port = 0; to_port < ports.size(); ++to_port) {
    if (ports[to_port].is_anchor == 0) continue;
    exit_costs[to_port] = 0;
    const std::vector<NodePath> paths = find_node_paths(legs, ports, exit_costs);
    exit_costs[to_port] = kInfiniteCost;
    const size_t to = ports[to_port].anchor - patch.first_anchor;
    for (size_t from = 0; from < ports.size(); ++from) {
      const uint32_t cost = paths[from].cost;
      if (cost != kInfiniteCost) costs.max_cost = std::max(costs.max_cost, cost);
      costs.port_costs[from * anchor_count + to] = cost;
      if (ports[from].is_anchor != 0)
        costs.anchor_costs[to * anchor_count + ports[from].anchor - patch.first_anchor] = cost;
    }
  }
  return costs;
}

}  // namespace throng
