#include "compiler/reachability.h"

#include <set>

#include "compiler/disjoint_sets.h"
#include "compiler/plane_geometry.h"

namespace throng {
namespace {

/// Whether `edge` of `cell` leads onto the `to` end or off the `from` end of an escalator.
bool opposes_escalator(const Mesh& mesh, uint32_t cell, const Edge& edge) {
  const Surface& source = mesh.surfaces[mesh.cells[cell].surface];
  const Surface& target = mesh.surfaces[mesh.cells[edge.neighbor_cell].surface];
  if (&source == &target) return false;
  const Point2 middle = interpolate_point(edge.start, edge.end, 0.5);
  return (source.kind == Surface::Kind::kEscalator && compute_connector_fraction(source, middle) < 0.5) ||
         (target.kind == Surface::Kind::kEscalator && compute_connector_fraction(target, middle) > 0.5);
}

}  // namespace

Reachability::Reachability(const Mesh& mesh, const Population& population, bool is_unrestricted)
    : components_(mesh.cells.size()) {
  DisjointSets sets(mesh.cells.size());
  std::vector<std::pair<uint32_t, uint32_t>> one_way_portals;
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const Edge& edge : mesh.get_edges(cell)) {
      if (edge.is_wall() || opposes_escalator(mesh, cell, edge)) continue;
      if (opposes_escalator(mesh, edge.neighbor_cell, mesh.edges[edge.twin_edge])) {
        one_way_portals.emplace_back(cell, edge.neighbor_cell);
      } else if (edge.neighbor_cell < cell) {
        sets.unite_sets(cell, edge.neighbor_cell);
      }
    }
  }
  uint32_t component_count = 0;
  std::vector<std::set<uint32_t>> exit_components(population.get_exits(0).size());
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    const uint32_t root = sets.find_root(cell);
    components_[cell] = root == cell ? component_count++ : components_[root];
    for (const uint32_t area : mesh.get_areas(cell)) {
      if (area < exit_components.size()) exit_components[area].insert(components_[cell]);
    }
  }
  std::vector<std::vector<uint32_t>> predecessors(component_count);
  for (const auto& [from, to] : one_way_portals) predecessors[components_[to]].push_back(components_[from]);

  for (uint32_t exit_set = 0; exit_set < population.get_exit_set_count(); ++exit_set) {
    std::vector<bool>& is_reached = reaches_exit_.emplace_back(component_count, is_unrestricted);
    std::vector<uint32_t> stack;
    for (const uint32_t exit : population.get_exits(exit_set)) {
      stack.insert(stack.end(), exit_components[exit].begin(), exit_components[exit].end());
    }
    while (!stack.empty()) {
      const uint32_t component = stack.back();
      stack.pop_back();
      if (is_reached[component]) continue;
      is_reached[component] = true;
      stack.insert(stack.end(), predecessors[component].begin(), predecessors[component].end());
    }
  }
}

}  // namespace throng
