// What the road compiler makes of junctions, controls, restrictions and cuts.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "base/error.h"
#include "compiler/compiler.h"
#include "scenario_text.h"
#include "support/compiled_world.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Four roads of 200 m that meet at the origin, with a car from each of them.
std::string make_four_arms(std::string_view sections, std::string_view west_east_keys = "") {
  return kRemoteLevel + fmt::format(R"yaml(
roads:
  - {{id: west, line: [[-200, 0], [0, 0]], {1}}}
  - {{id: east, line: [[0, 0], [200, 0]], {1}}}
  - {{id: south, line: [[0, -200], [0, 0]]}}
  - {{id: north, line: [[0, 0], [0, 200]]}}
vehicles:
  - {{id: eastbound, count: 1, from: [-100, 0], to: [150, 0]}}
  - {{id: northbound, count: 1, from: [0, -100], to: [0, 150]}}
{0}
)yaml",
                                    sections, west_east_keys);
}

/// The controls of the junctions at which at least two streets end.
std::vector<JunctionControl> list_controls(const std::string& yaml) {
  const TrafficRun run(yaml);
  std::vector<JunctionControl> controls;
  for (const Junction& junction : run.get_network().junctions) {
    if (junction.streets.count > 1) controls.push_back(junction.control);
  }
  return controls;
}

