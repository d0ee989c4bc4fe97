#include "routing/route_graph.h"

#include <string_view>

namespace throng {
namespace {

constexpr std::string_view kMinCostFactorSection = "routing.min_cost_factor";

template <typename Graph, typename Visitor>
void visit_sections(Graph& graph, Visitor&& visit) {
  visit("routing.cell_slots", graph.cell_slots);
  visit("routing.patches", graph.patches);
  visit("routing.patch_cells", graph.patch_cells);
  visit("routing.ports", graph.ports);
  visit("routing.costs", graph.costs);
  visit("routing.bottlenecks", graph.bottlenecks);
  visit("routing.area_patch_offsets", graph.area_patch_offsets);
  visit("routing.area_patches", graph.area_patches);
  visit("routing.zone_triangle_offsets", graph.zone_triangle_offsets);
  visit("routing.zone_triangles", graph.zone_triangles);
}

}  // namespace

void write_route_graph(const RouteGraph& graph, WorldFileWriter& writer) {
  visit_sections(graph, [&](std::string_view name, auto values) {
    writer.add_section_bytes(name, view_array_bytes(values));
  });
  writer.add_section_bytes(kMinCostFactorSection, view_array_bytes(std::span(&graph.min_cost_factor, 1)));
}

RouteGraph read_route_graph(const WorldFile& file) {
  RouteGraph graph;
  visit_sections(graph, [&]<typename T>(std::string_view name, std::span<const T>& values) {
    values = file.get_section<T>(name);
  });
  graph.min_cost_factor = ByteReader(file.get_section_bytes(kMinCostFactorSection)).read_value<float>();
  return graph;
}

}  // namespace throng
