#include "compiler/population/reachability.h"

#include <map>
#include <set>

#include "compiler/disjoint_sets.h"
#include "routing/route_graph.h"
#include "spatial/plane_geometry.h"
#include "world/gait.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// The gap that a body must fit to follow a route across the portal `side`; at most `max_gap_mm`.
uint32_t measure_route_gap(const Mesh& mesh, CellEdge side, uint32_t max_gap_mm) {
  const Edge& edge = mesh.edges[side.edge];
  const uint32_t gap_mm = std::min(measure_portal_gap(mesh, side, max_gap_mm), max_gap_mm);
  if (!enters_area(mesh, edge)) return gap_mm;
  const float clearance_mm =
      std::ranges::max(measure_edge_clearances(mesh, edge, static_cast<float>(max_gap_mm) / 2));
  return std::min(gap_mm, compute_arrival_gap_mm(clearance_mm));
}

/// Unites the cells on both sides of each portal that is not a RestrictedPortal, and returns the passages.
std::vector<RestrictedPortal> unite_cells(const Mesh& mesh, uint32_t max_gap_mm, DisjointSets& sets) {
  std::vector<RestrictedPortal> passages;
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    const Surface& surface = mesh.surfaces[mesh.cells[cell].surface];
    for (uint32_t index = 0; index < mesh.cells[cell].edge_count; ++index) {
      const CellEdge side{cell, mesh.cells[cell].first_edge + index};
      const Edge& edge = mesh.edges[side.edge];
      if (edge.is_wall()) continue;
      const Surface& other = mesh.surfaces[mesh.cells[edge.neighbor_cell].surface];
      if (opposes_escalator(surface, other, edge)) continue;
      const uint32_t gap_mm = measure_route_gap(mesh, side, max_gap_mm);
      if (gap_mm < max_gap_mm || opposes_escalator(other, surface, edge) ||
          measure_route_gap(mesh, get_twin_edge(mesh, side), max_gap_mm) < max_gap_mm) {
        passages.push_back({cell, edge.neighbor_cell, gap_mm});
      } else if (edge.neighbor_cell < cell) {
        sets.unite_sets(cell, edge.neighbor_cell);
      }
    }
  }
  return passages;
}

/// Marks the components from which `incoming` passages of at least `min_gap_mm` lead to those in `stack`.
void mark_predecessors(std::span<const std::vector<RestrictedPortal>> incoming, uint32_t min_gap_mm,
                       std::vector<uint32_t> stack, std::vector<bool>& is_reached) {
  while (!stack.empty()) {
    const uint32_t component = stack.back();
    stack.pop_back();
    if (is_reached[component]) continue;
    is_reached[component] = true;
    for (const RestrictedPortal& passage : incoming[component]) {
      if (passage.gap_mm >= min_gap_mm) stack.push_back(passage.from);
    }
  }
}

}  // namespace

Reachability::Reachability(const Mesh& mesh, const Population& population, bool is_unrestricted,
                           ThreadPool& pool) {
  // By the minimum gap and the exit set.
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> classes;
  for (const Cohort& cohort : population.cohorts) {
    const std::pair key(compute_min_gap_mm(cohort.max_radius_mm), cohort.exit_set);
    min_gaps_mm_.push_back(key.first);
    cohort_classes_.push_back(classes.try_emplace(key, classes.size()).first->second);
  }
  if (classes.empty()) return;
  DisjointSets sets(mesh.cells.size());
  const std::vector<RestrictedPortal> passages = unite_cells(mesh, classes.rbegin()->first.first, sets);
  components_ = sets.number_sets();
  std::vector<std::vector<RestrictedPortal>> incoming(
      components_.empty() ? 0 : std::ranges::max(components_) + 1);
  outgoing_.resize(incoming.size());
  component_areas_.resize(incoming.size());
  for (const auto& [from, to, gap_mm] : passages) {
    outgoing_[components_[from]].push_back({components_[to], components_[from], gap_mm});
    incoming[components_[to]].push_back({components_[from], components_[to], gap_mm});
  }
  std::vector<std::set<uint32_t>> exit_components(population.get_exits(0).size());
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const uint32_t area : mesh.get_areas(cell)) {
      component_areas_[components_[cell]].insert(area);
      if (area < exit_components.size()) exit_components[area].insert(components_[cell]);
    }
  }
  reaches_exit_.assign(classes.size(), std::vector<bool>(incoming.size(), is_unrestricted));
  const std::vector<std::pair<std::pair<uint32_t, uint32_t>, uint32_t>> entries(classes.begin(),
                                                                                classes.end());
  pool.run_loop(entries.size(), [&](size_t index, size_t) {
    const auto [min_gap_mm, exit_set] = entries[index].first;
    std::vector<uint32_t> targets;
    for (const uint32_t exit : population.get_exits(exit_set)) {
      targets.insert(targets.end(), exit_components[exit].begin(), exit_components[exit].end());
    }
    mark_predecessors(incoming, min_gap_mm, std::move(targets), reaches_exit_[entries[index].second]);
  });
}

std::vector<bool> Reachability::find_areas(const Origin& origin, size_t area_count) const {
  std::vector<bool> is_reached(outgoing_.size());
  mark_predecessors(outgoing_, origin.second, {origin.first}, is_reached);
  std::vector<bool> areas(area_count);
  for (size_t component = 0; component < is_reached.size(); ++component) {
    if (!is_reached[component]) continue;
    for (const uint32_t area : component_areas_[component]) areas[area] = true;
  }
  return areas;
}

}  // namespace throng