std::string get_compile_error(const std::string& yaml) {
  try {
    compile_test_world(yaml);
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

std::vector<std::string> list_compile_warnings(const std::string& yaml) {
  ThreadPool pool(1);
  std::vector<std::string> warnings;
  compile_world(parse_scenario(yaml), pool, warnings);
  return warnings;
}

/// The second in which each vehicle arrives, by ID.
std::vector<double> list_arrival_seconds(const std::string& yaml) {
  TrafficRun run(yaml);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  std::vector<double> seconds;
  for (const auto& [id, trip] : run.get_trips())
    seconds.push_back(static_cast<double>(trip.removal_tick) / kTicksPerSecond);
  return seconds;
}

TEST(JunctionControls, TheDefaultDependsOnThePrioritiesAndTheCrossings) {
  EXPECT_THAT(list_controls(make_four_arms("")), ElementsAre(JunctionControl::kActuatedSignal));
  EXPECT_THAT(list_controls(make_four_arms("", "priority: 2")), ElementsAre(JunctionControl::kPriority));
  EXPECT_THAT(list_controls(kRemoteLevel + "roads: [{id: a, line: [[-99, 0], [0, 0], [99, 0]], oneway: true},"
                                           " {id: b, line: [[-99, 50], [0, 0]], oneway: true}]\n"
                                           "vehicles: [{id: c, count: 1, from: [-99, 0], to: [99, 0]},"
                                           " {id: d, count: 1, from: [-99, 50], to: [99, 0]}]"),
              ElementsAre(JunctionControl::kZipper));
}

TEST(JunctionControls, AnEntryAppliesToTheNearestJunctionWithin30Metres) {
  const auto add_signal = [](double x) {
    return make_four_arms(
        fmt::format(
            "junctions: [{{id: j, at: [{}, 0], control: signal}}, {{id: k, at: [0, 9], control: priority}}]",
            x),
        "priority: 2");
  };
  EXPECT_THAT(list_controls(add_signal(-25)), ElementsAre(JunctionControl::kActuatedSignal));
  EXPECT_THAT(list_controls(add_signal(-60)), ElementsAre(JunctionControl::kPriority));
}

TEST(JunctionControls, TheMajorRoadPassesFirst) {
  const auto is_eastbound_first = [](std::string_view keys) {
    const std::vector<double> seconds = list_arrival_seconds(
        make_four_arms(fmt::format("junctions: [{{id: j, at: [0, 0], control: priority, {}}}]", keys)));
    return seconds[0] < seconds[1];
  };
  EXPECT_TRUE(is_eastbound_first("major: [west, east]"));
  EXPECT_TRUE(is_eastbound_first("minor: south"));
  EXPECT_FALSE(is_eastbound_first("major: [south, north]"));
  EXPECT_FALSE(is_eastbound_first("minor: [west, east]"));
}

TEST(JunctionControls, AFixedTimeSignalFollowsItsPhasesAndItsOffset) {
  const auto list_seconds = [](int offset) {
    return list_arrival_seconds(
        make_four_arms(fmt::format("junctions: [{{id: j, at: [0, 0], control: signal, offset: {}, phases: "
                                   "[{{roads: [west, east], duration: 30}},"
                                   " {{duration: 10}}, {{roads: [south, north], duration: 60}}]}}]",
                                   offset)));
  };
  // The trip takes 18 s at the speed limit, and 14 s from rest at the stop line.
  EXPECT_THAT(list_seconds(0), ElementsAre(testing::DoubleNear(18, 2), testing::DoubleNear(40 + 14, 2)));
  EXPECT_THAT(list_seconds(50), ElementsAre(testing::DoubleNear(50 + 14, 2), testing::DoubleNear(18, 2)));
}

TEST(JunctionControls, FaultyEntriesAreRefused) {
  const auto get_error = [](std::string_view keys) {
    return get_compile_error(make_four_arms(fmt::format("junctions: [{{id: j, at: [0, 0], {}}}]", keys)));
  };
  EXPECT_THAT(get_error("control: signal, phases: [{roads: [west, east, south], duration: 9}]"),
              HasSubstr("'j': road 'north' enters the junction, but no phase gives it green"));
  EXPECT_THAT(get_error("control: signal, phases: [{roads: [west, east, south, north], duration: 9}]},"
                        " {id: k, at: [3, 0], control: signal, phases: [{roads: west, duration: 9}]"),
              HasSubstr("'k': 'j' is in the same junction"));
  EXPECT_THAT(get_error("control: zipper, major: west"), HasSubstr("need 'control: priority'"));
  EXPECT_THAT(get_error("control: priority, major: west, minor: west"), HasSubstr("road 'west' is in both"));
  EXPECT_THAT(get_error("control: priority, phases: [{duration: 9}]"), HasSubstr("need 'control: signal'"));
  EXPECT_THAT(get_error("control: signal, offset: 3"), HasSubstr("'offset' needs 'phases'"));
  EXPECT_THAT(get_error("control: priority, major: wets"), HasSubstr("no road has the ID"));
}

/// A car from the south can turn left into `west`, or drive 600 m farther round the block.
std::string make_restricted_block(std::string_view restrictions) {
  return kRemoteLevel + fmt::format(R"yaml(
roads:
  - {{id: south, line: [[0, -400], [0, -20]]}}
  - {{id: stub, line: [[0, -20], [0, 0]]}}
  - {{id: block, line: [[0, 0], [0, 300], [-200, 300], [-200, 0]]}}
  - {{id: west, line: [[0, 0], [-200, 0], [-400, 0]]}}
vehicles: [{{id: car, count: 1, from: [0, -350], to: [-380, 0]}}]
turn_restrictions: [{}]
)yaml",
                                    restrictions);
}

TEST(TurnRestrictions, ACarTakesTheLegalRoute) {
  EXPECT_NEAR(list_arrival_seconds(make_restricted_block(""))[0], 730 / 13.9, 4);
  for (const std::string_view restriction :
       {"{id: r, from: stub, to: west}", "{id: r, from: stub, to: block, only: true}",
        "{id: r, from: south, via: stub, to: west}",
        "{id: r, from: south, via: [stub], to: block, only: true}"})
    EXPECT_NEAR(list_arrival_seconds(make_restricted_block(restriction))[0], 1330 / 13.9, 4) << restriction;
  for (const std::string_view restriction :
       {"{id: r, from: west, to: stub}", "{id: r, from: block, to: west, at: [0, 0]}"})
    EXPECT_NEAR(list_arrival_seconds(make_restricted_block(restriction))[0], 730 / 13.9, 4) << restriction;
}

TEST(TurnRestrictions, ARestrictionFromARoadToItselfForbidsTheUTurn) {
  const auto count_movements = [](std::string_view sections) {
    return TrafficRun(make_four_arms(sections)).get_network().movements.size();
  };
  EXPECT_EQ(count_movements("turn_restrictions: [{id: r, from: west, to: west, at: [0, 0]}]"),
            count_movements("") - 1);
}

TEST(TurnRestrictions, FaultyRestrictionsAreRefused) {
  EXPECT_THAT(get_compile_error(make_restricted_block("{id: r, from: south, to: west}")),
              HasSubstr("'r': road 'south' does not lead to road 'west'"));
  EXPECT_THAT(get_compile_error(make_restricted_block("{id: r, from: block, to: west}")),
              HasSubstr("at 2 vertices; select one with 'at'"));
  EXPECT_THAT(get_compile_error(make_restricted_block("{id: r, from: south, to: stub}")),
              HasSubstr("'car': no road leads from"));
}

/// A one-way trunk of `via_count` roads, each `length` long with a side road at its end. Cars enter from
/// `west` and `south`. `turn` is the short way from its end to their destination, and `loop` the long one.
std::string make_restricted_trunk(uint32_t seed, int via_count, double length, bool is_only) {
  ScenarioText text(seed);
  text.draw_orientation();
  const double end = via_count * length;
  const std::string west = text.add_road({{-200, 0}, {0, 0}}, 1, true);
  text.add_road({{0, -200}, {0, 0}}, 1, true);
  std::vector<std::string> via_roads;
  for (int index = 0; index < via_count; ++index) {
    const double x = (index + 1) * length;
    via_roads.push_back(text.add_road({{x - length, 0}, {x, 0}}, 1 + seed % 2, true));
    text.add_road({{x, -100}, {x, 0}}, 1, true);
  }
  const std::string turn = text.add_road({{end, 0}, {end, 100}}, 1, true);
  const std::string loop = text.add_road({{end, 0}, {end + 300, 0}, {end + 300, 100}, {end, 100}}, 1, true);
  text.add_road({{end, 100}, {end, 300}}, 1, true);
  text.add_flow({-180, 0}, {end, 300}, 10, 30);
  text.add_flow({0, -180}, {end, 300}, 10, 30);
  for (int index = 1; index <= via_count; ++index) text.add_flow({index * length, -90}, {end, 300}, 1, 0);
  // The closure revokes grants, and parks the cars on the trunk.
  text.add_closure(turn, 20);
  text.add_closure(loop, 20);
  text.add_opening(turn, 50);
  text.add_opening(loop, 55);
  return text.format_scenario(
      kRemoteLevel + fmt::format("turn_restrictions: [{{id: r, from: {}, via: [{}], to: {}, only: {}}}]\n",
                                 west, fmt::join(via_roads, ", "), is_only ? loop : turn, is_only));
}

TEST(TurnRestrictions, ARestrictionOverSeveralJunctionsAppliesOnlyToCarsFromItsFirstRoad) {
  for (const uint32_t seed : list_test_seeds(6)) {
    const int via_count = 1 + static_cast<int>(seed % 3);
    const double length = seed % 4 < 2 ? 25 : 150;
    TrafficRun run(make_restricted_trunk(seed, via_count, length, seed % 5 < 2));
    run.enable_isolation_check(97);
    std::set<EntityId> on_loop;
    run.run_to_end([&](const Entity& vehicle) {
      const auto [x, y] = run.locate_entity(vehicle);
      if (std::hypot(x, y) > via_count * length + 305) on_loop.insert(vehicle.id);
    });
    EXPECT_EQ(run.count_unfinished(), 0) << "seed " << seed;
    EXPECT_THAT(on_loop, testing::ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8, 9)) << "seed " << seed;
  }
}

