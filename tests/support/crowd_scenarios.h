#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <map>
#include <string>
#include <vector>

#include "base/hash.h"

// Scenario texts for tests and benchmarks of the pedestrian rules. Lengths are metres.

namespace throng {

/// Writes a scenario whose geometry is rotated about the origin, so that one layout covers oblique walls.
class ScenarioSketch {
 public:
  struct Point {
    double x;
    double y;
  };
  using Ring = std::vector<Point>;

  /// The rotation is by 2 * atan(`half_angle_tangent`), which needs no transcendental function.
  explicit ScenarioSketch(double half_angle_tangent = 0)
      : cosine_(2 / (1 + half_angle_tangent * half_angle_tangent) - 1),
        sine_(half_angle_tangent * (1 + cosine_)) {}

  static Ring make_box(double min_x, double min_y, double max_x, double max_y) {
    return {{min_x, min_y}, {max_x, min_y}, {max_x, max_y}, {min_x, max_y}};
  }

  /// Each corner is an arc of `radius` in three segments.
  static Ring make_rounded_box(double min_x, double min_y, double max_x, double max_y, double radius) {
    Ring arc = {{-1, 0}, {-0.866, -0.5}, {-0.5, -0.866}, {0, -1}};
    Ring ring;
    for (const Point& center : make_box(min_x + radius, min_y + radius, max_x - radius, max_y - radius)) {
      for (Point& direction : arc) {
        ring.push_back({center.x + radius * direction.x, center.y + radius * direction.y});
        direction = {-direction.y, direction.x};
      }
    }
    return ring;
  }

  /// `rings` is a shell and its holes.
  void add_level(const std::string& id, double elevation, const std::vector<Ring>& rings) {
    add_item("levels",
             fmt::format("id: {}, elevation: {}, walkable: {}", id, elevation, format_polygon(rings)));
  }

  /// A connector along the x axis, between the given y coordinates.
  void add_connector(const std::string& id, const std::string& kind, const std::string& from_level,
                     double from_x, const std::string& to_level, double to_x, double min_y, double max_y) {
    add_item("connectors",
             fmt::format("id: {}, kind: {}, from: {{level: {}, edge: {}}}, to: {{level: {}, edge: {}}}", id,
                         kind, from_level, format_points({{from_x, min_y}, {from_x, max_y}}), to_level,
                         format_points({{to_x, min_y}, {to_x, max_y}})));
  }

  /// `section` is exits, zones, groups or sources; `fields` are further YAML entries.
  void add_area(const std::string& section, const std::string& id, const std::string& level, const Ring& ring,
                const std::string& fields = "") {
    add_item(section,
             fmt::format("id: {}, level: {}, area: {}, {}", id, level, format_polygon({ring}), fields));
  }

  void add_door(const std::string& id, const std::string& level, const Ring& line,
                const std::string& fields = "") {
    add_item("doors", fmt::format("id: {}, level: {}, line: {}, {}", id, level, format_points(line), fields));
  }

  void add_road(const std::string& id, const Ring& line, const std::string& fields = "") {
    add_item("roads", fmt::format("id: {}, line: 'LINESTRING ({})', {}", id,
                                  fmt::join(format_rotated(line, " "), ", "), fields));
  }

  /// `point` as a YAML pair.
  std::string format_point(const Point& point) const {
    return fmt::format("[{}]", format_rotated({point}, ", ").front());
  }

  void add_individuals(const std::string& id, const std::string& level, const Ring& positions,
                       const std::string& fields = "") {
    add_item("groups", fmt::format("id: {}, level: {}, positions: {}, {}", id, level,
                                   format_points(positions), fields));
  }

  void add_item(const std::string& section, const std::string& fields) {
    sections_[section] += fmt::format("  - {{{}}}\n", fields);
  }

  std::string format_scenario(double duration_s) const {
    std::string text = fmt::format("version: 1\nduration: {}\n", duration_s);
    for (const auto& [section, items] : sections_) text += section + ":\n" + items;
    return text;
  }

  /// The point of the sketch that is at `point` of the scenario.
  Point undo_rotation(const Point& point) const {
    return {point.x * cosine_ + point.y * sine_, point.y * cosine_ - point.x * sine_};
  }

 private:
  std::vector<std::string> format_rotated(const Ring& points, std::string_view separator) const {
    std::vector<std::string> texts;
    for (const Point& point : points) {
      texts.push_back(fmt::format("{:.3f}{}{:.3f}", point.x * cosine_ - point.y * sine_, separator,
                                  point.x * sine_ + point.y * cosine_));
    }
    return texts;
  }

  std::string format_points(const Ring& points) const {
    return fmt::format("[[{}]]", fmt::join(format_rotated(points, ", "), "], ["));
  }

  std::string format_polygon(const std::vector<Ring>& rings) const {
    std::vector<std::string> texts;
    for (Ring ring : rings) {
      ring.push_back(ring.front());
      texts.push_back(fmt::format("({})", fmt::join(format_rotated(ring, " "), ", ")));
    }
    return fmt::format("\"POLYGON ({})\"", fmt::join(texts, ", "));
  }

