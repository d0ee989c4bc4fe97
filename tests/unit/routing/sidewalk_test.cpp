#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "street_layout.h"
#include "support/halo_round.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using StreetPoint = ScenarioSketch::Point;

constexpr auto kMakeBox = ScenarioSketch::make_box;

/// A street from the origin with four bends of up to 100 degrees, and an exit across its end.
StreetLayout make_bent_street(uint32_t seed) {
  StreetLayout layout(seed);
  ScenarioSketch::Ring line = {{0, 0}, {60, 0}};
  for (int bend = 0; bend < 2; ++bend) {
    const double side = layout.draw_integer(0, 1) == 0 ? 1 : -1;
    line.push_back(
        {line.back().x + layout.draw_real(-6, 50), line.back().y + side * layout.draw_real(35, 60)});
    line.push_back({line.back().x + layout.draw_real(45, 70), line.back().y});
  }
  const int lane_count = layout.draw_integer(1, 2);
  layout.add_street(line, lane_count, layout.draw_real(1.2, 4));
  const auto [x, y] = line.back();
  layout.sketch.add_area("exits", "end", "ground", kMakeBox(x - 6, y - 12, x + 12, y + 12));
  return layout;
}

/// A straight street of 200 m along the x axis, with one lane in each direction.
StreetLayout make_straight_street(uint32_t seed, double sidewalk_width) {
  StreetLayout layout(seed);
  layout.add_street({{0, 0}, {200, 0}}, 1, sidewalk_width);
  return layout;
}

void add_end_exit(StreetLayout& layout) {
  layout.sketch.add_area("exits", "end", "ground", kMakeBox(195, -12, 212, 12));
}

/// Three by three streets with displaced junctions, which it appends to `junctions`, and an exit at a corner.
StreetLayout make_street_grid(uint32_t seed, std::vector<StreetPoint>& junctions) {
  StreetLayout layout(seed);
  for (int index = 0; index < 9; ++index) {
    const int row = index / 3;
    junctions.push_back({80 * (index % 3) + layout.draw_real(-12, 12), 70 * row + layout.draw_real(-12, 12)});
  }
  for (size_t index = 0; index < 3; ++index) {
    layout.add_street({junctions[3 * index], junctions[3 * index + 1], junctions[3 * index + 2]},
                      layout.draw_integer(1, 2), layout.draw_real(1.5, 3));
    layout.add_street({junctions[index], junctions[index + 3], junctions[index + 6]}, 1,
                      layout.draw_real(1.5, 3));
  }
  const auto [x, y] = junctions.back();
  layout.add_street({{x, y}, {x + 50, y}}, 1, 2);
  layout.sketch.add_area("exits", "end", "ground", kMakeBox(x + 45, y - 8, x + 60, y + 8));
  return layout;
}

TEST(SidewalkTest, WalkersStayOnTheirSideOfABentStreet) {
  for (const uint32_t seed : list_test_seeds(8)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout = make_bent_street(seed);
    layout.sketch.add_area("sources", "walkers", "ground", kMakeBox(0, -12, 30, 12), "count: 30, end: 120");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    EXPECT_LT(run.get_lane_share(), 0.002);
  }
}

TEST(SidewalkTest, WalkersDoNotDelayTheCarsOfABentStreet) {
  for (const uint32_t seed : list_test_seeds(3)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout = make_bent_street(seed);
    layout.sketch.add_item("vehicles", fmt::format("id: cars, count: 100, end: 240, from: {}",
                                                   layout.sketch.format_point({5, 0})));
    const double undisturbed_seconds = run_street_layout(layout).vehicle_seconds;
    layout.sketch.add_area("groups", "walkers", "ground", kMakeBox(0, -80, 200, 80), "count: 80");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    EXPECT_LE(run.vehicle_seconds, 1.02 * undisturbed_seconds);
  }
}

TEST(SidewalkTest, WalkersStartOnTheSidewalksOfAGridAndCrossAtItsJunctions) {
  constexpr double kJunctionRadius = 22;
  for (const uint32_t seed : list_test_seeds(6)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    std::vector<StreetPoint> junctions;
    StreetLayout layout = make_street_grid(seed, junctions);
    layout.sketch.add_area("groups", "residents", "ground", kMakeBox(-30, -30, 190, 170), "count: 80");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    EXPECT_EQ(run.lane_start_count, 0);
    const auto is_between_junctions = [&](const StreetPoint& point) {
      return std::ranges::none_of(junctions, [&](const StreetPoint& junction) {
        return std::hypot(point.x - junction.x, point.y - junction.y) < kJunctionRadius;
      });
    };
    EXPECT_LT(std::ranges::count_if(run.lane_positions, is_between_junctions), run.sample_count / 500);
    EXPECT_LT(run.seconds, 1.25 * run_street_layout(layout, false).seconds);
  }
}

