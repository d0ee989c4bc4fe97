#include "routing/patch_layout.h"

#include <memory_resource>
#include <numeric>
#include <unordered_map>

#include "base/error.h"

namespace throng {
namespace {

/// Numbers the vertices of a patch, and appends each to a layout on first use.
class VertexTable {
 public:
  VertexTable(const Mesh& mesh, size_t edge_count, PatchLayout& layout)
      : mesh_(mesh),
        layout_(layout),
        memory_(kScratchBytesPerEdge * edge_count),
        edge_vertices_(edge_count, &memory_) {
    layout.vertices.reserve(edge_count);
  }

  uint16_t ensure_start_vertex(CellEdge side) {
    if (const auto found = edge_vertices_.find(side.edge); found != edge_vertices_.end())
      return found->second;
    const CellEdge wall = find_outgoing_wall(mesh_, side);
    THRONG_CHECK(layout_.vertices.size() <= UINT16_MAX);
    const auto [found, is_new] =
        edge_vertices_.try_emplace(wall.edge == kNoIndex ? side.edge : wall.edge, layout_.vertices.size());
    const uint16_t vertex = found->second;
    if (is_new) layout_.vertices.push_back(describe_vertex(mesh_, side, layout_.origin));
    edge_vertices_.emplace(side.edge, vertex);
    return vertex;
  }

 private:
  /// A hash table node and a bucket, with a margin.
  static constexpr size_t kScratchBytesPerEdge = 32;