TEST(RoadLanes, LeftHandTrafficKeepsToTheLeft) {
  for (const auto& [side, expected_y] : {std::pair{"right", -1.75}, {"left", 1.75}}) {
    TrafficRun run(kRemoteLevel +
                   fmt::format("driving_side: {}\nroads: [{{id: road, line: [[0, 0], [200, 0]]}}]\n"
                               "vehicles: [{{id: car, count: 1, from: [20, 0], to: [180, 0]}}]",
                               side));
    run.advance_to(50);
    EXPECT_NEAR(run.locate_entity(run.list_vehicles().at(0)).y, expected_y, 0.01) << side;
  }
}

TEST(RoadLanes, RoadsThatCrossWithoutAVertexShareAJunctionUnlessOneIsABridge) {
  const auto count_junctions = [](double elevation) {
    return TrafficRun(fmt::format(R"yaml(
levels: [{{id: ground, walkable: {0}}}, {{id: deck, elevation: {1}, walkable: {0}}}]
exits: [{{id: exit, level: ground, area: {0}}}]
roads:
  - {{id: below, level: ground, line: [[0, -100], [0, 100]], oneway: true}}
  - {{id: west, level: ground, line: [[-100, 0], [-20, 0]], oneway: true}}
  - {{id: bridge, level: deck, line: [[-20, 0], [20, 0]], oneway: true}}
  - {{id: east, level: ground, line: [[20, 0], [100, 0]], oneway: true}}
vehicles: [{{id: a, count: 1, from: [-90, 0], to: [90, 0]}}, {{id: b, count: 1, from: [0, -90], to: [0, 90]}}]
)yaml",
                                  format_rectangle(200, 200, 210, 210), elevation))
        .get_network()
        .junctions.size();
  };
  EXPECT_EQ(count_junctions(1), 1);
  EXPECT_EQ(count_junctions(5), 0);
}