TEST(SidewalkTest, WalkersUseACrossingBeforeOrBeyondAnExitOnTheOtherSide) {
  for (const uint32_t seed : list_test_seeds(8)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout = make_straight_street(seed, 2);
    const double crossing_x = layout.draw_real(115, 158);
    layout.sketch.add_area("exits", "house", "ground", kMakeBox(149, 4.5, 151, 6));
    layout.sketch.add_item("crossings",
                           fmt::format("id: zebra, at: {}", layout.sketch.format_point({crossing_x, 1})));
    layout.sketch.add_area("sources", "walkers", "ground", kMakeBox(0, -6, 20, -3.5), "count: 15, end: 90");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    ASSERT_FALSE(run.lane_positions.empty());
    double max_offset = 0;
    for (const StreetPoint& point : run.lane_positions)
      max_offset = std::max(max_offset, std::abs(point.x - crossing_x));
    EXPECT_LT(max_offset, 3) << crossing_x;
  }
}

TEST(SidewalkTest, WithoutACrossingWalkersCrossOnceByAShortWay) {
  constexpr size_t kWalkerCount = 15;
  for (const uint32_t seed : list_test_seeds(4)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout = make_straight_street(seed, 2);
    const double exit_x = layout.draw_real(100, 180);
    layout.sketch.add_area("exits", "house", "ground", kMakeBox(exit_x, 4.5, exit_x + 2, 6));
    layout.sketch.add_area("sources", "walkers", "ground", kMakeBox(0, -6, 20, -3.5),
                           fmt::format("count: {}, end: 90", kWalkerCount));
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    // 7 m take about 5.5 s at right angles, and 8 s at 45 degrees.
    EXPECT_LT(run.lane_positions.size(), 9 * kWalkerCount);
  }
}

TEST(SidewalkTest, WalkersPassObstaclesOnTheSidewalk) {
  for (const uint32_t seed : list_test_seeds(6)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout = make_straight_street(seed, 3);
    for (double x = 30; x < 180; x += layout.draw_real(12, 30))
      layout.add_obstacle(kMakeBox(x, -layout.draw_real(4, 5), x + layout.draw_real(0.2, 5), -3.6));
    add_end_exit(layout);
    layout.sketch.add_area("sources", "walkers", "ground", kMakeBox(0, -7, 20, -3.5), "count: 15, end: 90");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    EXPECT_LT(run.get_lane_share(), 0.002);
  }
}

TEST(SidewalkTest, WalkersGetPastWallsAndClosedDoorsAcrossTheSidewalks) {
  for (const uint32_t seed : list_test_seeds(8)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout = make_straight_street(seed, 1 + seed % 3);
    for (int index = 0; index < 6; ++index) {
      const double x = 30 + 25 * index + layout.draw_real(0, 15);
      const double side = layout.draw_integer(0, 1) == 0 ? 1 : -1;
      const double end_y = side * layout.draw_real(1.5, 4.2);
      if (index % 2 == 0) {
        layout.add_obstacle(
            kMakeBox(x, std::min(end_y, 8 * side), x + layout.draw_real(0.2, 8), std::max(end_y, 8 * side)));
        continue;
      }
      layout.sketch.add_door(fmt::format("fence-{}", index), "ground", {{x, end_y}, {x, 7 * side}});
      layout.sketch.add_item("events",
                             fmt::format("time: {}, close: fence-{}", layout.draw_integer(0, 60), index));
    }
    add_end_exit(layout);
    layout.sketch.add_area("groups", "walkers", "ground", kMakeBox(0, -7, 100, 7), "count: 30");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    EXPECT_LT(run.seconds, 1.35 * run_street_layout(layout, false).seconds);
  }
}

/// A road without sidewalks that turns left, with a footway beyond a verge on its right, joined to it every
/// 40 m.
StreetLayout make_road_with_footway(uint32_t seed) {
  StreetLayout layout(seed);
  const double offset = layout.draw_real(5.5, 7);
  const double length = layout.draw_real(100, 130);
  layout.add_street({{0, 0}, {length, 0}, {length, length}}, 1, 0);
  layout.add_footway({{0, -offset}, {length + offset, -offset}, {length + offset, length}}, 2);
  for (const double along : {10, 50, 90}) {
    layout.add_footway({{along, -offset}, {along, 0}}, 3);
    layout.add_footway({{length + offset, along}, {length, along}}, 3);
  }
  layout.sketch.add_area("exits", "end", "ground", kMakeBox(length - 5, length - 3, length + 9, length + 5));
  return layout;
}

