// Trapped vehicles in the way of others: they park, so every vehicle with a route arrives.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/compiled_world.h"
#include "support/crowd_scenarios.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// A vehicle is trapped at the one-way fork after `trunk`. The others may circle on `loop`, or take `bypass`.
std::string make_blocked_trunk(std::string_view events) {
  return kRemoteLevel +
         fmt::format(
             "duration: 900\nroads: [{{id: loop, line: [[0, 0], [0, 100], [-100, 100], [-100, 0], [0, 0]]}},"
             " {{id: trunk, line: [[0, 0], [100, 0]], oneway: true}},"
             " {{id: left, line: [[100, 0], [200, 50]], oneway: true}},"
             " {{id: right, line: [[100, 0], [200, -50], [300, -50]], oneway: true}},"
             " {{id: bypass, line: [[0, 0], [0, -300], [200, -50]], oneway: true}}]\n"
             "vehicles: [{{id: to-left, count: 1, from: [-50, 0], to: [200, 50]}},"
             " {{id: to-right, count: 30, from: [-50, 0], to: [300, -50], start: 40, end: 100}}]\n"
             "events: [{{time: 6, close: left}}, {}]\n",
             events);
}

TEST(RoadClosures, VehiclesPassATrappedOne) {
  TrafficRun run(make_blocked_trunk(""));
  run.enable_isolation_check(25);
  run.run_to_end([&](const Entity& vehicle) { EXPECT_GT(run.locate_entity(vehicle).y, -100); });
  EXPECT_EQ(run.count_unfinished(), 1);
}

TEST(RoadClosures, ABlockageEndsWhenItsRoadOpens) {
  TrafficRun run(make_blocked_trunk("{time: 30, open: left}"));
  run.run_to_end(
      [&](const Entity& vehicle) { EXPECT_TRUE(vehicle.id < 10 || run.locate_entity(vehicle).y > -100); });
  EXPECT_EQ(run.count_unfinished(), 0);
}

TEST(RoadClosures, VehiclesUseALinkAsSoonAsItsBlockageEnds) {
  TrafficRun run(make_blocked_trunk("{time: 36, open: left}"));
  std::set<EntityId> detoured_ids;
  run.run_to_end([&](const Entity& vehicle) {
    if (run.locate_entity(vehicle).y < -100) detoured_ids.insert(vehicle.id);
  });
  EXPECT_EQ(run.count_unfinished(), 0);
  EXPECT_EQ(detoured_ids.size(), 0);
}

TEST(BlockedLinks, VehiclesWhoseOnlyRoutePassesATrappedOneArrive) {
  TrafficRun run(make_blocked_trunk("{time: 0, close: bypass}"));
  run.enable_isolation_check(25);
  run.run_to_end();
  EXPECT_EQ(run.get_tally().active_count, 0);
  EXPECT_EQ(run.get_tally().trapped_count, 1);
  EXPECT_EQ(run.count_unfinished(), 1);
}

TEST(BlockedLinks, ATableFromBeforeAnOpeningDoesNotEndTheRun) {
  for (const double time : {149.9, 150.0, 150.1, 152.5}) {
    TrafficRun run(
        make_blocked_trunk(fmt::format("{{time: 0, close: bypass}}, {{time: {}, open: left}}", time)));
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << time;
  }
}

TEST(BlockedLinks, VehiclesThatAClosureTrapsNearAJunctionDoNotBlockIt) {
  for (const double close_time : {9.0, 9.5, 10.0}) {
    TrafficRun run(kRemoteLevel + fmt::format(R"yaml(
duration: 900
roads:
  - {{id: west, line: [[-150, 0], [0, 0]], oneway: true}}
  - {{id: south, line: [[0, -100], [0, 0]], oneway: true}}
  - {{id: trunk, line: [[0, 0], [100, 0]], oneway: true}}
  - {{id: east, line: [[100, 0], [200, 0]], oneway: true}}
  - {{id: north, line: [[100, 0], [100, 200]], oneway: true}}
vehicles:
  - {{id: trapped, count: 4, from: [-150, 0], to: [200, 0]}}
  - {{id: cars, count: 10, from: [0, -100], to: [100, 200], start: 40}}
events: [{{time: {}, close: east}}]
)yaml",
                                              close_time));
    run.run_to_end();
    EXPECT_EQ(run.get_total_tally().removal_count, 10) << close_time;
  }
}

/// A block of 60 m, with one-way roads: `feeder` enters it, and `trunk` and `north` leave it. The road to
/// [300, 0] is closed, and the exits are at the ends of `right` and `north`.
std::string make_block(bool is_oneway, std::string_view flows, double close_time) {
  return fmt::format(R"yaml(
duration: 1500
levels: [{{id: ground, walkable: {}}}]
exits: [{{id: right-exit, area: {}}}, {{id: north-exit, area: {}}}]
roads:
  - {{id: block, line: [[0, 0], [60, 0], [60, 60], [0, 60], [0, 0]], oneway: {}}}
  - {{id: feeder, line: [[-150, 60], [-70, 60], [0, 60]], oneway: true}}
  - {{id: side, line: [[-70, 60], [-70, 160]], oneway: true}}
  - {{id: north, line: [[60, 60], [60, 400]], oneway: true}}
  - {{id: trunk, line: [[60, 0], [160, 0]], oneway: true}}
  - {{id: left, line: [[160, 0], [300, 0]], oneway: true}}
  - {{id: right, line: [[160, 0], [160, -90]], oneway: true}}
vehicles: [{}]
events: [{{time: {}, close: left}}]
)yaml",
                     format_rectangle(-500, -500, -490, -490), format_rectangle(156, -94, 164, -86),
                     format_rectangle(56, 396, 64, 404), is_oneway, flows, close_time);
}

