#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "reference/reference_simulation.h"
#include "traffic_run.h"

namespace throng {
namespace {

/// A direct road from x = 200 to 400, and two detours of equal length.
std::string make_detour_scenario(std::string_view events) {
  return kRemoteLevel + fmt::format(
                            "duration: 2000\n"
                            "roads: [{{id: west, line: 'LINESTRING (0 0, 200 0)'}}, {{id: direct, line: "
                            "'LINESTRING (200 0, 400 0)'}},"
                            " {{id: north, line: 'LINESTRING (200 0, 300 100, 400 0)'}},"
                            " {{id: south, line: 'LINESTRING (200 0, 300 -100, 400 0)'}}, {{id: east, line: "
                            "'LINESTRING (400 0, 600 0)'}}]\n"
                            "vehicles: [{{id: cars, count: 20, from: [0, 0], to: [600, 0], start: 0, end: "
                            "40}}]\nevents: [{}]\n",
                            events);
}

TEST(RoadClosures, NobodyEntersAClosedRoadAndThoseOnItGoOn) {
  for (Tick closure_tick = 200; closure_tick < 222; ++closure_tick) {
    TrafficRun run(make_detour_scenario(fmt::format("{{time: {}, close: direct}}", closure_tick / 10.0)));
    run.enable_isolation_check(closure_tick);
    run.advance_to(closure_tick);
    std::set<EntityId> in_junction_or_beyond;
    for (const Entity& vehicle : run.list_vehicles()) {
      if (run.is_past_stop_line(vehicle) || run.locate_entity(vehicle).x > 200)
        in_junction_or_beyond.insert(vehicle.id);
    }
    std::erase_if(in_junction_or_beyond,
                  [&](EntityId id) { return run.locate_entity(run.get_trips().at(id).last).x < 100; });
    std::set<EntityId> on_direct_road;
    run.run_to_end([&](const Entity& vehicle) {
      const auto [x, y] = run.locate_entity(vehicle);
      if (x > 250 && x < 350 && std::abs(y) < 4) on_direct_road.insert(vehicle.id);
      EXPECT_FALSE(vehicle.is_trapped());
    });
    EXPECT_GE(on_direct_road.size(), 3);
    EXPECT_EQ(on_direct_road, in_junction_or_beyond) << "closure at tick " << closure_tick;
    EXPECT_EQ(run.count_unfinished(), 0);
  }
}

/// The vehicles that take the detour if the direct road opens at 30 s.
std::set<EntityId> list_detouring_vehicles() {
  TrafficRun run(make_detour_scenario("{time: 0, close: direct}, {time: 30, open: direct}"));
  std::set<EntityId> on_detour;
  run.run_to_end([&](const Entity& vehicle) {
    if (std::abs(run.locate_entity(vehicle).y) > 50) on_detour.insert(vehicle.id);
  });
  return on_detour;
}

TEST(RoadClosures, VehiclesReturnToAReopenedRoad) {
  const std::set<EntityId> on_detour = list_detouring_vehicles();
  // Vehicle i is born at 2i s, gets its grant 12 s later, and reviews its route every 4 s.
  EXPECT_TRUE(std::ranges::includes(on_detour, std::set<EntityId>{0, 1, 2, 3, 4, 5, 6, 7, 8}));
  EXPECT_LE(*on_detour.rbegin(), 10);
}

// Vehicle 9 reaches the junction at 32 s.
TEST(KnownIssueTest, NoVehicleEntersADetourTwoSecondsAfterTheRoadHasReopened) {
  const EntityId last_detouring_id = *list_detouring_vehicles().rbegin();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_detouring_id, 8), "last_detouring_id");
}

TEST(RoadClosures, TrappedVehiclesWaitAndEndTheRun) {
  TrafficRun run(make_detour_scenario("{time: 0, close: east}"));
  run.run_to_end();
  EXPECT_LT(run.get_tick(), 600);
  EXPECT_EQ(run.get_tally().trapped_count, 20);
  run.advance_to(1500);
  for (const Entity& vehicle : run.list_vehicles()) {
    EXPECT_TRUE(vehicle.is_trapped());
    EXPECT_EQ(vehicle.speed, 0);
  }
}

TEST(RoadClosures, TrappedVehiclesAndSpawnPointsResumeWhenTheRoadOpens) {
  for (const std::string_view road : {"west", "east"}) {
    for (const double time : {300.0, 300.1}) {
      TrafficRun run(
          make_detour_scenario(fmt::format("{{time: 0, close: {0}}}, {{time: {1}, open: {0}}}", road, time)));
      run.advance_to(3000);
      EXPECT_EQ(run.get_trips().size(), road == "west" ? 0 : 20);
      EXPECT_FALSE(run.get_model().is_finished(run.get_tick(), run.get_tally()));
      run.run_to_end();
      EXPECT_EQ(run.count_unfinished(), 0);
    }
  }
}