TEST(SidewalkTest, WalkersPreferASeparateFootwayToTheShorterCarriageway) {
  for (const uint32_t seed : list_test_seeds(4)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout = make_road_with_footway(seed);
    layout.sketch.add_area("sources", "walkers", "ground", kMakeBox(0, -9, 30, 4), "count: 20, end: 120");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    EXPECT_LT(run.get_lane_share(), 0.01);
  }
}

TEST(SidewalkTest, ACrowdOverflowsASeparateFootway) {
  StreetLayout layout = make_road_with_footway(1);
  layout.sketch.add_area("groups", "crowd", "ground", kMakeBox(0, -9, 60, 4), "count: 1200");
  const StreetRun run = run_street_layout(layout);
  EXPECT_EQ(run.remaining_count, 0);
  EXPECT_GT(run.get_lane_share(), 0.4);
  EXPECT_LT(run.seconds, 1.15 * run_street_layout(layout, false).seconds);
}

TEST(SidewalkTest, WalkersTakeACarriagewayThatHasNoSidewalk) {
  StreetLayout layout = make_straight_street(1, 0.01);
  add_end_exit(layout);
  layout.sketch.add_area("groups", "walkers", "ground", kMakeBox(0, -4, 100, 4), "count: 30");
  const StreetRun run = run_street_layout(layout);
  EXPECT_EQ(run.lane_start_count, 30);
  EXPECT_NEAR(run.seconds, run_street_layout(layout, false).seconds, 0.1 * run.seconds);
}

TEST(SidewalkTest, AGroupFillsTheSidewalksBeforeTheCarriageway) {
  const auto count_lane_starts = [](int count) {
    StreetLayout layout = make_straight_street(2, 2);
    add_end_exit(layout);
    layout.sketch.add_area("groups", "crowd", "ground", kMakeBox(0, -6, 50, 6),
                           fmt::format("count: {}", count));
    return std::ranges::count_if(
        CrowdSimulation(layout.format_scenario()).get_entities(),
        [&](const Entity& agent) { return layout.is_in_lane(layout.locate_agent(agent)); });
  };
  // The centres on the sidewalks have about 2 x 50 m x 1.65 m, for 2 persons/m2; the lanes have 350 m2.
  EXPECT_EQ(count_lane_starts(300), 0);
  EXPECT_NEAR(count_lane_starts(600), 600 - 330, 30);
  EXPECT_NEAR(count_lane_starts(2000), 2000.0 * 350 / 530, 60);
}

TEST(SidewalkTest, AMassEvacuationFillsTheStreetAndTakesAsLongAsWithoutRoads) {
  for (const uint32_t seed : list_test_seeds(2)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    StreetLayout layout(seed);
    const double bend_y = layout.draw_real(-40, 40);
    layout.add_street({{0, 0}, {80, 0}, {110, bend_y}, {150, bend_y}}, 1, layout.draw_real(1.2, 2));
    layout.sketch.add_area("exits", "end", "ground", kMakeBox(145, bend_y - 8, 160, bend_y + 8));
    const std::string count = fmt::format("count: {}", layout.draw_integer(900, 1500));
    layout.sketch.add_area(seed % 2 == 0 ? "groups" : "sources", "crowd", "ground", kMakeBox(0, -6, 70, 6),
                           seed % 2 == 0 ? count : count + ", end: 100");
    const StreetRun run = run_street_layout(layout);
    EXPECT_EQ(run.remaining_count, 0);
    EXPECT_GT(run.get_lane_share(), 0.4);
    EXPECT_LT(run.seconds, 1.1 * run_street_layout(layout, false).seconds);
  }
}

TEST(SidewalkTest, WalkersReadNothingBeyondTheirReach) {
  std::vector<StreetPoint> junctions;
  StreetLayout layout = make_street_grid(1, junctions);
  layout.sketch.add_area("groups", "residents", "ground", kMakeBox(-30, -30, 100, 90), "count: 600");
  CrowdSimulation simulation(layout.format_scenario());
  const HaloRoundResults results = run_halo_rounds(simulation, HaloRanges(simulation.get_model()), 50, 300);
  EXPECT_THAT(results.differences, testing::IsEmpty());
  EXPECT_GT(results.compared_state_count, 0);
}

TEST(SidewalkTest, ACrossingOnNoRoadGetsAWarning) {
  StreetLayout layout = make_straight_street(1, 2);
  add_end_exit(layout);
  layout.sketch.add_area("groups", "walkers", "ground", kMakeBox(0, -6, 20, 6), "count: 3");
  layout.sketch.add_item("crossings", fmt::format("id: zebra, at: {}", layout.sketch.format_point({50, 5})));
  ThreadPool pool(1);
  std::vector<std::string> warnings;
  compile_world(parse_scenario(layout.format_scenario()), pool, warnings);
  EXPECT_THAT(warnings,
              testing::Contains(testing::ContainsRegex("'zebra': has no effect: .* is on no road")));
}

}  // namespace
}  // namespace throng
