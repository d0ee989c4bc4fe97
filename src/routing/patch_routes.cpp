#include "routing/patch_routes.h"

#include <algorithm>
#include <limits>
#include <memory_resource>
#include <unordered_map>

#include "base/error.h"

namespace throng {
namespace {

/// A hash table node and a bucket, with a margin.
constexpr size_t kScratchBytesPerEdge = 32;

/// Whether some point of the cell of `window` would bend around the corner that it sees, to take `leg`.
bool is_behind_corner(const Mesh& mesh, const Patch& patch, const PatchVisibility& visibility,
                      const PatchVisibility::Window& window, const PatchVisibility::Leg& leg) {
  const Point2 corner = visibility.nodes[window.node].position;
  const Point2 next = visibility.nodes[visibility.windows[leg.window].node].position;
  const auto is_on_obstacle_side = [&](const Point2& point) {
    return leg.obstacle_side * compute_orientation(corner, next, point) > 0;
  };
  if (window.parent != kNoIndex && !is_on_obstacle_side(window.left) && !is_on_obstacle_side(window.right)) {
    return false;
  }
  return std::ranges::any_of(mesh.get_edges(window.side.cell), [&](const Edge& edge) {
    return is_on_obstacle_side(scale_patch_point(patch, edge.start));
  });
}

}  // namespace

PatchLayout::PatchLayout(const Mesh& mesh, const RouteGraph& graph, uint32_t patch)
    : origin(graph.patches[patch].bounds.min),
      first_port(graph.patches[patch].first_port),
      visibility(compute_patch_visibility(mesh, graph, graph.patches[patch])) {
  gates.reserve(graph.patches[patch].port_count);
  for (const Port& port : graph.get_ports(graph.patches[patch])) {
    const Edge& edge = mesh.edges[port.edge];
    const uint32_t twin_patch = graph.ports[port.twin].patch;
    gates.push_back({rotate_left(normalize_vector(compute_offset(edge.end, edge.start))), twin_patch,
                     port.twin - graph.patches[twin_patch].first_port, port.usable_fractions});
  }
  size_t edge_count = 0;
  for (const uint32_t cell : graph.get_cells(graph.patches[patch])) edge_count += mesh.cells[cell].edge_count;
  vertices.reserve(edge_count);
  corners.reserve(edge_count);
  corner_offsets.reserve(graph.patches[patch].cell_count + 1);
  std::pmr::monotonic_buffer_resource scratch_memory(kScratchBytesPerEdge * edge_count);
  // Maps an edge to the vertex at its start; the edges of one vertex find it through their wall.
  std::pmr::unordered_map<uint32_t, uint32_t> edge_vertices(edge_count, &scratch_memory);
  const auto get_start_vertex = [&](CellEdge side) {
    if (const auto found = edge_vertices.find(side.edge); found != edge_vertices.end()) return found->second;
    const CellEdge wall = find_outgoing_wall(mesh, side);
    const auto [found, is_new] =
        edge_vertices.try_emplace(wall.edge == kNoIndex ? side.edge : wall.edge, vertices.size());
    const uint32_t vertex = found->second;
    if (is_new) vertices.push_back(describe_vertex(mesh, side, origin));
    edge_vertices.emplace(side.edge, vertex);
    return vertex;
  };
  for (const uint32_t cell : graph.get_cells(graph.patches[patch])) {
    corner_offsets.push_back(corners.size());
    for (uint32_t index = 0; index < mesh.cells[cell].edge_count; ++index) {
      const uint32_t vertex = get_start_vertex({cell, mesh.cells[cell].first_edge + index});
      if (vertices[vertex].kind == SteeringVertex::Kind::kSharp) corners.push_back(vertices[vertex]);
    }
  }
  corner_offsets.push_back(corners.size());
  corners.shrink_to_fit();
  windows.reserve(visibility.windows.size());
  for (const PatchVisibility::Window& source : visibility.windows) {
    const PatchVisibility::Node& node = visibility.nodes[source.node];
    Window window = {.node_position = compute_offset({}, node.position) * (1.0F / kPortFractionScale),
                     .node = source.node,
                     .parent = source.parent};
    const bool is_root = source.parent == kNoIndex;
    const CellEdge side = is_root ? node.side : source.side;
    const bool is_corner = is_root && source.node >= visibility.port_count;
    window.portal = {get_start_vertex(is_corner ? side : get_next_edge(mesh, side)), get_start_vertex(side)};
    if (!is_root) {
      window.right_normal = rotate_left(normalize_vector(compute_offset(node.position, source.right)));
      window.left_normal = rotate_left(normalize_vector(compute_offset(source.left, node.position)));
    }
    windows.push_back(window);
  }
  vertices.shrink_to_fit();
}

PatchRoutes::PatchRoutes(const Mesh& mesh, const RouteGraph& graph, uint32_t patch,
                         std::shared_ptr<const PatchLayout> layout, std::span<const uint32_t> exit_costs,
                         ClosureDependencies dependencies)
    : layout_(std::move(layout)),
      dependencies_(std::move(dependencies)),
      cells_(graph.patches[patch].cell_count) {
  if (!exit_costs.empty()) base_cost_ = std::ranges::min(exit_costs);
  if (!has_route()) return;
  const PatchVisibility& visibility = layout_->visibility;
  const std::span<const Port> ports = graph.get_ports(graph.patches[patch]);
  const std::vector<NodePath> paths = find_node_paths(visibility, ports, exit_costs);
  nodes_.resize(paths.size());
  for (size_t index = 0; index < paths.size(); ++index) {
    const NodePath& path = paths[index];
    const bool is_port = index < ports.size();
    Node& node = nodes_[index];
    node.cost = static_cast<float>((is_port ? exit_costs[index] : path.cost) - base_cost_);
    node.cost_factor = is_port ? ports[index].cost_factor : path.cost_factor;
    node.is_arrival = is_port && exit_costs[index] == kGateCost;
    node.is_shortest_exit = is_port && exit_costs[index] < path.cost;
    if (path.leg == kNoIndex) continue;
    node.next_window = visibility.legs[path.leg].window;
    node.obstacle_side = static_cast<int16_t>(visibility.legs[path.leg].obstacle_side);
  }
  select_candidates(mesh, graph, graph.patches[patch], paths);
}

void PatchRoutes::select_candidates(const Mesh& mesh, const RouteGraph& graph, const Patch& patch,
                                    std::span<const NodePath> paths) {
  const PatchVisibility& visibility = layout_->visibility;
  const auto is_useful = [&](const PatchVisibility::Window& window) {
    const NodePath& path = paths[window.node];
    if (window.node < patch.port_count) return nodes_[window.node].is_shortest_exit;
    return path.leg != kNoIndex &&
           is_behind_corner(mesh, patch, visibility, window, visibility.legs[path.leg]);
  };
  std::vector<std::pair<uint32_t, uint32_t>> cell_windows;
  cell_windows.reserve(visibility.windows.size());
  for (uint32_t index = 0; index < visibility.windows.size(); ++index) {
    const PatchVisibility::Window& window = visibility.windows[index];
    if (is_useful(window)) cell_windows.emplace_back(graph.cell_slots[window.side.cell].index, index);
  }
  std::ranges::sort(cell_windows);
  candidates_.reserve(cell_windows.size());
  candidate_offsets_.assign(patch.cell_count + 1, 0);
  for (const auto& [cell_index, window] : cell_windows) {
    candidates_.push_back(window);
    candidate_offsets_[cell_index + 1] = candidates_.size();
  }
  // The patch is connected, so each of its cells has a route.
  THRONG_CHECK(std::ranges::count(candidate_offsets_, 0) == 1);
}

const CellRoutes& PatchRoutes::get_cell_routes(uint32_t cell_index) const {
  CellRoutes& cell = cells_[cell_index].routes;
  std::call_once(cells_[cell_index].once, [&] {
    cell.routes = this;
    if (!has_route()) return;
    cell.selector.load_candidates(*this, cell_index);
    cell.corners = std::span(layout_->corners)
                       .first(layout_->corner_offsets[cell_index + 1])
                       .subspan(layout_->corner_offsets[cell_index]);
  });
  return cell;
}

void StartSelector::load_candidates(const PatchRoutes& routes, uint32_t cell_index) {
  const std::span<const uint32_t> candidates = routes.get_candidates(cell_index);
  groups_.resize((candidates.size() + kLaneCount - 1) / kLaneCount);
  for (size_t index = 0; index < groups_.size() * kLaneCount; ++index) {
    const uint32_t candidate = candidates[std::min(index, candidates.size() - 1)];
    const PatchLayout::Window& window = routes.get_layout().windows[candidate];
    Group& group = groups_[index / kLaneCount];
    const size_t lane = index % kLaneCount;
    group.x[lane] = window.node_position.x;
    group.y[lane] = window.node_position.y;
    group.right_x[lane] = window.right_normal.x;
    group.right_y[lane] = window.right_normal.y;
    group.left_x[lane] = window.left_normal.x;
    group.left_y[lane] = window.left_normal.y;
    group.cost[lane] = routes.get_node(window.node).cost;
    group.cost_factor[lane] = routes.get_node(window.node).cost_factor;
    group.window[lane] = candidate;
  }
}

StartSelector::Start StartSelector::find_start(FloatVector position) const {
  // Being outside a window is penalised instead of forbidden, so that rounding leaves no point without one.
  constexpr float kPenaltyPerMillimetre = 1e5F;
  constexpr float kToleranceMm = 1;
  const auto select_less = [](Floats a, Floats b) { return a < b ? a : b; };
  Floats best_costs = Floats{} + std::numeric_limits<float>::max();
  Indices best_windows = {};
  for (const Group& group : groups_) {
    const Floats x = position.x - group.x;
    const Floats y = position.y - group.y;
    const Floats margin =
        select_less(x * group.right_x + y * group.right_y, x * group.left_x + y * group.left_y);
    const Floats squares = x * x + y * y;
    Floats distances = {};
    for (size_t lane = 0; lane < kLaneCount; ++lane) distances[lane] = std::sqrt(squares[lane]);
    const Floats costs = group.cost + group.cost_factor * distances -
                         kPenaltyPerMillimetre * select_less(margin + kToleranceMm, Floats{});
    best_windows = costs < best_costs ? group.window : best_windows;
    best_costs = select_less(costs, best_costs);
  }
  size_t best = 0;
  for (size_t lane = 1; lane < kLaneCount; ++lane) best = best_costs[lane] < best_costs[best] ? lane : best;
  return {best_windows[best], best_costs[best]};
}

}  // namespace throng