std::string make_fork_scenario(bool is_oneway, double close_time) {
  return kRemoteLevel +
         fmt::format(
             "duration: 2000\n"
             "roads: [{{id: trunk, line: 'LINESTRING (0 0, 100 0)', oneway: {0}}},"
             " {{id: left, line: 'LINESTRING (100 0, 200 50)', oneway: {0}}},"
             " {{id: right, line: 'LINESTRING (100 0, 200 -50)', oneway: {0}}}]\n"
             "vehicles: [{{id: to-left, count: 3, from: [0, 0], to: [200, 50], start: 0, end: 6}},"
             " {{id: to-right, count: 30, from: [0, 0], to: [200, -50], start: 20, end: 80}}]\n"
             "events: [{{time: {1}, close: left}}]\n",
             is_oneway, close_time);
}

TEST(RoadClosures, TrappedVehiclesMakeWayForOthers) {
  for (const bool is_oneway : {false, true}) {
    for (const double close_time : {0.0, 5.0}) {
      TrafficRun run(make_fork_scenario(is_oneway, close_time));
      run.enable_isolation_check(1);
      run.run_to_end();
      EXPECT_LT(run.get_tick(), 1000);
      EXPECT_EQ(run.count_unfinished(), 3);
      EXPECT_EQ(run.get_tally().trapped_count, 3);
    }
  }
}

TEST(RoadClosures, ADetourWithinOneJunctionIsFound) {
  TrafficRun run(
      kRemoteLevel +
      "roads: [{id: west, line: 'LINESTRING (0 0, 100 0)'}, {id: direct, line: 'LINESTRING (100 0, 108 0)'},"
      " {id: detour, line: 'LINESTRING (100 0, 104 5, 108 0)'}, {id: east, line: 'LINESTRING (108 0, 200 "
      "0)'}]\n"
      "vehicles: [{id: cars, count: 5, from: [0, 0], to: [200, 0], start: 0, end: 10}]\n"
      "events: [{time: 0, close: direct}]\n");
  ASSERT_EQ(run.get_network().junctions.size(), 3);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

// SUMO issue 15994: parallel rerouting varies.
TEST(RoadClosures, EqualDetoursGiveOneResultOnAnyThreadCount) {
  std::set<Hash128> digest_sums;
  for (const size_t thread_count : {1, 2, 7}) {
    const TrafficRun run(make_detour_scenario("{time: 20, close: direct}"));
    ThreadPool pool(thread_count);
    ReferenceSimulation simulation(run.get_model(), pool);
    Hash128 digest_sum;
    for (; !simulation.is_finished(); simulation.advance_tick())
      digest_sum += simulation.get_summary().state.digest;
    EXPECT_EQ(simulation.get_summary().state.agent_count, 0);
    digest_sums.insert(digest_sum);
  }
  EXPECT_EQ(digest_sums.size(), 1);
}

// SUMO issue 16765: a restored run differs.
TEST(RoadClosures, ANewModelContinuesFromAnyTickOfAClosure) {
  const std::string yaml =
      make_detour_scenario("{time: 20, close: direct}, {time: 25, close: north}, {time: 40, open: direct}");
  TrafficRun run(yaml);
  while (run.get_tick() < 500) {
    const TrafficRun restored(yaml);
    StepWorkspace workspace;
    StepOutput output;
    restored.get_model().step_entities(run.get_tick(), run.load_table(), run.get_entities(), {}, workspace,
                                       output);
    run.advance_tick();
    ASSERT_EQ(output.tally, run.get_tally());
    for (uint32_t index = 0; index < output.next.size(); ++index) {
      ASSERT_TRUE(std::ranges::binary_search(output.removed_indices, index) ||
                  std::ranges::count(run.get_entities(), output.next[index]) == 1);
    }
  }
}

TEST(RoadClosures, LaterEventsDoNotChangeEarlierStates) {
  TrafficRun baseline(make_detour_scenario("{time: 10, close: north}"));
  TrafficRun variant(make_detour_scenario("{time: 10, close: north}, {time: 30, close: direct}"));
  baseline.advance_to(300);
  variant.advance_to(300);
  EXPECT_EQ(baseline.get_entities(), variant.get_entities());
  baseline.advance_tick();
  variant.advance_tick();
  EXPECT_NE(baseline.get_entities(), variant.get_entities());
}

}  // namespace
}  // namespace throng
