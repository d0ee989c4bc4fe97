#include "routing/route_graph.h"

#include <string_view>

#include "world/mesh_walk.h"
#include "world/world.h"

namespace throng {
namespace {

template <typename Graph, typename Visitor>
void visit_sections(Graph& graph, Visitor&& visit) {
  visit("routing.cell_slots", graph.cell_slots);
  visit("routing.patches", graph.patches);
  visit("routing.patch_cells", graph.patch_cells);
  visit("routing.ports", graph.ports);
  visit("routing.anchors", graph.anchors);
  visit("routing.anchor_costs", graph.anchor_costs);
  visit("routing.port_costs", graph.port_costs);
  visit("routing.passages", graph.passages);
  visit("routing.passage_anchors", graph.passage_anchors);
  visit("routing.room_offsets", graph.room_offsets);
  visit("routing.area_patch_offsets", graph.area_patch_offsets);
  visit("routing.area_patches", graph.area_patches);
  visit("routing.zone_triangle_offsets", graph.zone_triangle_offsets);
  visit("routing.zone_triangles", graph.zone_triangles);
}

}  // namespace

Point2 interpolate_edge(const Edge& edge, int64_t fraction) {
  const auto interpolate = [&](int64_t start, int64_t end) {
    return static_cast<int32_t>((start * kPortFractionScale + (end - start) * fraction) / kPortFractionScale);
  };
  return {interpolate(edge.start.x, edge.end.x), interpolate(edge.start.y, edge.end.y)};
}

float measure_box_distance(const Box2& first, const Box2& second) {
  const auto measure_gap = [&](int32_t Point2::* axis) {
    return static_cast<float>(
        std::max({first.min.*axis - second.max.*axis, second.min.*axis - first.max.*axis, 0}));
  };
  return compute_length({measure_gap(&Point2::x), measure_gap(&Point2::y)});
}

EdgeClearances measure_edge_clearances(const Mesh& mesh, const Edge& edge, float limit_mm) {
  const uint32_t cell = mesh.edges[edge.twin_edge].neighbor_cell;
  EdgeClearances distances_mm{};
  for (int fraction = 0; fraction <= kPortFractionScale; ++fraction)
    distances_mm[fraction] = measure_wall_distance(mesh, cell, interpolate_edge(edge, fraction), limit_mm);
  return distances_mm;
}

size_t count_destinations(const World& world) {
  return world.get_population().exit_set_offsets.size() - 1 + world.get_header().zone_count;
}

void write_route_graph(const RouteGraph& graph, WorldFileWriter& writer) {
  visit_sections(graph, [&](std::string_view name, auto values) {
    writer.add_section_bytes(name, view_array_bytes(values));
  });
}

RouteGraph read_route_graph(const WorldFile& file) {
  RouteGraph graph;
  visit_sections(graph, [&]<typename T>(std::string_view name, std::span<const T>& values) {
    values = file.get_section<T>(name);
  });
  return graph;
}

}  // namespace throng
