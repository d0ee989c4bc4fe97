#include "model/doors/door_queries.h"

#include <algorithm>

#include "model/doors/door_subsystem.h"
#include "model/pedestrian/pedestrian.h"

namespace throng {
namespace {

/// The exit that removes `pedestrian` if it steps from `segment` into `cell`, at once or after it has visited
/// zones that all overlap that exit; otherwise kNoIndex.
uint32_t find_removing_exit(const StepCall& call, const DoorSegment& segment, uint32_t cell,
                            const Entity& pedestrian) {
  Entity entered = make_moved_pedestrian(pedestrian, cell, segment.get_midpoint());
  RouteState state = get_route_state(entered);
  const bool has_zone = state.has_zone != 0;
  state.has_zone = 0;
  set_route_state(entered, state);
  const uint32_t exit = call.table.router->find_reached_exit(call.tick, entered);
  if (!has_zone) return exit;
  const Population& population = call.rules.world->get_population();
  const auto vias = population.get_vias(population.cohorts[pedestrian.cohort]).subspan(pedestrian.stage);
  const auto& doors = call.rules.get_subsystem<DoorSubsystem>();
  const auto is_in_exit = [&](const Via& via) { return doors.is_zone_in_exit(via.zone, exit); };
  return std::ranges::all_of(vias, is_in_exit) ? exit : kNoIndex;
}

}  // namespace

bool is_in_scope(const StepCall& call, const DoorSegment& segment, const Entity& pedestrian) {
  if (segment.scope == DoorSegment::Scope::kEveryone) return true;
  const uint32_t exit = find_removing_exit(call, segment, segment.exit_cell, pedestrian);
  const bool is_leaving = exit != kNoIndex && (segment.exit == kNoIndex || segment.exit == exit);
  if (segment.scope == DoorSegment::Scope::kPassing) return !is_leaving;
  return is_leaving && (segment.source_cell == kNoIndex ||
                        find_removing_exit(call, segment, segment.source_cell, pedestrian) == kNoIndex);
}

Point2 find_crossing_point(const DoorSegment& segment, const Point2& position, double inset_mm) {
  const auto& [start, end] = segment.usable_line;
  const double length_mm = compute_distance(start, end);
  const double along_mm = static_cast<double>(compute_dot(start, end, position)) / length_mm;
  inset_mm = std::min(inset_mm, length_mm / 2);
  return interpolate_point(start, end, std::clamp(along_mm, inset_mm, length_mm - inset_mm) / length_mm);
}

bool is_nearest_counter(const TokenCounters& tables, const TokenCounter& counter, const Point2& position) {
  const auto get_rank = [&](const TokenCounter& rival) {
    return std::pair(compute_squared_distance(position, {rival.position.x, rival.position.y}), &rival);
  };
  return std::ranges::all_of(tables.get_neighbors(counter), [&](uint32_t neighbor) {
    return get_rank(counter) < get_rank(tables.counters[neighbor]);
  });
}

bool has_line_of_sight(const Terrain& terrain, const Entity& pedestrian, const Point2& target,
                       uint32_t target_cell) {
  bool is_free = target_cell == pedestrian.location || terrain.walk_mesh(pedestrian, target).cell != kNoIndex;
  terrain.visit_closed_doors(terrain.get_mesh().cells[pedestrian.location].surface,
                             get_plane_position(pedestrian), target,
                             [&](const DoorSegment&) { is_free = false; });
  return is_free;
}

}  // namespace throng
