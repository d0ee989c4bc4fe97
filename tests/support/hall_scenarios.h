#pragma once

#include <array>
#include <string>
#include <vector>

#include "support/crowd_scenarios.h"

namespace throng {

/// A seeded, rotated hall that doors divide into compartments along its x axis. Each compartment has an exit,
/// a pillar and a group, which is assigned any exit. Doors and exits close and reopen at random.
struct PartitionedHall {
  static constexpr size_t kCompartmentCount = 3;
  static constexpr double kCompartmentLength = 14;
  static constexpr double kWidth = 14;

  PartitionedHall(uint64_t seed, int event_count, double last_event_time) {
    SeededValues values(seed);
    const auto draw_index = [&](size_t count) {
      return static_cast<size_t>(values.draw_uniform(0, static_cast<double>(count)));
    };
    const auto box = ScenarioSketch::make_box;
    half_angle_tangent = seed % 4 == 0 ? 0 : values.draw_uniform(-1, 1);
    ScenarioSketch sketch(half_angle_tangent);
    std::vector<ScenarioSketch::Ring> rings = {box(0, 0, kCompartmentCount * kCompartmentLength, kWidth)};
    for (size_t index = 0; index < kCompartmentCount; ++index) {
      const double min_x = static_cast<double>(index) * kCompartmentLength;
      const double pillar_x = min_x + values.draw_uniform(2, 11);
      if (draw_index(2) == 0) rings.push_back(box(pillar_x, 5.5, pillar_x + 0.6, 6.1));
      if (index > 0) sketch.add_door(fmt::format("door{}", index), "hall", {{min_x, 0}, {min_x, kWidth}});
      const double exit_x = min_x + values.draw_uniform(2, 10);
      const double exit_y = std::array{0.0, 8.0, kWidth - 2}[draw_index(3)];
      sketch.add_area("exits", fmt::format("exit{}", index), "hall",
                      box(exit_x, exit_y, exit_x + 2, exit_y + 2),
                      draw_index(2) == 0 ? "flow_limit: 0.4" : "");
      const size_t count = 10 + draw_index(90);
      const size_t exit = draw_index(kCompartmentCount);
      sketch.add_area("groups", fmt::format("group{}", index), "hall",
                      box(min_x + 1, 1, min_x + kCompartmentLength - 1, kWidth - 1),
                      fmt::format("count: {}, exits: [exit{}], start_delay: {{uniform: [0, 5]}}, via: [{}]",
                                  count, exit, draw_index(3) == 0 ? "{zone: zone, until: 15}" : ""));
    }
    sketch.add_level("hall", 0, rings);
    const double zone_x = static_cast<double>(draw_index(kCompartmentCount)) * kCompartmentLength + 3;
    sketch.add_area("zones", "zone", "hall", box(zone_x, 2.5, zone_x + 8, 5));
    for (int index = 0; index < event_count; ++index) {
      const bool is_door = draw_index(2) == 0;
      const size_t compartment =
          is_door ? 1 + draw_index(kCompartmentCount - 1) : draw_index(kCompartmentCount);
      bool& is_closed = (is_door ? is_door_closed : is_exit_closed)[compartment];
      is_closed = !is_closed;
      sketch.add_item("events",
                      fmt::format("time: {:.1f}, {}: {}{}", last_event_time * index / event_count,
                                  is_closed ? "close" : "open", is_door ? "door" : "exit", compartment));
    }
    text = sketch.format_scenario(1500);
  }

  /// Whether an open exit is reachable, after the last event, from the point (x, y) of the scenario file.
  bool has_open_route(double x, double y) const {
    const double cosine = 2 / (1 + half_angle_tangent * half_angle_tangent) - 1;
    const auto start =
        static_cast<size_t>((x * cosine + y * half_angle_tangent * (1 + cosine)) / kCompartmentLength);
    size_t index = start;
    while (index > 0 && !is_door_closed[index]) --index;
    for (; index <= start || (index < kCompartmentCount && !is_door_closed[index]); ++index) {
      if (!is_exit_closed[index]) return true;
    }
    return false;
  }

  std::string text;
  double half_angle_tangent = 0;
  /// After the last event, by compartment. A door is at the low end of its compartment.
  std::array<bool, kCompartmentCount> is_door_closed = {};
  std::array<bool, kCompartmentCount> is_exit_closed = {};
};

}  // namespace throng
