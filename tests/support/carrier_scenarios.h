#pragma once

#include <fmt/format.h>

#include <random>
#include <string>
#include <string_view>

#include "support/compiled_world.h"

namespace throng {

/// A deck and a mezzanine above a square, which lifts and stairs join, and a shuttle from two stops on that
/// square to a shelter that nobody can walk to. Cars share its roads, and pedestrians cross them. The
/// closable IDs of the services are "upper-lift", "lower-lift", "express" and "line". With `has_closures`,
/// each of them and two roads close for a while.
inline std::string make_random_carrier_scenario(uint32_t seed, bool has_closures) {
  std::mt19937 random(seed);
  const auto draw = [&](int min, int max) { return min + static_cast<int>(random() % (max - min + 1)); };
  const auto format_lift = [&](std::string_view id, std::string_view from, std::string_view to, int x) {
    const std::array values = {draw(1, 4), draw(1, 6), draw(1, 6), draw(1, 2)};
    return fmt::format(
        "  - {{id: {0}, kind: lift, from: {{level: {1}, edge: [[{3}, 40], [{4}, 40]]}},"
        " to: {{level: {2}, edge: [[{3}, 40], [{4}, 40]]}},"
        " capacity: {5}, travel_time: {6}, dwell: {7}, boarding_time: {8}}}\n",
        id, from, to, x, x + 2, values[0], values[1], values[2], values[3]);
  };
  const int shelter_x = draw(90, 260);
  const int deck_elevation = draw(6, 30);
  std::string text = fmt::format(
      "seed: {0}\nduration: 3000\nlevels:\n"
      "  - {{id: ground, walkable: 'MULTIPOLYGON (((0 -12, 50 -12, 50 40, 0 40, 0 -12)),"
      " (({1} 3, {2} 3, {2} 20, {1} 20, {1} 3)))'}}\n"
      "  - {{id: mezzanine, elevation: 3, walkable: {3}}}\n"
      "  - {{id: deck, elevation: {4}, walkable: {3}}}\n",
      seed, shelter_x - 8, shelter_x + 8, format_rectangle(10, 28, 30, 40), deck_elevation);
  text += "connectors:\n" + format_lift("upper-lift", "deck", "mezzanine", 12);
  text += format_lift("lower-lift", "mezzanine", "ground", 20);
  text += format_lift("express", "deck", "ground", 26);
  text += fmt::format(
      "exits:\n  - {{id: first, level: ground, area: {}}}\n  - {{id: shelter, level: ground, area: {}}}\n"
      "zones:\n  - {{id: west, level: ground, area: {}}}\n  - {{id: east, level: ground, area: {}}}\n"
      "  - {{id: forecourt, level: ground, area: {}}}\n",
      format_rectangle(20, -12, 30, -11), format_rectangle(shelter_x - 8, 19, shelter_x + 8, 20),
      format_rectangle(4, 2, 10, 9), format_rectangle(36, -9, 46, -3),
      format_rectangle(shelter_x - 5, 3, shelter_x + 5, 9));
  const std::array road_values = {draw(1, 2), draw(8, 22), draw(0, 25)};
  text += fmt::format(
      "roads:\n  - {{id: main, level: ground, line: [[-60, 0], [70, 0]], lanes: {1}, speed_limit: {2}}}\n"
      "  - {{id: onward, level: ground, line: [[70, 0], [{0}, 0]], speed_limit: {2}}}\n"
      "  - {{id: side, level: ground, line: [[70, -70], [70, 0], [70, 70]]}}\n"
      "vehicles:\n  - {{id: cars, count: {3}, from: [70, 70], to: [-60, 0], end: 60}}\n",
      shelter_x + 30, road_values[0], road_values[1], road_values[2]);
  const std::array bus_values = {draw(1, 4), draw(6, 20), draw(1, 2), draw(4, 25), draw(0, 1) * 6};
  text += fmt::format(
      "shuttles:\n  - {{id: line, count: {}, capacity: {}, from: [-20, 0], stops: [west, east], to: "
      "forecourt,"
      " boarding_time: {}, dwell: {}, start: {}}}\n",
      bus_values[0], bus_values[1], bus_values[2], bus_values[3], bus_values[4]);
  text += fmt::format(
      "profiles: [{{id: wheelchair, radius: 0.35, speed: 1.2, step_free: true}}]\ngroups:\n"
      "  - {{id: riders, level: ground, area: {0}, count: 24, shuttle: line, exits: [shelter]}}\n"
      "  - {{id: walkers, level: ground, area: {0}, count: 12, start_delay: {{uniform: [0, 20]}}}}\n"
      "  - {{id: above, level: deck, area: {1}, count: 7, profile: wheelchair}}\n"
      "  - {{id: transferring, level: deck, area: {1}, count: 3, profile: wheelchair, shuttle: line}}\n"
      "sources: [{{id: late, level: ground, area: {2}, count: 6, end: 40, shuttle: line}}]\n",
      format_rectangle(2, -10, 48, 14), format_rectangle(11, 34, 29, 39), format_rectangle(18, 37, 24, 39.5));
  if (!has_closures) return text;
  text += "events:\n";
  for (const std::string_view id : {"upper-lift", "lower-lift", "express", "line", "main", "onward"}) {
    const int close_tick = draw(0, 900);
    text += fmt::format("  - {{time: {1}, close: {0}}}\n  - {{time: {2}, open: {0}}}\n", id,
                        close_tick / 10.0, (close_tick + draw(1, 400)) / 10.0);
  }
  return text;
}

}  // namespace throng