/// Runs make_block, which must end without an active entity, and returns the number of arrivals. It must not
/// depend on whether the closure traps the first vehicles before their birth or on the road.
uint64_t count_arrivals(bool is_oneway, const std::string& flows) {
  std::set<uint64_t> counts;
  for (const double close_time : {0.0, 3.5}) {
    TrafficRun run(make_block(is_oneway, flows, close_time));
    run.enable_isolation_check(97);
    run.run_to_end();
    EXPECT_EQ(run.get_tally().active_count, 0) << flows;
    EXPECT_EQ(run.get_tally().trapped_count, run.count_unfinished()) << flows;
    counts.insert(run.get_total_tally().removal_count);
  }
  EXPECT_EQ(counts.size(), 1) << flows;
  return *counts.begin();
}

const std::string kFlowTrappedOnTrunk = "{id: trapped, count: 1, from: [100, 0], to: [300, 0]}, ";

TEST(BlockedLinks, VehiclesReachAnExitBehindATrappedOne) {
  for (const std::string destination : {"exits: [right-exit]}", "to: [160, -90]}"})
    EXPECT_EQ(count_arrivals(false, kFlowTrappedOnTrunk + "{id: cars, count: 30, from: [0, 30], start: 40, " +
                                        destination),
              30);
}

TEST(BlockedLinks, ADestinationIsReachableBeforeAndBehindTrappedVehicles) {
  const std::string flows =
      "{id: trapped, count: 5, from: [100, 0], to: [300, 0]}, {id: cars, count: 30, from: [0, 30], start: "
      "60, ";
  EXPECT_EQ(count_arrivals(false, flows + "to: [100, 0]}"), 30);
  EXPECT_EQ(count_arrivals(false, flows + "to: [140, 0]}"), 30);
}

TEST(BlockedLinks, TrappedVehiclesMakeWayAcrossSeveralFullLinks) {
  const std::string flows =
      "{id: first, count: 4, from: [60, 20], to: [300, 0]},"
      " {id: second, count: 7, from: [60, 60], to: [300, 0]},"
      " {id: late, count: 1, from: [-150, 60], to: [60, 400], start: 300},"
      " {id: cars, count: 3, from: [20, 0], to: [60, 400], start: 60}";
  EXPECT_EQ(count_arrivals(true, flows), 4);
}

TEST(BlockedLinks, VehiclesThatMakeWayDoNotPreventBirths) {
  const std::string flows =
      "{id: trapped, count: 38, from: [0, 30], to: [300, 0]},"
      " {id: cars, count: 80, from: [0, 0], to: [60, 400], start: 20},"
      " {id: van, count: 1, from: [-150, 60], to: [-70, 160], start: 25}";
  EXPECT_EQ(count_arrivals(false, flows), 81);
}

TEST(BlockedLinks, TrappedVehiclesLeaveAGapForABirthInTheMiddleOfALink) {
  const std::string flows =
      "{id: trapped, count: 80, from: [-150, 60], to: [300, 0]},"
      " {id: cars, count: 30, from: [-150, 60], to: [-70, 160]},"
      " {id: van, count: 1, from: [0, 30], to: [60, 400], start: 600}";
  EXPECT_EQ(count_arrivals(true, flows), 31);
}

/// Trapped vehicles start on `feeder` before five that have a route through the block.
std::string make_feeder_flows(int trapped_count) {
  return fmt::format(
      "{{id: trapped, count: {}, from: [-150, 60], to: [300, 0]}},"
      " {{id: cars, count: 5, from: [-150, 60], to: [60, 400], start: 100, end: 300}}",
      trapped_count);
}

TEST(BlockedLinks, TrappedVehiclesMakeWayAlongOneWayRoads) {
  for (const int trapped_count : {3, 24})
    EXPECT_EQ(count_arrivals(true, make_feeder_flows(trapped_count)), 5);
}

TEST(BlockedLinks, MoreTrappedVehiclesThanABlockHoldsDoNotBlockIt) {
  EXPECT_EQ(count_arrivals(true, make_feeder_flows(80)), 5);
}

TEST(BlockedLinks, ARunEndsWhenTrappedVehiclesNearlyFillABlock) {
  EXPECT_EQ(count_arrivals(true,
                           "{id: trapped, count: 30, from: [-150, 60], to: [300, 0]},"
                           " {id: cars, count: 30, from: [-150, 60], to: [60, 400], start: 40},"
                           " {id: vans, count: 30, from: [0, 0], to: [60, 400], start: 200}"),
            60);
}

}  // namespace
}  // namespace throng