  const Mesh& mesh_;
  PatchLayout& layout_;
  /// Threads share malloc's arenas, so a call per edge would contend for their locks.
  std::pmr::monotonic_buffer_resource memory_;
  /// Maps an edge to the vertex at its start; the edges of one vertex find it through their wall.
  std::pmr::unordered_map<uint32_t, uint16_t> edge_vertices_;
};

void add_nodes(const Mesh& mesh, const RouteGraph& graph, const PatchVisibility& visibility,
               PatchLayout& layout) {
  layout.nodes.reserve(visibility.nodes.size());
  for (const PatchVisibility::Node& source : visibility.nodes) {
    PatchLayout::Node node = {.position = compute_offset({}, source.position) * (1.0F / kPortFractionScale),
                              .scaled_position = source.position};
    if (layout.nodes.size() < layout.port_count) {
      const Port& port = graph.ports[layout.first_port + layout.nodes.size()];
      const Edge& edge = mesh.edges[port.edge];
      node.normal = rotate_left(normalize_vector(compute_offset(edge.end, edge.start)));
      node.twin_patch = graph.ports[port.twin].patch;
      node.twin_node = port.twin - graph.patches[node.twin_patch].first_port;
      node.usable_fractions = port.usable_fractions;
    }
    layout.nodes.push_back(node);
  }
}

void add_corners(const Mesh& mesh, std::span<const uint32_t> cells, VertexTable& table, PatchLayout& layout) {
  layout.corners.reserve(layout.vertices.capacity());
  layout.corner_offsets.reserve(cells.size() + 1);
  for (const uint32_t cell : cells) {
    layout.corner_offsets.push_back(layout.corners.size());
    for (uint32_t index = 0; index < mesh.cells[cell].edge_count; ++index) {
      const uint16_t vertex = table.ensure_start_vertex({cell, mesh.cells[cell].first_edge + index});
      if (layout.vertices[vertex].kind == SteeringVertex::Kind::kSharp)
        layout.corners.push_back(layout.vertices[vertex]);
    }
  }
  layout.corner_offsets.push_back(layout.corners.size());
  layout.corners.shrink_to_fit();
}

/// Appends the vertex for `node`, a corner of a closed door, and returns its index.
uint16_t add_door_vertex(const Mesh& mesh, const PatchVisibility::Node& node, PatchLayout& layout) {
  constexpr float kMaxClearanceMm = 2000;
  const Point2 position = unscale_patch_point(layout.origin, node.position);
  layout.vertices.push_back(
      {.position = compute_offset(layout.origin, position),
       .clearance_mm = measure_wall_distance(mesh, node.side.cell, position, kMaxClearanceMm),
       .kind = SteeringVertex::Kind::kBlunt});
  return static_cast<uint16_t>(layout.vertices.size() - 1);
}

/// PatchLayout::Node::outer_ends for `gate`, whose own ends are `ends`.
PatchLayout::VertexPair ensure_outer_ends(const Mesh& mesh, CellEdge gate, PatchLayout::VertexPair ends,
                                          VertexTable& table) {
  const CellEdge twin = get_twin_edge(mesh, gate);
  if (mesh.cells[gate.cell].surface == mesh.cells[twin.cell].surface) return ends;
  return {table.ensure_start_vertex(find_connector_corner(mesh, twin)),
          table.ensure_start_vertex(find_connector_corner(mesh, gate))};
}

void add_windows(const Mesh& mesh, const PatchVisibility& visibility, VertexTable& table,
                 PatchLayout& layout) {
  layout.windows.reserve(visibility.windows.size());
  for (const PatchVisibility::Window& source : visibility.windows) {
    const bool is_root = source.parent == kNoIndex;
    const CellEdge side = is_root ? visibility.nodes[source.node].side : source.side;
    const bool is_corner = is_root && source.node >= layout.port_count;
    PatchLayout::VertexPair portal;
    if (side.edge == kNoIndex) {
      portal.left = portal.right = add_door_vertex(mesh, visibility.nodes[source.node], layout);
    } else {
      portal = {table.ensure_start_vertex(is_corner ? side : get_next_edge(mesh, side)),
                table.ensure_start_vertex(side)};
    }
    if (is_root && !is_corner)
      layout.nodes[source.node].outer_ends = ensure_outer_ends(mesh, side, portal, table);
    // A ray passes through an end of the portal, or is the parent's. Seen from the node, the sides are
    // swapped.
    PatchLayout::VertexPair rays = portal;
    if (!is_root && layout.get_scaled_vertex(portal.left) != source.right)
      rays.left = layout.windows[source.parent].rays.left;
    if (!is_root && layout.get_scaled_vertex(portal.right) != source.left)
      rays.right = layout.windows[source.parent].rays.right;
    layout.windows.push_back({source.parent, source.node, portal, rays});
  }
}

void index_cell_windows(const RouteGraph& graph, const PatchVisibility& visibility, size_t cell_count,
                        PatchLayout& layout) {
  std::vector<uint32_t>& offsets = layout.window_offsets;
  const auto get_offset = [&](size_t window) -> uint32_t& {
    return offsets[graph.cell_slots[visibility.windows[window].side.cell].index];
  };
  offsets.assign(cell_count + 1, 0);
  for (size_t window = 0; window < visibility.windows.size(); ++window) ++get_offset(window);
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  layout.cell_windows.resize(visibility.windows.size());
  for (size_t window = visibility.windows.size(); window-- > 0;)
    layout.cell_windows[--get_offset(window)] = window;
}

}  // namespace

PatchLayout::PatchLayout(const Mesh& mesh, const RouteGraph& graph, uint32_t patch, DoorScreen doors)
    : origin(graph.patches[patch].bounds.min),
      first_port(graph.patches[patch].first_port),
      port_count(graph.patches[patch].port_count),
      closed_doors(doors.begin(), doors.end()) {
  const PatchVisibility visibility = compute_patch_visibility(mesh, graph, graph.patches[patch], doors);
  const std::span<const uint32_t> cells = graph.get_cells(graph.patches[patch]);
  size_t edge_count = 0;
  for (const uint32_t cell : cells) edge_count += mesh.cells[cell].edge_count;
  VertexTable table(mesh, edge_count, *this);
  add_nodes(mesh, graph, visibility, *this);
  add_corners(mesh, cells, table, *this);
  add_windows(mesh, visibility, table, *this);
  index_cell_windows(graph, visibility, cells.size(), *this);
  vertices.shrink_to_fit();
  // A copy has no spare capacity.
  legs = visibility.legs;
}

}  // namespace throng
