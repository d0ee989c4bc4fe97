#include "random_scenarios.h"

#include <fmt/format.h>

#include <array>
#include <cmath>
#include <numbers>
#include <vector>

#include "scenario_text.h"
#include "support/compiled_world.h"

namespace throng {
namespace {

using Position = PlanePosition;

std::string remove_quotes(const std::string& text) {
  return text.substr(1, text.size() - 2);
}

/// A line from `from` to `to` with random vertices between them.
std::vector<Position> make_winding_line(ScenarioText& text, const Position& from, const Position& to) {
  std::vector<Position> line = {from};
  const uint32_t vertex_count = text.draw_index(3) * text.draw_index(15);
  const double amplitude = text.draw_number(0, 25);
  const double noise = text.draw_chance(0.3) ? 3 : 0.2;
  for (uint32_t vertex = 1; vertex <= vertex_count; ++vertex) {
    const double fraction = vertex / (vertex_count + 1.0);
    const double bend = amplitude * std::sin(fraction * 2 * std::numbers::pi);
    line.push_back({std::lerp(from[0], to[0], fraction) + bend + text.draw_number(-noise, noise),
                    std::lerp(from[1], to[1], fraction) + text.draw_number(-noise, noise)});
  }
  line.push_back(to);
  return line;
}

}  // namespace

std::string make_junction_scenario(uint32_t seed) {
  ScenarioText text(seed);
  std::vector<Position> ends;
  const double skew = text.draw_chance(0.5) ? 0 : 0.7;
  for (int arm = 0; arm < 4; ++arm) {
    const double angle = arm * std::numbers::pi / 2 + text.draw_number(-skew, skew);
    ends.push_back(make_polar(text.draw_number(30, 150), angle));
    text.add_road({{0, 0}, ends.back()}, 1 + text.draw_index(2) * text.draw_index(3), false,
                  text.draw_number(8, 22));
  }
  for (const Position& from : ends) {
    for (const Position& to : ends) {
      if (from != to) text.add_flow(from, to, 8, 20);
    }
  }
  return text.format_scenario();
}

std::string make_grid_scenario(uint32_t seed) {
  ScenarioText text(seed);
  const uint32_t last = 2 + text.draw_index(3);
  const double block = text.draw_number(12, 70);
  const double oneway_share = text.draw_index(3) / 2.0;
  // The streets of the border form a cycle, and each inner street joins two of its points.
  for (uint32_t index = 0; index <= last; ++index) {
    for (const size_t axis : {0, 1}) {
      std::vector<Position> line;
      for (uint32_t vertex = 0; vertex <= last; ++vertex) {
        Position& position = line.emplace_back();
        position[axis] = vertex * block;
        position[1 - axis] = index * block;
      }
      const bool is_border = index == 0 || index == last;
      if (is_border ? (index == 0) == (axis == 1) : text.draw_chance(0.5)) std::ranges::reverse(line);
      const uint32_t lane_count = text.draw_chance(0.2) ? 2 : 1;
      text.add_road(line, lane_count, text.draw_chance(oneway_share));
    }
  }
  const auto draw_position = [&] {
    return Position{text.draw_number(0, last * block), text.draw_number(0, last * block)};
  };
  for (int flow = 0; flow < 16; ++flow) {
    const Position from = draw_position();
    text.add_flow(from, draw_position(), 20, 30);
  }
  text.add_temporary_closures(text.draw_index(3));
  return text.format_scenario();
}

std::string make_ring_scenario(uint32_t seed) {
  ScenarioText text(seed);
  const double radius = text.draw_number(10, 70);
  const auto get_position = [](int arm, double distance) {
    return make_polar(distance, arm % 4 * std::numbers::pi / 2);
  };
  const bool is_oneway = text.draw_chance(0.5);
  for (int arm = 0; arm < 4; ++arm) {
    text.add_road({get_position(arm, radius), get_position(arm + 1, radius)}, 1, true);
    const Position entry = get_position(arm, radius + 80);
    const auto get_exit = [&](int exit_arm) {
      return is_oneway ? make_polar(radius + 80, exit_arm % 4 * std::numbers::pi / 2 - 0.4)
                       : get_position(exit_arm, radius + 80);
    };
    text.add_road({entry, get_position(arm, radius)}, 1, is_oneway);
    if (is_oneway) text.add_road({get_position(arm, radius), get_exit(arm)}, 1, true);
    text.add_flow(entry, get_exit(arm + 3), 40, 10);
  }
  return text.format_scenario();
}

std::string make_jammed_loop_scenario(uint32_t seed) {
  ScenarioText text(seed);
  const double length = text.draw_number(250, 700);
  const double height = text.draw_number(30, 120);
  const Position entry = {-text.draw_number(60, 150), 0};
  const Position side_end = {0, -150};
  const std::string entry_road = text.add_road({entry, {0, 0}}, 1, text.draw_chance(0.5));
  text.add_road({{0, 0}, side_end}, 1, true);
  text.add_road({{0, 0}, {length, 0}}, text.draw_chance(0.2) ? 2 : 1, true, text.draw_number(8, 17));
  text.add_road({{length, 0}, {length + 100, 0}}, 1, true);
  const std::string return_road =
      text.add_road({{length, 0}, {length, height}, {0, height}, {0, 0}}, 1, true, text.draw_number(2, 14));
  if (text.draw_chance(0.5)) {
    text.add_junction({0, 0}, fmt::format("control: signal, phases: [{{roads: [{}], duration: 60}}, "
                                          "{{roads: [{}], duration: 10}}]",
                                          entry_road, return_road));
  }
  const Position loop_end = {100, 0};
  text.add_flow({length - 40, 0}, loop_end, 30, 10);
  text.add_flow({length - 40, 0}, {length + 90, 0}, 5, 60);
  text.add_flow({text.draw_number(20, length - 20), height}, side_end, 15, 60);
  text.add_flow(entry, side_end, 20, 120);
  text.add_flow(entry, {length / 2, height}, 15, 120);
  const double max_y = -text.draw_number(8, 14);
  const auto format_band = [&](double min_x, double max_x) {
    return format_rectangle(min_x, max_y - 5, max_x, max_y);
  };
  return text.format_scenario(
      fmt::format("levels: [{{id: ground, walkable: {}}}]\nexits: [{{id: exit, area: {}}}]\n"
                  "sources: [{{id: walkers, area: {}, count: 180, end: 120}}]\n",
                  format_band(-15, 10), format_band(9, 10), format_band(-15, -10)));
}

std::string make_tangle_scenario(uint32_t seed) {
  ScenarioText text(seed);
  const double extent = text.draw_number(60, 600);
  const auto draw_position = [&] {
    return Position{text.draw_number(0, extent), text.draw_number(0, extent)};
  };
  std::vector<Position> nodes(3 + text.draw_index(8));
  for (size_t node = 0; node < nodes.size(); ++node) {
    nodes[node] = draw_position();
    if (node > 0 && text.draw_chance(0.3)) {
      nodes[node] = {nodes[node - 1][0] + text.draw_number(0.3, 12),
                     nodes[node - 1][1] + text.draw_number(-12, 12)};
    }
  }
  const auto add_road = [&](const Position& from, const Position& to, bool is_oneway) {
    const std::vector<Position> line = make_winding_line(text, from, to);
    const uint32_t lane_count = text.draw_chance(0.2) ? 2 + text.draw_index(2) : 1;
    text.add_road(line, lane_count, is_oneway, text.draw_number(4, 28));
  };
  for (size_t node = 0; node < nodes.size(); ++node) {
    add_road(nodes[node], nodes[(node + 1) % nodes.size()], text.draw_chance(0.5));
    const size_t other = text.draw_index(nodes.size());
    if (other != node && text.draw_chance(0.3)) add_road(nodes[node], nodes[other], text.draw_chance(0.5));
    if (text.draw_chance(0.2)) add_road(nodes[node], draw_position(), false);
  }
  const auto draw_endpoint = [&] {
    return text.draw_chance(0.4) ? nodes[text.draw_index(nodes.size())] : draw_position();
  };
  for (int flow = 0; flow < 10; ++flow) {
    const Position from = draw_endpoint();
    text.add_flow(from, draw_endpoint(), 10, 60);
  }
  text.add_temporary_closures(text.draw_index(6));
  return text.format_scenario();
}

std::string make_short_road_scenario(uint32_t seed) {
  ScenarioText text(seed);
  const auto add_street = [&](const Position& from, const Position& to, bool is_oneway) {
    const uint32_t lane_count = text.draw_chance(0.2) ? 2 : 1;
    const uint32_t road_count = 4 + text.draw_index(30);
    const double amplitude = text.draw_number(0, 12);
    Position start = from;
    for (uint32_t road = 1; road <= road_count; ++road) {
      const double fraction = 1.0 * road / road_count;
      const Position end = road == road_count
                               ? to
                               : Position{std::lerp(from[0], to[0], fraction) +
                                              amplitude * std::sin(fraction * 2 * std::numbers::pi),
                                          std::lerp(from[1], to[1], fraction)};
      std::vector<Position> line = {start, end};
      if (!is_oneway && text.draw_chance(0.5)) std::ranges::reverse(line);
      text.add_road(line, lane_count, is_oneway, text.draw_chance(0.8) ? 13.9 : text.draw_number(3, 25));
      start = end;
    }
  };
  const double radius = text.draw_number(40, 120);
  const double first_angle = text.draw_number(0, 2);
  const auto get_position = [&](int arm, double distance) {
    return make_polar(distance, first_angle + arm % 3 * 2 * std::numbers::pi / 3);
  };
  std::string exits;
  for (int arm = 0; arm < 3; ++arm) {
    add_street(get_position(arm, radius), get_position(arm + 1, radius), text.draw_chance(0.5));
    const auto [x, y] = get_position(arm, radius + 120);
    add_street(get_position(arm, radius), {x, y}, text.draw_chance(0.5));
    const std::string exit = fmt::format("exit{}", arm);
    exits += fmt::format("\n  - {{id: {}, area: {}}}", exit, format_rectangle(x - 9, y - 9, x + 9, y + 9));
    if (text.draw_chance(0.7)) text.add_temporary_closure(exit);
    text.add_exit_flow(get_position(arm + 1, radius * text.draw_number(0.3, 1)), exit, 20, 60);
  }
  text.add_temporary_closures(text.draw_index(6));
  return text.format_scenario(fmt::format("levels: [{{id: ground, walkable: {}}}]\nexits:{}\n",
                                          format_rectangle(900, 900, 910, 910), exits));
}

std::string make_crossing_scenario(uint32_t seed) {
  ScenarioText text(seed);
  const Position end = make_polar(100, text.draw_chance(0.5) ? 0 : text.draw_number(-0.8, 0.8));
  const Position start = {-end[0], -end[1]};
  text.add_road({start, end}, text.draw_chance(0.2) ? 2 : 1, false);
  text.add_flow(start, end, 8, 20);
  text.add_flow(end, start, 8, 20);
  std::string levels = "\n  - {id: ground, walkable: " + format_rectangle(-200, -200, -199, -199) + "}";
  std::string exits;
  std::string sources;
  double min_x = -15;
  for (uint32_t index = 0, crosswalk_count = 1 + text.draw_index(2); index < crosswalk_count; ++index) {
    const double width = text.draw_chance(0.7) ? text.draw_number(2, 5) : text.draw_number(5, 14);
    const double center_y = (min_x + width / 2) * end[1] / end[0];
    const auto format_band = [&](double min_y, double max_y) {
      return format_rectangle(min_x, center_y + min_y, min_x + width, center_y + max_y);
    };
    const int count = static_cast<int>(width * text.draw_number(40, 90));
    const int opposing_count = text.draw_chance(0.5) ? 0 : count / 4;
    const double start_time = text.draw_number(0, 20);
    levels += fmt::format("\n  - {{id: level{}, walkable: {}}}", index, format_band(-22, 22));
    exits += fmt::format(
        "\n  - {{id: north{0}, level: level{0}, area: {1}}}\n  - {{id: south{0}, level: level{0}, area: "
        "{2}}}",
        index, format_band(21, 22), format_band(-22, -21));
    for (const bool is_northbound : {true, false}) {
      sources += fmt::format(
          "\n  - {{id: to-{0}{1}, level: level{1}, area: {2}, count: {3}, start: {4}, end: {5}, exits: "
          "[{0}{1}]}}",
          is_northbound ? "north" : "south", index,
          is_northbound ? format_band(-20, -15) : format_band(15, 20),
          is_northbound ? count - 2 * opposing_count : opposing_count, start_time, start_time + 60);
    }
    min_x += width + text.draw_number(1, 12);
  }
  return text.format_scenario(fmt::format("levels:{}\nexits:{}\nsources:{}\n", levels, exits, sources));
}

namespace {

std::string format_strip_scenario(uint32_t seed, bool has_gate) {
  ScenarioText text(seed);
  const double length = text.draw_number(3, text.draw_chance(0.3) ? 150 : 30);
  const bool is_oneway = text.draw_chance(0.5);
  const double width = text.draw_number(0.7, text.draw_chance(0.5) ? 2 : 4);
  const double min_y = (is_oneway ? 0 : -1.75) + text.draw_number(-1, 1) - width / 2;
  const double max_y = min_y + width;
  // The strip leaves a square at x = 0, with or against the traffic on its lane.
  const double sense = text.draw_chance(0.7) ? 1 : -1;
  const Position start = {-220 * sense, 0};
  const Position end = {220 * sense, 0};
  const double lane_sign = is_oneway ? 1 : sense;
  const auto format_strip = [&](double min_x, double max_x) {
    return format_rectangle(min_x, std::min(lane_sign * min_y, lane_sign * max_y), max_x,
                            std::max(lane_sign * min_y, lane_sign * max_y));
  };
  const Position junction = {text.draw_number(-10, length + 10), 0};
  text.add_road({start, junction, end}, 1, is_oneway);
  if (text.draw_chance(0.4)) {
    text.add_road({{junction[0], 80}, junction}, 1, false);
    text.add_flow({junction[0], 80}, end, 10, 60);
  }
  text.add_flow(text.draw_chance(0.2) ? junction : start, end, 30, text.draw_number(0, 120));
  if (!is_oneway) text.add_flow(end, start, 10, 60);
  // The far end is a dead end, or a second square behind doors that may close. Without `has_gate`, they miss
  // the centre line of the road, and so stop only pedestrians.
  const bool is_dead_end = text.draw_chance(0.5) && !has_gate;
  const std::string far_square = format_rectangle(length, -8, length + 12, 8);
  const std::string far_exit = format_rectangle(length, 7, length + 12, 8);
  const bool is_closing = !is_dead_end && text.draw_chance(0.5);
  const double close_time = is_closing ? text.draw_number(0, 60) : 0;
  std::vector<std::string> doors;
  for (const double side : {-1.0, 1.0}) {
    if (has_gate || std::max(side * lane_sign * min_y, side * lane_sign * max_y) < 0.1) continue;
    const std::string id = fmt::format("door{}", doors.size());
    doors.push_back(
        fmt::format("{{id: {0}, line: [[{1}, {2}], [{1}, {3}]]}}", id, length - 0.5, 0.02 * side, 5 * side));
    if (is_closing) text.add_closure(id, close_time);
  }
  if (has_gate) {
    doors.push_back(fmt::format("{{id: gate, line: [[{0}, -5], [{0}, 5]]}}", length - 0.5));
    text.add_temporary_closure("gate");
  }
  return text.format_scenario(fmt::format(
      "levels: [{{id: ground, walkable: 'GEOMETRYCOLLECTION ({0}, {1}, {2})'}}]\n"
      "exits: [{{id: near, area: {3}}}, {{id: far, area: {4}}}]\n"
      "{5}"
      "groups: [{{id: late, area: {6}, count: {7}, start_delay: {{uniform: [0, {8}]}}, exits: [near]}}]\n"
      "sources: [{{id: born, area: {9}, count: 10, start: 0, end: 90, exits: [near]}},\n"
      "  {{id: through, area: {10}, count: 30, start: 0, end: 90, exits: [{11}]}}]\n",
      remove_quotes(format_rectangle(-12, -8, 0, 8)),
      remove_quotes(format_strip(-1, is_dead_end ? length - 1 : length + 1)), remove_quotes(far_square),
      format_rectangle(-12, -8, 0, -7), far_exit,
      is_dead_end ? "" : fmt::format("doors: [{}]\n", fmt::join(doors, ", ")), format_strip(0, length - 1),
      1 + text.draw_index(static_cast<size_t>(length * width / 2)), text.draw_number(1, 200),
      format_strip(std::max(length - 6, 0.0), length - 1), format_rectangle(-12, 4, 0, 8),
      is_dead_end ? "near" : "far"));
}

}  // namespace

std::string make_strip_scenario(uint32_t seed) {
  return format_strip_scenario(seed, false);
}

std::string make_gated_strip_scenario(uint32_t seed) {
  return format_strip_scenario(seed, true);
}

std::string make_narrow_crossing_scenario(uint32_t seed) {
  ScenarioText text(seed);
  text.draw_orientation();
  const double half_length = text.draw_number(20, 60);
  const double half_width = text.draw_number(1.5, 1.85);
  text.add_road({{-200, 0}, {200, 0}}, 1, true, text.draw_number(8, 14));
  text.add_flow({text.draw_chance(0.2) ? 10 - half_length : -200, 0}, {200, 0}, 15 + text.draw_index(60),
                300);
  // Its middle is at `x` + `slope` * y.
  const auto format_band = [&](double x, double half_span, double slope, double min_y, double max_y) {
    std::vector<std::string> points;
    for (const auto& [offset, y] : {std::pair(-half_span, min_y),
                                    {half_span, min_y},
                                    {half_span, max_y},
                                    {-half_span, max_y},
                                    {-half_span, min_y}})
      points.push_back(
          fmt::format("{:.3f}", fmt::join(text.rotate_position({x + offset + slope * y, y}), " ")));
    return fmt::format("POLYGON (({}))", fmt::join(points, ", "));
  };
  std::vector<std::string> walkable = {format_band(0, half_length + 1, 0, -half_width, half_width)};
  std::vector<std::string> ends;
  for (const double x : {-half_length - 8, half_length + 8}) {
    walkable.push_back(format_band(x, 8, 0, -9, 9));
    ends.push_back(format_band(x, 8, 0, 6, 9));
  }
  for (uint32_t path = 0, path_count = 1 + text.draw_index(2); path < path_count; ++path) {
    const double x = (path == 0 ? -1 : 1) * text.draw_number(6, half_length - 12);
    const double half_span = text.draw_number(0.9, 2.5);
    const double slope = text.draw_chance(0.5) ? 0 : text.draw_number(-0.4, 0.4);
    walkable.push_back(format_band(x, half_span, slope, -20, 20));
    ends.push_back(format_band(x, half_span, slope, -20, -16));
    ends.push_back(format_band(x, half_span, slope, 16, 20));
  }
  std::string exits;
  std::string sources;
  for (size_t end = 0; end < ends.size(); ++end) {
    exits += fmt::format("\n  - {{id: exit{}, area: '{}'}}", end, ends[end]);
    const size_t exit =
        text.draw_chance(0.6) ? end ^ 1 : (end + 1 + text.draw_index(ends.size() - 1)) % ends.size();
    sources += fmt::format("\n  - {{id: source{}, area: '{}', count: {}, end: 300, exits: [exit{}]}}", end,
                           ends[end], 1 + text.draw_index(end < 2 ? 4 : 25), exit);
  }
  return text.format_scenario(
      fmt::format("levels: [{{id: ground, walkable: 'GEOMETRYCOLLECTION ({})'}}]\nexits:{}\nsources:{}\n",
                  fmt::join(walkable, ", "), exits, sources));
}

std::string make_gate_scenario(uint32_t seed, GateUse use) {
  ScenarioText text(seed);
  const double west = -text.draw_number(30, 95);
  const double east = text.draw_number(30, 95);
  const double height = text.draw_number(60, 120);
  const auto add_road = [&](const std::vector<Position>& line, bool is_oneway) {
    const uint32_t lane_count = 1 + text.draw_index(3);
    text.add_road(line, lane_count, is_oneway, text.draw_chance(0.7) ? 13.9 : text.draw_number(5, 25));
  };
  add_road({{west, 0}, {east, 0}}, text.draw_chance(0.3) && use != GateUse::kClosing);
  for (const double y : {-height, height}) add_road({{west, y}, {east, y}}, false);
  for (const double x : {west, east}) add_road({{x, -height}, {x, 0}, {x, height}}, false);
  for (int flow = 0; flow < 8; ++flow) {
    const auto [from_x, to_x] = flow % 2 == 0 ? std::pair(west, east) : std::pair(east, west);
    const Position from = flow < 2 ? Position{text.draw_number(-25, 25), 0}
                                   : Position{from_x, text.draw_number(-height, height)};
    text.add_flow(from, {to_x, text.draw_number(-height, height)}, 15, 60);
  }
  if (use == GateUse::kClosing) text.add_closure("gate", kGateCloseTime);
  for (double time = 0; use == GateUse::kAlternating && time < 100;) {
    text.add_closure("gate", time += text.draw_number(0.2, 10));
    text.add_opening("gate", time += text.draw_number(0.2, 15));
  }
  return text.format_scenario(
      fmt::format("levels: [{{id: ground, walkable: {}}}]\nexits: [{{id: exit, area: {}}}]\n{}",
                  format_rectangle(-5, -20, 5, 20), format_rectangle(-5, 19, 5, 20),
                  use == GateUse::kAbsent ? "" : "doors: [{id: gate, line: [[0, -20], [0, 15]]}]\n"));
}

std::string make_square_scenario(uint32_t seed) {
  ScenarioText text(seed);
  std::vector<Position> ends;
  for (int arm = 0; arm < 4; ++arm) {
    ends.push_back(make_polar(arm == 0 ? 12 : 60, arm * std::numbers::pi / 2 + text.draw_number(-0.4, 0.4)));
    text.add_road({{0, 0}, ends.back()}, 1, false);
  }
  for (int arm = 0; arm < 4; ++arm) text.add_flow(ends[arm], ends[(arm + 1 + text.draw_index(3)) % 4], 4, 30);
  const std::string square = format_rectangle(-15, -15, 15, 15);
  const std::string center = format_rectangle(-9, -9, 9, 9);
  const double radius = text.draw_chance(0.7) ? 0.15 : 0.25;
  return text.format_scenario(fmt::format(
      "levels: [{{id: ground, walkable: {0}}}]\n"
      "exits: [{{id: corner, area: {2}}}, {{id: side, area: {3}}}]\n"
      "zones: [{{id: center, area: {1}}}]\n"
      "profiles: [{{id: walker, speed: {{uniform: [0.8, 2.5]}}, radius: {4}}}]\n"
      "groups: [{{id: late, area: {0}, count: 200, profile: walker, start_delay: {{uniform: [0, 90]}}}},\n"
      "  {{id: waiting, area: {1}, count: {5}, profile: walker, via: [{{zone: center, until: 80}}], exits: "
      "[side]}}]\n"
      "sources: [{{id: born, area: {0}, count: 100, profile: walker, start: 0, end: 60}}]\n",
      square, center, format_rectangle(12, 12, 15, 15), format_rectangle(-15, -3, -14, 3), radius,
      50 + text.draw_index(350)));
}

}  // namespace throng
