#include "rotated_scenarios.h"

#include "scenario_text.h"
#include "support/compiled_world.h"

namespace throng {
namespace {

/// Adds a one-way ring through the points at `angles` and `radius`, in the sense of the driving side.
void add_roundabout(ScenarioText& text, const std::vector<double>& angles, double radius,
                    uint32_t lane_count) {
  std::vector<PlanePosition> line;
  for (size_t arm = 0; arm < angles.size(); ++arm) {
    const double next = arm + 1 < angles.size() ? angles[arm + 1] : angles[0] + 2 * std::numbers::pi;
    for (int part = 0; part < 4; ++part)
      line.push_back(make_polar(radius, std::lerp(angles[arm], next, part / 4.0)));
  }
  line.push_back(line.front());
  if (text.is_left_hand()) std::ranges::reverse(line);
  text.add_road(line, lane_count, true, 8.3, ", roundabout: true");
}

std::string format_fixed_signal(ScenarioText& text, const std::vector<std::string>& roads) {
  std::vector<std::string> phases;
  for (size_t arm = 0; arm < roads.size(); ++arm) {
    const std::string opposite = arm + 2 < roads.size() ? ", " + roads[arm + 2] : "";
    phases.push_back(
        fmt::format("{{roads: [{}{}], duration: {}}}", roads[arm], opposite, 8 + text.draw_index(30)));
  }
  return fmt::format("control: signal, offset: {}, phases: [{}]", text.draw_index(20),
                     fmt::join(phases, ", "));
}

}  // namespace

std::string make_controlled_junction_scenario(uint32_t seed) {
  ScenarioText text(seed);
  text.draw_orientation();
  const uint32_t control = text.draw_index(5);
  const double radius = control == 4 ? text.draw_number(8, 35) : 0;
  const uint32_t arm_count = 3 + text.draw_index(3);
  std::vector<double> angles;
  std::vector<std::string> roads;
  std::vector<PlanePosition> ends;
  for (uint32_t arm = 0; arm < arm_count; ++arm) {
    angles.push_back((arm + text.draw_number(-0.2, 0.2)) * 2 * std::numbers::pi / arm_count);
    ends.push_back(make_polar(radius + text.draw_number(60, 200), angles.back()));
    const uint32_t lane_count = text.draw_chance(0.3) ? 2 : 1;
    roads.push_back(text.add_road({make_polar(radius, angles.back()), ends.back()}, lane_count, false,
                                  text.draw_number(8, 20)));
  }
  if (control == 0) text.add_junction({0, 0}, "control: signal");
  if (control == 1) text.add_junction({0, 0}, format_fixed_signal(text, roads));
  if (control == 2)
    text.add_junction({0, 0}, fmt::format("control: priority, major: [{}, {}]", roads[0], roads[2]));
  if (control == 3) text.add_junction({0, 0}, "control: zipper");
  if (control == 4) add_roundabout(text, angles, radius, radius > 14 && text.draw_chance(0.4) ? 2 : 1);
  for (const PlanePosition& from : ends) {
    for (const PlanePosition& to : ends) {
      if (from != to) text.add_flow(from, to, 8, 20);
    }
  }
  text.add_temporary_closures(text.draw_index(3));
  return text.format_scenario();
}

std::string make_district_scenario(uint32_t seed) {
  ScenarioText text(seed);
  text.draw_orientation();
  constexpr uint32_t kLast = 3;
  const bool is_oneway = text.draw_chance(0.5);
  std::array<std::vector<double>, 2> coordinates = {std::vector{0.0}, std::vector{0.0}};
  for (std::vector<double>& axis : coordinates) {
    while (axis.size() <= kLast) axis.push_back(axis.back() + text.draw_number(25, 110));
  }
  // One-way streets alternate, and those of the border form a cycle.
  for (uint32_t index = 0; index <= kLast; ++index) {
    for (const size_t axis : {0, 1}) {
      std::vector<PlanePosition> line;
      for (const double coordinate : coordinates[axis]) {
        line.emplace_back()[axis] = coordinate;
        line.back()[1 - axis] = coordinates[1 - axis][index];
      }
      if ((index + axis) % 2 == 1) std::ranges::reverse(line);
      const uint32_t lane_count = text.draw_chance(0.25) ? 2 : 1;
      text.add_road(line, lane_count, is_oneway, 13.9, text.draw_chance(0.3) ? ", priority: 1" : "");
    }
  }
  const auto draw_position = [&] {
    return PlanePosition{text.draw_number(0, coordinates[0].back()),
                         text.draw_number(0, coordinates[1].back())};
  };
  for (int flow = 0; flow < 20; ++flow) {
    const PlanePosition from = draw_position();
    text.add_flow(from, draw_position(), 25, 0);
  }
  text.add_temporary_closures(text.draw_index(3));
  return text.format_scenario();
}

std::string make_single_track_scenario(uint32_t seed) {
  ScenarioText text(seed);
  text.draw_orientation();
  std::vector<PlanePosition> ends;
  for (int arm = 0; arm < 3; ++arm) {
    ends.push_back(make_polar(text.draw_number(40, 350), arm * 2.1 + text.draw_number(-0.4, 0.4)));
    text.add_road({{0, 0}, ends.back()}, 1, false, text.draw_number(5, 14),
                  arm == 0 || text.draw_chance(0.6) ? ", single_track: true" : "");
  }
  for (int flow = 0; flow < 6; ++flow) {
    const double fraction = text.draw_number(0.3, 1);
    const PlanePosition& end = ends[flow % 3];
    text.add_flow({end[0] * fraction, end[1] * fraction}, ends[(flow + 1 + flow / 3) % 3], 20, 30);
  }
  text.add_temporary_closures(text.draw_index(3));
  return text.format_scenario();
}

std::string make_divided_scenario(uint32_t seed, RoadDivision division) {
  ScenarioText text(seed);
  ScenarioText cuts(~seed);
  text.draw_orientation();
  const double block = 40 + text.draw_index(100);
  std::vector<std::string> doors;
  for (int road = 0; road < 4; ++road) {
    const auto make_position = [&](double along, double aside = 0) {
      const double across = (road / 2 == 0 ? 0 : block) + aside;
      return road % 2 == 0 ? PlanePosition{along, across} : PlanePosition{across, along};
    };
    const uint32_t lane_count = text.draw_chance(0.3) ? 2 : 1;
    const std::array<double, 4> stops = {-100, 0, block, block + 100};
    for (size_t stop = 0; stop + 1 < stops.size(); ++stop) {
      double start = stops[stop];
      for (double cut = start; (cut += 2 + cuts.draw_index(39)) < stops[stop + 1] - 2;) {
        if (division == RoadDivision::kCut)
          text.add_road({make_position(std::exchange(start, cut)), make_position(cut)}, lane_count, false);
        if (division != RoadDivision::kOpenDoors || !cuts.draw_chance(0.5)) continue;
        doors.push_back(fmt::format("{{id: door{}, line: [[{:.3f}], [{:.3f}]]}}", doors.size(),
                                    fmt::join(text.rotate_position(make_position(cut + 0.25, -1)), ", "),
                                    fmt::join(text.rotate_position(make_position(cut + 0.25, 1)), ", ")));
      }
      text.add_road({make_position(start), make_position(stops[stop + 1])}, lane_count, false);
    }
    text.add_flow(make_position(text.draw_number(-100, -10)), {block, block + 90}, 20, 20);
    text.add_flow(make_position(block + text.draw_number(10, 100)), {text.draw_number(-100, -10), 0}, 20, 20);
  }
  return text.format_scenario(
      fmt::format("levels: [{{id: ground, walkable: {}}}]\nexits: [{{id: exit, area: {}}}]\ndoors: [{}]\n",
                  format_rectangle(-300, -300, 300, 300), format_rectangle(290, 290, 300, 300),
                  fmt::join(doors, ",\n  ")));
}

}  // namespace throng
