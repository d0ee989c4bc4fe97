#pragma once

#include <string>

#include "support/crowd_scenarios.h"

namespace throng {

/// A crowded platform with two lines. Their timetables, doors and loads are random, passengers alight and
/// change lines, and each line is closed for some time.
inline std::string make_random_platform(uint64_t seed) {
  SeededValues values(seed);
  ScenarioSketch sketch(values.draw_uniform(-1, 1));
  const auto box = ScenarioSketch::make_box;
  const double width = values.draw_uniform(5, 8);
  sketch.add_level("platform", 0, {box(0, 0, 24, width)});
  for (const int line : {0, 1}) {
    const double depth = values.draw_uniform(0.5, 1.5);
    const double min_y = line == 0 ? 0 : width - depth;
    std::vector<std::string> doors;
    for (const double min_x : {values.draw_uniform(3, 6), 10.0, values.draw_uniform(15, 20)}) {
      const ScenarioSketch::Ring door = box(min_x, min_y, min_x + values.draw_uniform(1.2, 3), min_y + depth);
      doors.push_back(fmt::format("(({0}, {1}))", fmt::join(sketch.format_rotated(door, " "), ", "),
                                  sketch.format_rotated(door, " ").front()));
    }
    sketch.add_item("exits", fmt::format("id: line{}, area: 'MULTIPOLYGON ({})', capacity: {:.0f}, "
                                         "timetable: {{start: {:.1f}, headway: {:.1f}, dwell: {:.1f}}}",
                                         line, fmt::join(doors, ", "), values.draw_uniform(5, 30),
                                         values.draw_uniform(0, 8), values.draw_uniform(12, 18),
                                         values.draw_uniform(7, 12)));
    sketch.add_item(
        "sources", fmt::format("id: arrivals{0}, alight_from: line{0}, count: 25, per_arrival: {1:.0f}", line,
                               values.draw_uniform(6, 14)));
    const double closing_time = values.draw_uniform(10, 30);
    sketch.add_item("events", fmt::format("time: {:.1f}, close: line{}", closing_time, line));
    sketch.add_item(
        "events", fmt::format("time: {:.1f}, open: line{}", closing_time + values.draw_uniform(0, 15), line));
    sketch.add_area("groups", fmt::format("passengers{}", line), "platform", box(2, 0, 24, width),
                    fmt::format("count: 70, exits: [line{}], fallback: {}", line, line == 0));
  }
  sketch.add_area("exits", "street", "platform", box(0, 0, 1, width));
  return sketch.format_scenario(900);
}

}  // namespace throng
