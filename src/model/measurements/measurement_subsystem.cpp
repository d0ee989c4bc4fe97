#include "model/measurements/measurement_subsystem.h"

#include "model/core/step_call.h"
#include "spatial/plane_geometry.h"
#include "world/road_geometry.h"

// Every position counts as moved by (e, e * e) for an infinitesimal e, as in AreaIndex, so none is on an
// edge. The crossings of a closed line then balance the occupancy of its area exactly.

namespace throng {
namespace {

/// The sign that the perturbation adds to compute_orientation(from, to, position).
bool is_perturbed_to_left(const Point2& from, const Point2& to) {
  return from.y != to.y ? from.y > to.y : to.x > from.x;
}

bool is_left_of_edge(const MeasurementEdge& edge, const Point2& position) {
  const int64_t orientation = compute_orientation(edge.start, edge.end, position);
  return orientation != 0 ? orientation > 0 : is_perturbed_to_left(edge.start, edge.end);
}

bool is_edge_crossed(const MeasurementEdge& edge, const Point2& from, const Point2& to) {
  const auto is_left_of_step = [&](const Point2& vertex) {
    const int64_t orientation = compute_orientation(from, to, vertex);
    return orientation != 0 ? orientation > 0 : !is_perturbed_to_left(from, to);
  };
  return is_left_of_edge(edge, from) != is_left_of_edge(edge, to) &&
         is_left_of_step(edge.start) != is_left_of_step(edge.end);
}

/// The end of the last step of `agent`, whose state after it is `next`. The step is prolonged so that it
/// crosses a line on the border of the exit, which the front of a vehicle stops just short of.
Point2 extend_last_step(const Entity& agent, const Entity& next) {
  const Point2 from = {agent.position.x, agent.position.y};
  if (agent.get_kind() == EntityKind::kPedestrian)
    return interpolate_point(from, {next.position.x, next.position.y}, 2);
  const Point2 to = {from.x + agent.vx, from.y + agent.vy};
  constexpr double kExtensionMm = kVehicleHalfLengthMm + 1000;
  return from == to ? from : interpolate_point(from, to, 1 + kExtensionMm / compute_distance(from, to));
}

/// A bus counts as a vehicle, and a passenger as an occupant.
bool is_measured(const Entity& entity) {
  return entity.is_agent() || entity.is_bus();
}

/// In millimetres per second, as `read` shows it.
uint64_t measure_speed(const Entity& agent) {
  return std::lround(compute_distance({}, {agent.vx, agent.vy}) * kTicksPerSecond);
}

}  // namespace

MeasurementSubsystem::MeasurementSubsystem(const RunRules& rules) : measurements_(rules.world->get_file()) {
  Reach reach;
  for (const auto& subsystem : rules.subsystems) {
    if (subsystem) reach.add_reach(subsystem->get_reach());
  }
  const int32_t max_step_mm =
      2 * reach.max_displacement_mm + reach.max_wide_displacement_mm + 2 * kVehicleHalfLengthMm;
  std::vector<BoxGrid::Item> areas;
  std::vector<BoxGrid::Item> line_edges;
  for (uint32_t index = 0; index < measurements_.objects.size(); ++index) {
    const Measurement& measurement = measurements_.objects[index];
    std::vector<AreaIndex::Edge> area_edges;
    for (const uint32_t edge :
         std::views::iota(measurement.first_edge) | std::views::take(measurement.edge_count)) {
      const auto& [start, end, unused_measurement] = measurements_.edges[edge];
      if (measurement.is_line != 0) {
        line_edges.push_back({make_segment_box(start, end).get_grown(max_step_mm), edge});
      } else {
        area_edges.push_back({start, end});
      }
    }
    areas_.emplace_back(area_edges);
    if (measurement.is_line == 0) areas.push_back({measurement.box.get_footprint(), index});
  }
  area_grid_ = BoxGrid(areas);
  line_grid_ = BoxGrid(line_edges);
}

void MeasurementSubsystem::step_entities(const StepCall& call) const {
  if (!area_grid_.is_empty() && is_area_sample_due(call.tick)) tally_areas(call);
  if (!line_grid_.is_empty()) tally_lines(call);
}

void MeasurementSubsystem::tally_areas(const StepCall& call) const {
  StepTally& tally = call.output.tally;
  for (const Entity& agent : call.owned) {
    if (!is_measured(agent)) continue;
    for (const uint32_t area : area_grid_.find_values(agent.position)) {
      if (!measurements_.objects[area].box.contains(agent.position) ||
          !areas_[area].contains({agent.position.x, agent.position.y}))
        continue;
      if (agent.get_kind() == EntityKind::kPedestrian) {
        tally.add_count(TallyKind::kAreaPedestrians, area);
        tally.add_count(TallyKind::kAreaPedestrianSpeedSum, area, measure_speed(agent));
      } else {
        if (agent.is_road_vehicle()) tally.add_count(TallyKind::kAreaVehicles, area);
        tally.add_count(TallyKind::kAreaVehicleOccupants, area,
                        call.rules.world->get_population().count_persons(agent));
        tally.add_count(TallyKind::kAreaVehicleSpeedSum, area, measure_speed(agent));
      }
    }
  }
}

void MeasurementSubsystem::tally_lines(const StepCall& call) const {
  StepOutput& output = call.output;
  std::ranges::sort(output.removed_indices);
  for (uint32_t index = 0; index < call.owned.size(); ++index) {
    const Entity& agent = call.owned[index];
    const std::span<const uint32_t> edges = line_grid_.find_values(agent.position);
    if (edges.empty() || !is_measured(agent)) continue;
    const Entity& next = output.next[index];
    const Point2 from = {agent.position.x, agent.position.y};
    const Point2 to = std::ranges::binary_search(output.removed_indices, index)
                          ? extend_last_step(agent, next)
                          : Point2{next.position.x, next.position.y};
    if (from == to) continue;
    for (const uint32_t edge_index : edges) {
      const MeasurementEdge& edge = measurements_.edges[edge_index];
      if (!is_edge_crossed(edge, from, to)) continue;
      const Box3& box = measurements_.objects[edge.measurement].box;
      if (agent.position.z < box.min.z || agent.position.z >= box.max.z) continue;
      const uint32_t direction = 2 * edge.measurement + (is_left_of_edge(edge, from) ? 0 : 1);
      if (agent.get_kind() == EntityKind::kPedestrian) {
        output.tally.add_count(TallyKind::kLinePedestrians, direction);
      } else {
        if (agent.is_road_vehicle()) output.tally.add_count(TallyKind::kLineVehicles, direction);
        output.tally.add_count(TallyKind::kLineVehicleOccupants, direction,
                               call.rules.world->get_population().count_persons(agent));
      }
    }
  }
}

}  // namespace throng
