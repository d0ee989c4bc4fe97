#include "compiler/population/reachability.h"

#include <map>
#include <set>
#include <utility>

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

/// What the routes of a cohort depend on.
struct RouteClass {
  uint32_t min_gap_mm = 0;
  uint32_t exit_set = 0;
  bool takes_lifts = false;
  /// In Carriers::services, or kNoIndex.
  uint32_t shuttle = kNoIndex;

  auto operator<=>(const RouteClass&) const = default;
};

RouteClass classify_cohort(const Population& population, const Carriers& carriers, const Cohort& cohort) {
  const std::span<const Via> vias = population.get_vias(cohort);
  const bool has_shuttle = !carriers.stops.empty() && !vias.empty() && vias.back().is_stop();
  return {compute_min_gap_mm(cohort.max_radius_mm), cohort.exit_set,
          cohort.is_step_free != 0 && carriers.lift_count > 0,
          has_shuttle ? carriers.stops[vias.back().stop].service : kNoIndex};
}

/// A ride from a component of a stop to that of the first alighting point.
struct Ride {
  uint32_t service = 0;
  RestrictedPortal portal;
};

std::vector<Ride> list_rides(const Carriers& carriers, std::span<const uint32_t> components,
                             std::span<const std::set<uint32_t>> zone_components) {
  std::vector<Ride> rides;
  for (const CarrierStop& stop : carriers.stops) {
    const std::span<const AlightingPoint> points = carriers.get_points(carriers.services[stop.service]);
    if (points.empty()) continue;
    for (const uint32_t component : zone_components[stop.zone])
      rides.push_back({stop.service, {component, components[points.front().cell], UINT32_MAX}});
  }
  return rides;
}

}  // namespace

Reachability::Reachability(const Mesh& mesh, const Population& population, const Carriers& carriers,
                           bool is_unrestricted, ThreadPool& pool) {
  std::map<RouteClass, uint32_t> classes;
  for (const Cohort& cohort : population.cohorts) {
    const RouteClass key = classify_cohort(population, carriers, cohort);
    min_gaps_mm_.push_back(key.min_gap_mm);
    cohort_classes_.push_back(classes.try_emplace(key, classes.size()).first->second);
  }
  if (classes.empty()) return;
  DisjointSets sets(mesh.cells.size());
  const std::vector<RestrictedPortal> passages = unite_cells(mesh, classes.rbegin()->first.min_gap_mm, sets);
  components_ = sets.number_sets();
  std::vector<std::vector<RestrictedPortal>> incoming(
      components_.empty() ? 0 : std::ranges::max(components_) + 1);
  outgoing_.resize(incoming.size());
  component_areas_.resize(incoming.size());
  for (const auto& [from, to, gap_mm] : passages) {
    outgoing_[components_[from]].push_back({components_[to], components_[from], gap_mm});
    incoming[components_[to]].push_back({components_[from], components_[to], gap_mm});
  }
  const size_t exit_count = population.get_exits(0).size();
  size_t area_count = exit_count;
  for (const CarrierStop& stop : carriers.stops)
    area_count = std::max(area_count, exit_count + stop.zone + 1);
  std::vector<std::set<uint32_t>> area_components(area_count);
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    for (const uint32_t area : mesh.get_areas(cell)) {
      component_areas_[components_[cell]].insert(area);
      if (area < area_count) area_components[area].insert(components_[cell]);
    }
  }
  const std::vector<Ride> rides =
      list_rides(carriers, components_, std::span(area_components).subspan(exit_count));
  for (const auto& [service, ride] : rides) outgoing_[ride.from].push_back({ride.to, ride.from, ride.gap_mm});
  reaches_exit_.assign(classes.size(), std::vector<bool>(incoming.size(), is_unrestricted));
  const std::vector<std::pair<RouteClass, uint32_t>> entries(classes.begin(), classes.end());
  pool.run_loop(entries.size(), [&](size_t index, size_t) {
    const RouteClass& routes = entries[index].first;
    std::vector<bool>& is_reached = reaches_exit_[entries[index].second];
    std::vector<uint32_t> targets;
    for (const uint32_t exit : population.get_exits(routes.exit_set)) {
      targets.insert(targets.end(), area_components[exit].begin(), area_components[exit].end());
    }
    while (!targets.empty()) {
      mark_predecessors(incoming, routes.min_gap_mm, std::exchange(targets, {}), is_reached);
      for (const auto& [service, ride] : rides) {
        const bool is_taken = service < carriers.lift_count ? routes.takes_lifts : service == routes.shuttle;
        if (is_taken && is_reached[ride.to] && !is_reached[ride.from]) targets.push_back(ride.from);
      }
    }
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