/// A road of 600 m that a side road joins every 6 m.
std::string make_close_node_scenario() {
  ScenarioText text(1);
  std::vector<PlanePosition> line = {{-100, 0}};
  for (int x = 0; x <= 600; x += 6) {
    line.push_back({1.0 * x, 0});
    text.add_road({{1.0 * x, -100}, line.back()}, 1, true);
    text.add_flow({1.0 * x, -90}, {700, 0}, 1, 0);
  }
  line.push_back({700, 0});
  text.add_road(line, 1, true);
  return text.format_scenario();
}

TEST(RoadLanes, ALongChainOfCloseNodesIsDividedIntoBoundedJunctionsWithAWarning) {
  const TrafficRun run(make_close_node_scenario());
  EXPECT_LT(std::ranges::max(run.get_network().turns, {}, &Turn::length_mm).length_mm, 420'000);
  EXPECT_THAT(list_compile_warnings(make_close_node_scenario()),
              testing::Contains(HasSubstr("leave no room for a car")));
}

// Junctions whose turns overlap merge up to 400 m, and others up to 150 m.
TEST(KnownIssueTest, NoTurnOfALongChainOfCloseNodesExceeds170Metres) {
  const TrafficRun run(make_close_node_scenario());
  const auto max_length_mm = std::ranges::max(run.get_network().turns, {}, &Turn::length_mm).length_mm;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_length_mm, 170'000), "max_length_mm");
}

/// A random tree of roads. With `is_cut`, each is drawn in pieces, in a random order and direction.
std::string make_cut_tree(uint32_t seed, bool is_cut) {
  ScenarioText text(seed);
  ScenarioText cuts(~seed);
  text.draw_orientation();
  std::vector<PlanePosition> nodes = {{0, 0}};
  std::vector<std::tuple<double, std::vector<PlanePosition>, uint32_t, double>> pieces;
  for (int road = 0; road < 6; ++road) {
    const PlanePosition start = nodes[text.draw_index(nodes.size())];
    const PlanePosition step =
        make_polar(text.draw_number(30, 200), text.draw_number(0, 2 * std::numbers::pi));
    const auto make_position = [&](double share) {
      return PlanePosition{start[0] + share * step[0], start[1] + share * step[1]};
    };
    const uint32_t lane_count = 1 + text.draw_index(2);
    const double speed_limit = text.draw_number(8, 20);
    for (double share = 0; share < 1;) {
      double end = is_cut ? share + cuts.draw_number(0.02, 0.4) : 1;
      if (end > 0.98) end = 1;
      std::vector line = {make_position(std::exchange(share, end)), make_position(end)};
      if (is_cut && cuts.draw_chance(0.5)) std::ranges::reverse(line);
      pieces.emplace_back(cuts.draw_number(0, 1), line, lane_count, speed_limit);
    }
    nodes.push_back(make_position(1));
    text.add_flow(make_position(text.draw_number(0.2, 0.8)), nodes[text.draw_index(nodes.size())], 10, 10);
  }
  std::ranges::sort(pieces);
  for (const auto& [order, line, lane_count, speed_limit] : pieces)
    text.add_road(line, lane_count, false, speed_limit);
  return text.format_scenario();
}

TEST(RoadLanes, CuttingRotatedRoadsChangesNoLaneAndNoTurn) {
  for (const uint32_t seed : list_test_seeds(20)) {
    const TrafficRun whole(make_cut_tree(seed, false));
    const TrafficRun cut(make_cut_tree(seed, true));
    for (const std::string_view name : {"road.segments", "road.lanes", "road.turns", "road.conflicts",
                                        "road.priorities", "road.junctions", "road.speed_limits"}) {
      EXPECT_TRUE(std::ranges::equal(whole.get_model().get_world().get_file().get_section_bytes(name),
                                     cut.get_model().get_world().get_file().get_section_bytes(name)))
          << name << ", seed " << seed;
    }
  }
}

}  // namespace
}  // namespace throng
