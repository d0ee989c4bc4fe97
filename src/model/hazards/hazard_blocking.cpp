#include "model/hazards/hazard_blocking.h"

#include <algorithm>

#include "spatial/plane_geometry.h"

// An arrival follows its hazard's start, so its comparison with the current tick reveals no later start.

namespace throng {
namespace {

std::vector<Tick> list_arrival_ticks(const Hazards& hazards, const HazardClosables& closables,
                                     const RunDefinition& definition) {
  std::vector<Tick> ticks(closables.closable_count, kNoTick);
  for (size_t hazard = 0; hazard < hazards.records.size(); ++hazard) {
    const Tick start_tick = definition.find_start_tick(hazards.records[hazard].grid.startable, kNoTick);
    for (size_t index = 0; index < ticks.size(); ++index) {
      const Tick delay = closables.delays[index * hazards.records.size() + hazard];
      ticks[index] = std::min(ticks[index], compute_arrival_tick(start_tick, delay));
    }
  }
  return ticks;
}

/// The `closures` of roads that only the networks of contraflow have must not shift the others, so they wait
/// for the first change of network.
void defer_contraflow_closures(const RoadNetwork& network, const HazardClosables& road_closables,
                               const RunDefinition& definition, std::vector<Event>& closures) {
  if (network.networks.empty()) return;
  const ClosureState own_closables = network.collect_own_closables();
  const Tick first_tick = definition.contraflows.empty() ? kNoTick : definition.contraflows[0].tick + 1;
  for (Event& closure : std::span(closures).first(road_closables.closable_count)) {
    if (!own_closables.is_closed(closure.closable)) closure.tick = std::max(closure.tick, first_tick);
  }
}

}  // namespace

RunDefinition add_hazard_closures(const World& world, RunDefinition definition) {
  const Hazards hazards(world.get_file());
  std::vector<Event> closures;
  for (const HazardClosables& closables : {hazards.road_closables, hazards.patch_closables}) {
    for (uint32_t closable = closables.first_closable;
         const Tick tick : list_arrival_ticks(hazards, closables, definition))
      closures.push_back({tick, closable++});
  }
  defer_contraflow_closures(view_road_network(world.get_file()), hazards.road_closables, definition,
                            closures);
  std::erase_if(closures, [](const Event& closure) { return closure.tick > kNoTick - kHazardRerouteTicks; });
  std::ranges::stable_sort(closures, {}, &Event::tick);
  for (size_t index = 1; index < closures.size(); ++index) {
    const Tick previous_tick = closures[index - 1].tick;
    Tick& tick = closures[index].tick;
    tick = tick <= previous_tick ? previous_tick : std::max(tick, previous_tick + kHazardRerouteTicks);
  }
  std::vector<Event> events;
  std::ranges::merge(definition.events, closures, std::back_inserter(events), {}, &Event::tick, &Event::tick);
  definition.events = std::move(events);
  return definition;
}

HazardBlocking::HazardBlocking(const World& world, const RunDefinition& definition)
    : mesh_(world.get_mesh()),
      hazards_(world.get_file()),
      road_arrival_ticks_(list_arrival_ticks(hazards_, hazards_.road_closables, definition)) {
  for (const Hazard& hazard : hazards_.records) {
    if (hazard.grid.is_blocking == 0) continue;
    blocking_hazards_.push_back({&hazard, definition.find_start_tick(hazard.grid.startable, kNoTick)});
    first_tick_ = std::min(first_tick_, blocking_hazards_.back().start_tick);
  }
}

bool HazardBlocking::is_near_reached_cell(const Point2& point, Tick tick) const {
  for (const auto& [hazard, start_tick] : blocking_hazards_) {
    const HazardGrid& grid = hazard->grid;
    const Box2 box = Box2{point, point}.get_grown(kMaxNearDistanceMm);
    if (!box.intersects({grid.origin, grid.get_corner({grid.column_count, grid.row_count})})) continue;
    const GridPosition low =
        grid.find_cell({std::max(box.min.x, grid.origin.x), std::max(box.min.y, grid.origin.y)});
    const GridPosition high = grid.find_cell(box.max);
    for (uint32_t row = low.row; row <= high.row; ++row) {
      for (uint32_t column = low.column; column <= high.column; ++column) {
        if (compute_arrival_tick(start_tick, hazards_.get_delay(*hazard, {column, row})) <= tick) return true;
      }
    }
  }
  return false;
}

bool HazardBlocking::is_point_reached(uint32_t cell, const Point2& point, Tick tick) const {
  const Surface& surface = mesh_.surfaces[mesh_.cells[cell].surface];
  return std::ranges::any_of(blocking_hazards_, [&](const BlockingHazard& hazard) {
    return compute_arrival_tick(hazard.start_tick, hazards_.find_delay(*hazard.record, point)) <= tick &&
           hazards_.find_surface_level_index(*hazard.record, surface, point) != kNoIndex;
  });
}

bool HazardBlocking::is_road_point_reached(const Point3& point, Tick tick) const {
  return std::ranges::any_of(blocking_hazards_, [&](const BlockingHazard& hazard) {
    const Tick delay = hazards_.find_delay(*hazard.record, {point.x, point.y});
    return compute_arrival_tick(hazard.start_tick, delay) <= tick &&
           hazards_.find_road_level_index(*hazard.record, point.z) != kNoIndex;
  });
}

bool HazardBlocking::is_step_blocked(uint32_t cell, const Point2& from, const Point2& to, Tick tick) const {
  constexpr double kEndFraction = 0.002;
  constexpr double kLandingDepthMm = 50;
  if (!is_point_reached(cell, to, tick) || is_point_reached(cell, from, tick)) return false;
  const Surface& surface = mesh_.surfaces[mesh_.cells[cell].surface];
  if (surface.kind == Surface::Kind::kLevel) return true;
  const double fraction = compute_connector_fraction(surface, to);
  if (fraction < kEndFraction || fraction > 1 - kEndFraction) return true;
  const bool is_forward = fraction > compute_connector_fraction(surface, from);
  return std::ranges::all_of(std::array{0.0, 0.25, 0.5, 0.75, 1.0}, [&](double share) {
    const Point2 start = interpolate_point(surface.from_edge[0], surface.from_edge[1], share);
    const Point2 end = interpolate_point(surface.to_edge[0], surface.to_edge[1], share);
    const double excess = kLandingDepthMm / std::max(compute_distance(start, end), 1.0);
    return is_point_reached(cell, interpolate_point(start, end, is_forward ? 1 + excess : -excess), tick);
  });
}

int32_t HazardBlocking::find_stop_offset_mm(const RoadNetwork& network, uint32_t lane, int32_t front_mm,
                                            uint32_t turn, Tick tick) const {
  const auto is_reached = [&](uint32_t closable) { return is_road_closable_reached(closable, tick); };
  for (const StopLine& line : network.get_stop_lines(network.get_street(lane))) {
    if (line.offset_mm >= front_mm && is_reached(line.closable)) return line.offset_mm;
  }
  if (turn == kNoIndex) return INT32_MAX;
  const RoadSlice& closables = network.movements[network.turns[turn].movement].closables.direct;
  return std::ranges::any_of(closables.select_from(network.closables), is_reached)
             ? network.lanes[lane].length_mm
             : INT32_MAX;
}

}  // namespace throng
