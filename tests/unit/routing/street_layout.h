#pragma once

#include <map>

#include "seeded_layout.h"
#include "support/crowd_simulation.h"

namespace throng {

/// Streets whose lanes and sidewalks are one walkable strip. Lengths are metres, before the rotation.
class StreetLayout : public SeededLayout {
 public:
  using Point = ScenarioSketch::Point;
  using Ring = ScenarioSketch::Ring;

  using SeededLayout::SeededLayout;

  /// A two-way street with `lane_count` lanes in each direction.
  void add_street(const Ring& line, int lane_count, double sidewalk_width) {
    const Street& street = streets_.emplace_back(Street{line, convert_to_mm(line), lane_count});
    const Area strip = buffer_line(street.points, street.get_half_width_mm() + 1000 * sidewalk_width, true);
    strips_.insert(strips_.end(), strip.begin(), strip.end());
  }

  void add_footway(const Ring& line, double width) {
    const Area strip = buffer_line(convert_to_mm(line), 500 * width, true);
    strips_.insert(strips_.end(), strip.begin(), strip.end());
  }

  void add_obstacle(const Ring& ring) { obstacles_.push_back({convert_to_mm(ring)}); }

  /// Without `has_roads`, the streets are only walkable.
  std::string format_scenario(bool has_roads = true) const {
    SeededLayout layout = *this;
    layout.add_ground_level(subtract_areas(unite_polygons(strips_), obstacles_));
    for (size_t index = 0; has_roads && index < streets_.size(); ++index) {
      layout.sketch.add_road(fmt::format("road-{}", index), streets_[index].line,
                             fmt::format("lanes: {}", streets_[index].lane_count));
    }
    return layout.sketch.format_scenario(1500);
  }

  Point locate_agent(const Entity& agent) const {
    return sketch.undo_rotation({agent.position.x / 1000.0, agent.position.y / 1000.0});
  }

  bool is_in_lane(const Point& point) const {
    const Point2 position = convert_to_mm({point}).front();
    return std::ranges::any_of(streets_, [&](const Street& street) {
      for (size_t index = 1; index < street.points.size(); ++index) {
        const Point2 nearest = find_nearest_point(street.points[index - 1], street.points[index], position);
        if (compute_distance(position, nearest) < street.get_half_width_mm()) return true;
      }
      return false;
    });
  }

 private:
  struct Street {
    Ring line;
    std::vector<Point2> points;
    int lane_count = 1;

    double get_half_width_mm() const { return 3500.0 * lane_count; }
  };

  static std::vector<Point2> convert_to_mm(const Ring& ring) {
    std::vector<Point2> points;
    for (const auto& [x, y] : ring) points.push_back(round_to_point(1000 * x, 1000 * y));
    return points;
  }

  std::vector<Street> streets_;
  Area strips_;
  Area obstacles_;
};

/// Where the pedestrians of a run were, once per second.
struct StreetRun {
  double seconds = 0;
  /// Until the last vehicle left.
  double vehicle_seconds = 0;
  size_t sample_count = 0;
  std::vector<ScenarioSketch::Point> lane_positions;
  /// Of the pedestrians of tick 0.
  size_t lane_start_count = 0;
  uint64_t remaining_count = 0;

  double get_lane_share() const {
    return static_cast<double>(lane_positions.size()) / static_cast<double>(sample_count);
  }
};

inline StreetRun run_street_layout(const StreetLayout& layout, bool has_roads = true) {
  CrowdSimulation simulation(layout.format_scenario(has_roads));
  StreetRun run;
  for (; !simulation.is_finished(); simulation.advance_tick()) {
    if (simulation.get_tick() % kTicksPerSecond != 0) continue;
    run.seconds = static_cast<double>(simulation.get_tick()) / kTicksPerSecond;
    for (const Entity& agent : simulation.get_entities()) {
      if (agent.get_kind() == EntityKind::kVehicle) run.vehicle_seconds = run.seconds;
      if (agent.get_kind() != EntityKind::kPedestrian) continue;
      ++run.sample_count;
      if (layout.is_in_lane(layout.locate_agent(agent)))
        run.lane_positions.push_back(layout.locate_agent(agent));
    }
    if (simulation.get_tick() == 0) run.lane_start_count = run.lane_positions.size();
  }
  run.remaining_count =
      simulation.get_model().get_world().get_population().agent_count - simulation.get_total().removal_count;
  return run;
}

}  // namespace throng