  double cosine_;
  double sine_;
  std::map<std::string, std::string> sections_;
};

/// Two square rooms side by side, joined at y = 0 by a passage from x = 0 to x = `length`.
inline ScenarioSketch::Ring make_two_rooms(double room_size, double width, double length) {
  const double half = room_size / 2;
  const double far_x = length + room_size;
  return {{-room_size, -half}, {0, -half},     {0, -width / 2}, {length, -width / 2},
          {length, -half},     {far_x, -half}, {far_x, half},   {length, half},
          {length, width / 2}, {0, width / 2}, {0, half},       {-room_size, half}};
}

/// Uniform values from a seed, equal on every platform.
class SeededValues {
 public:
  explicit SeededValues(uint64_t seed) : state_(mix_bits(seed + 1)) {}

  double draw_uniform(double min, double max) {
    return min + (max - min) * static_cast<double>(mix_bits(++state_) >> 11) * 0x1p-53;
  }

 private:
  uint64_t state_;
};

/// A floor of the random building: a skewed outline with thin partitions and pillars at random angles.
inline std::vector<ScenarioSketch::Ring> draw_floor_plan(SeededValues& values) {
  const auto draw_margin = [&] { return values.draw_uniform(0, 1.5); };
  std::vector<ScenarioSketch::Ring> rings = {{{-draw_margin(), -draw_margin()},
                                              {30 + draw_margin(), -draw_margin()},
                                              {30 + draw_margin(), 20 + draw_margin()},
                                              {-draw_margin(), 20 + draw_margin()}}};
  for (const double x : {3.0, 7.0, 23.0, 27.0}) {
    for (const double y : {3.0, 7.5, 12.5, 17.0}) {
      const double direction_x = values.draw_uniform(-1, 1);
      const double direction_y = std::sqrt(1 - direction_x * direction_x);
      const double length = values.draw_uniform(0.3, 1.3);
      const double thickness = values.draw_uniform(0, 1) < 0.6 ? 0.01 : values.draw_uniform(0.1, 0.5);
      ScenarioSketch::Ring obstacle = ScenarioSketch::make_box(-length, -thickness, length, thickness);
      for (ScenarioSketch::Point& point : obstacle) {
        point = {x + point.x * direction_x - point.y * direction_y,
                 y + point.x * direction_y + point.y * direction_x};
      }
      rings.push_back(obstacle);
    }
  }
  return rings;
}

/// Three oblique floors with every kind of connector, doors, closures, a zone, a source, mixed radii and
/// counterflow. Everyone can leave in the end.
inline std::string make_random_building(uint64_t seed) {
  SeededValues values(seed);
  ScenarioSketch sketch(values.draw_uniform(-1, 1));
  const auto box = ScenarioSketch::make_box;
  const double storey = values.draw_uniform(2.6, 4.5);
  for (int floor = 0; floor < 3; ++floor) {
    sketch.add_level(fmt::format("f{}", floor), floor * storey, draw_floor_plan(values));
  }
  // Compilers evaluate the arguments of a call in different orders, so each has at most one draw.
  const double lower_end = values.draw_uniform(15, 19);
  sketch.add_connector("lower", "stairs", "f1", 12, "f0", lower_end, 2, values.draw_uniform(3.5, 5));
  const double upper_end = values.draw_uniform(11, 15);
  sketch.add_connector("upper", "stairs", "f2", 18, "f1", upper_end, 7, values.draw_uniform(8.5, 10));
  sketch.add_connector("ramp", "ramp", "f1", 10.5, "f0", 19.5, 12, values.draw_uniform(13.5, 14.5));
  sketch.add_connector("belt", "escalator", "f2", 11, "f1", 18, 17, 18.2);
  sketch.add_door("gate", "f0", {{20.5, -2}, {20.5, 22}});
  sketch.add_door("turnstile", "f2", {{18, 7}, {18, 10}}, "flow_limit: 1.3");
  sketch.add_area("exits", "east", "f0", box(29, 9, 30, 11));
  sketch.add_area("exits", "west", "f0", box(0, 9, 1, 11));
  sketch.add_area("exits", "roof", "f2", box(29, 9, 30, 11));
  sketch.add_area("zones", "lobby", "f1", box(21, 4, 29, 16));
  sketch.add_item("profiles", "id: mixed, speed: {uniform: [0.6, 2.4]}, radius: {uniform: [0.12, 0.24]}");
  sketch.add_area("groups", "top", "f2", box(0, 0, 30, 20), "count: 220, exits: [east, west]");
  sketch.add_area(
      "groups", "guests", "f1", box(0, 0, 12, 20),
      "count: 120, profile: mixed, start_delay: {uniform: [0, 10]}, via: [{zone: lobby, until: 35}]");
  sketch.add_area("groups", "climbers", "f0", box(8, 0, 22, 20), "count: 25, exits: [roof]");
  sketch.add_area("groups", "ground", "f0", box(0, 0, 15, 20), "count: 200, exits: [east]");
  sketch.add_area("sources", "arrivals", "f1", box(9, 0, 14, 7),
                  "count: 100, start: 1, end: 12, exits: [east, west]");
  for (const char* id : {"gate", "lower", "turnstile"}) {
    const double close_time = values.draw_uniform(3, 20);
    sketch.add_item("events", fmt::format("time: {:.1f}, close: {}", close_time, id));
    sketch.add_item("events",
                    fmt::format("time: {:.1f}, open: {}", close_time + values.draw_uniform(2, 15), id));
  }
  return sketch.format_scenario(900);
}

}  // namespace throng
