#include "random_sketch.h"

// Whoever has an open route leaves, also from the line of a barrier and past one that is closed.

namespace throng {
namespace {

constexpr auto make_box = ScenarioSketch::make_box;

/// Two rooms of 10 x 10 m, with a wall from x = 0 to 0.2 that is open from y = -1 to 1.
void add_two_rooms(ScenarioSketch& sketch) {
  sketch.add_level("floor", 0, {make_box(-10, -5, 10, 5), make_box(0, -6, 0.2, -1), make_box(0, 1, 0.2, 6)});
}

void expect_nobody_trapped(const ScenarioSketch& sketch) {
  EXPECT_EQ(run_sketch(sketch, true).trapped_count, 0) << sketch.format_scenario(600);
}

TEST(Barriers, AgentOnTheEdgeOfABlockedConnectorLeaves) {
  for (const uint32_t seed : list_test_seeds(40)) {
    RandomSketch sketch(seed);
    sketch.add_level("lower", 0, {make_box(-20, -5, -9, 5)});
    sketch.add_level("upper", 4,
                     {{{0, -5}, {10, -5}, {10, 5}, {0, 5}, {0, 0.3}, {0, 0.1}, {0, -0.1}, {0, -0.3}}});
    sketch.add_connector("flight", seed % 2 == 0 ? "escalator" : "stairs", "lower", -9, "upper", 0, -0.5,
                         0.5);
    if (seed % 2 == 1) sketch.add_closure("flight");
    sketch.add_area("exits", "out", "upper", make_box(9, -5, 10, 5));
    sketch.add_individuals("rider", "upper",
                           {{sketch.draw_length(0.1, 0.2) / 100, sketch.draw_length(-0.3, 0.3)}});
    expect_nobody_trapped(sketch);
  }
}

TEST(Barriers, RidersPassABollardAtTheEndOfAnEscalator) {
  for (const uint32_t seed : list_test_seeds(8)) {
    RandomSketch sketch(seed);
    const double x = sketch.draw_length(0.05, 0.35);
    sketch.add_level("upper", 3, {make_box(-14, -4, -6, 4)});
    sketch.add_level("lower", 0, {make_box(-3, -5, 10, 5), make_box(x, -0.05, x + 0.1, 0.05)});
    sketch.add_connector("escalator", "escalator", "upper", -6, "lower", 0, -1, 1);
    sketch.add_area("exits", "out", "lower", make_box(9, -5, 10, 5));
    sketch.add_area("groups", "riders", "upper", make_box(-13, -3, -7, 3), "count: 60");
    expect_nobody_trapped(sketch);
  }
}

TEST(Barriers, AgentOnTheLineOfAClosingDoorLeaves) {
  for (const uint32_t seed : list_test_seeds(96)) {
    RandomSketch sketch(seed);
    add_two_rooms(sketch);
    const double x = seed % 5 % 3 * 0.1;
    const double sign = seed / 3 % 2 == 0 ? 1 : -1;
    const std::string limit = seed / 6 % 2 == 0 ? "flow_limit: 1.3" : "";
    const bool has_two_leaves = seed / 12 % 2 == 0;
    sketch.add_door("door", "floor", {{x, -sign}, {x, has_two_leaves ? 0 : sign}}, limit);
    sketch.add_closure("door");
    if (has_two_leaves) {
      sketch.add_door("leaf", "floor", {{x, 0}, {x, sign}}, limit);
      sketch.add_closure("leaf");
    }
    sketch.add_area("exits", "west", "floor", make_box(-10, -5, -9, 5));
    sketch.add_area("exits", "east", "floor", make_box(9, -5, 10, 5));
    sketch.add_individuals("visitor", "floor",
                           {{x, seed / 24 % 2 == 0 ? 0 : sketch.draw_length(-0.84, 0.84)}});
    expect_nobody_trapped(sketch);
  }
}

TEST(Barriers, AgentAvoidsAGapThatTheBorderOfAnAreaDivides) {
  for (const uint32_t seed : list_test_seeds(40)) {
    RandomSketch sketch(seed);
    const double gap = sketch.draw_length(0.2, 0.32);
    const double depth = sketch.draw_length(0.16, 0.26);
    const double end = seed % 4 < 2 ? 0 : sketch.draw_length(-0.3, 1);
    sketch.add_level("floor", 0, {make_box(-10, -7, 0, 5), make_box(-gap - 0.3, -0.4, -gap, 0)});
    if (seed % 2 == 0) {
      sketch.add_area("exits", "out", "floor", make_box(-depth - 0.02, -6, 0, std::min(end, 0.0)));
    } else {
      sketch.add_area("zones", "strip", "floor", make_box(-depth, -5, 0, end));
      sketch.add_area("exits", "out", "floor", make_box(-0.6, -7, 0, -6));
    }
    sketch.add_individuals("visitor", "floor", {{-sketch.draw_length(0.16, 0.5), 3}});
    const SketchOutcome outcome = run_sketch(sketch, true);
    ASSERT_EQ(outcome.removal_ticks.size(), 1) << sketch.format_scenario(600);
    EXPECT_LT(outcome.get_time_s(), 30) << sketch.format_scenario(600);
  }
}

TEST(Barriers, AreaThatReachesPastAClosedDoorStallsNobody) {
  for (const uint32_t seed : list_test_seeds(40)) {
    RandomSketch sketch(seed);
    add_two_rooms(sketch);
    const double skew = seed % 4 < 2 ? 0 : sketch.draw_length(-0.1, 0.1);
    sketch.add_door("door", "floor", {{0.1 - skew, -1}, {0.1 + skew, 1}});
    sketch.add_closure("door");
    sketch.add_area("exits", "west", "floor", make_box(-10, -5, -9, 5));
    const bool is_zone = seed % 5 != 0;
    sketch.add_area(is_zone ? "zones" : "exits", "room", "floor",
                    make_box(sketch.draw_length(-0.2, 0.1), -5, 10, 5));
    sketch.add_item("profiles", fmt::format("id: adult, radius: {}",
                                            seed % 2 == 0 ? 0.15 : sketch.draw_length(0.15, 0.3)));
    sketch.add_area("groups", "visitors", "floor", make_box(-4, -4, -1, 4),
                    is_zone ? "count: 6, via: [room]" : "count: 6");
    expect_nobody_trapped(sketch);
  }
}

TEST(Barriers, AreaThatAnObliqueClosedDoorCutsStallsNobody) {
  for (const uint32_t seed : list_test_seeds(120)) {
    RandomSketch sketch(seed);
    sketch.add_level("floor", 0, {make_box(-8, -4, 8, 4)});
    const double skew = std::array{0.0, 0.05, 0.1, 0.3, 2.0}[seed % 5];
    sketch.add_door("door", "floor", {{-skew, -4}, {skew, 4}}, seed % 2 == 0 ? "flow_limit: 1" : "");
    sketch.add_closure("door");
    sketch.add_area("exits", "west", "floor", make_box(-8, -1, -7.5, 1));
    const bool is_zone = seed % 7 > 1;
    const double x = -sketch.draw_length(0, 0.3);
    const double y = sketch.draw_length(-4, 0);
    sketch.add_area(is_zone ? "zones" : "exits", "area", "floor",
                    make_box(x, y, 3, y + sketch.draw_length(1, 5)));
    sketch.add_individuals("visitor", "floor", {{-4, sketch.draw_length(-3.5, 3.5)}},
                           is_zone ? "via: [area]" : "exits: [area]");
    const SketchOutcome outcome = run_sketch(sketch, true);
    EXPECT_TRUE(outcome.removal_ticks.size() == 1 && outcome.get_time_s() < 30)
        << "seed " << seed << "\n"
        << sketch.format_scenario(600);
  }
}

TEST(Barriers, GroupVisitsACornerOfAZonePastAClosedDoorWithoutLongDelay) {
  for (const double depth : {0.17, 0.18, 0.19, 0.2}) {
    ScenarioSketch sketch(0);
    sketch.add_level("floor", 0, {make_box(-8, -4, 8, 4)});
    sketch.add_door("door", "floor", {{-2, -4}, {2, 4}});
    sketch.add_item("events", "time: 0, close: door");
    sketch.add_area("exits", "west", "floor", make_box(-8, -1, -7.5, 1));
    sketch.add_area("zones", "zone", "floor", make_box(-depth * std::hypot(1, 0.5), -2.2, 2.6, 0));
    sketch.add_area("groups", "visitors", "floor", make_box(-7, -4, -2, 4), "count: 6, via: [zone]");
    EXPECT_LT(run_sketch(sketch).get_time_s(), 90) << "depth " << depth;
  }
}

TEST(Barriers, ClosedDoorOfAFullShelterTrapsNobodyInTheHall) {
  for (const uint32_t seed : list_test_seeds(6)) {
    RandomSketch sketch(seed);
    add_two_rooms(sketch);
    sketch.add_door("door", "floor", {{0.1, -1}, {0.1, 1}});
    sketch.add_closure("door", sketch.draw_length(4, 9));
    sketch.add_area("exits", "shelter", "floor", make_box(-sketch.draw_length(0.3, 0.5), -1.4, 0.1, 1.4),
                    "capacity: 10");
    sketch.add_area("exits", "street", "floor", make_box(-10, -5, -9.6, -3));
    sketch.add_area("groups", "visitors", "floor", make_box(-4, -4, -1, 4), "count: 40");
    expect_nobody_trapped(sketch);
  }
}

TEST(Barriers, CorridorStaysOpenInFrontOfAClosedSideDoor) {
  for (const uint32_t seed : list_test_seeds(18)) {
    RandomSketch sketch(seed);
    const double width = sketch.draw_length(0.8, 1.6);
    sketch.add_level(
        "floor", 0,
        {{{-10, 0}, {-0.5, 0}, {-0.5, -1}, {0.5, -1}, {0.5, 0}, {10, 0}, {10, width}, {-10, width}}});
    const bool has_two_leaves = seed % 4 == 0;
    sketch.add_door("door", "floor", {{-0.5, -0.1}, {has_two_leaves ? 0 : 0.5, -0.1}},
                    seed % 2 == 0 ? "" : "flow_limit: 1");
    sketch.add_closure("door");
    if (has_two_leaves) {
      sketch.add_door("leaf", "floor", {{0, -0.1}, {0.5, -0.1}});
      sketch.add_closure("leaf");
    }
    sketch.add_area("exits", "side", "floor", make_box(-0.5, -1, 0.5, width - sketch.draw_length(0.2, 0.6)));
    sketch.add_area("exits", "far", "floor", make_box(9, 0, 10, width));
    sketch.add_area("groups", "visitors", "floor", make_box(-9, 0, -2, width), "count: 12");
    const SketchOutcome outcome = run_sketch(sketch, true);
    EXPECT_EQ(outcome.removal_ticks.size(), 12) << sketch.format_scenario(600);
    for (const auto& [exit, count] : outcome.total.exit_counts.get_entries())
      EXPECT_EQ(exit, 1) << count << " agents passed the closed door\n" << sketch.format_scenario(600);
  }
}

TEST(Barriers, DoorBesideAnExitActsOnlyOnThoseWhoCrossIt) {
  for (const uint32_t seed : list_test_seeds(9)) {
    RandomSketch sketch(seed);
    const double x = -sketch.draw_length(1.1, 1.7);
    sketch.add_level("floor", 0,
                     {make_box(-14, -2, 0, 4), make_box(-15, 0, x, 0.2), make_box(x + 1, 0, 1, 0.2)});
    sketch.add_area("exits", "out", "floor", make_box(-1, -2, 0, 0));
    sketch.add_door("door", "floor", {{x, 0}, {x + 1, 0}});
    sketch.add_area("groups", "room", "floor", make_box(-4, 1, 0, 4), "count: 8");
    sketch.add_area("groups", "corridor", "floor", make_box(-14, -2, -4, 0), "count: 30");
    EXPECT_NEAR(run_sketch(sketch).count_door_crossings(), 8, 2) << sketch.format_scenario(600);
    sketch.add_closure("door");
    EXPECT_EQ(run_sketch(sketch, true).trapped_count, 8) << sketch.format_scenario(600);
  }
}

TEST(Barriers, AgentWalksRoundAClosedDoorJustInsideAnExit) {
  for (const uint32_t seed : list_test_seeds(24)) {
    RandomSketch sketch(seed);
    const double x = -2 + sketch.draw_length(0.02, 0.25);
    sketch.add_level("floor", 0, {make_box(-10, -6, 0, 6)});
    sketch.add_area("exits", "out", "floor", make_box(-2, -1, 0, 1));
    sketch.add_door("door", "floor", {{x, -2.5}, {x, 0.5}}, seed % 2 == 0 ? "flow_limit: 0.5" : "");
    sketch.add_closure("door");
    sketch.add_individuals("visitor", "floor", {{-8, sketch.draw_length(-1.5, 0.5)}});
    const SketchOutcome outcome = run_sketch(sketch, true);
    ASSERT_EQ(outcome.removal_ticks.size(), 1) << sketch.format_scenario(600);
    EXPECT_LT(outcome.get_time_s(), 20) << sketch.format_scenario(600);
  }
}

TEST(Barriers, AgentsWhoWaitInAnExitLeaveAfterItsDoorClosesBehindThem) {
  for (const uint32_t seed : list_test_seeds(9)) {
    RandomSketch sketch(seed);
    const double x = -sketch.draw_length(1, 4);
    sketch.add_level("floor", 0, {make_box(-10, -6, 0, 6)});
    sketch.add_area("exits", "out", "floor", make_box(x, -2, 0, 2));
    sketch.add_area("zones", "lobby", "floor", make_box(x + 0.3, -1.7, 0, 1.7));
    sketch.add_door("door", "floor", {{x, -2}, {x, 2}});
    sketch.add_closure("door", 30);
    sketch.add_area("groups", "visitors", "floor", make_box(-10, -6, -6, 6),
                    "count: 6, via: [{zone: lobby, until: 40}]");
    expect_nobody_trapped(sketch);
  }
}

TEST(Barriers, ZoneOneRadiusFromAWallHoldsNobody) {
  for (const uint32_t seed : list_test_seeds(24)) {
    RandomSketch sketch(seed);
    add_two_rooms(sketch);
    const bool is_inset = seed % 2 == 0;
    const double y = sketch.draw_length(2, 4);
    sketch.add_area("zones", "room", "floor",
                    is_inset ? make_box(-10, -5, -0.155, 5) : make_box(-0.15, -5, 10, 5));
    sketch.add_door("door", "floor", {{0, -1}, {0, 1}});
    if (is_inset) sketch.add_closure("door");
    sketch.add_area("exits", "west", "floor", make_box(-10, -5, -9, 5));
    sketch.add_individuals("visitor", "floor", {{is_inset ? -0.153 : -2, y}}, "via: [room]");
    const SketchOutcome outcome = run_sketch(sketch);
    ASSERT_EQ(outcome.removal_ticks.size(), 1) << sketch.format_scenario(600);
    EXPECT_LT(outcome.get_time_s(), 30) << sketch.format_scenario(600);
  }
}

}  // namespace
}  // namespace throng
