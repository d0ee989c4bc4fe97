#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "reference/reference_simulation.h"
#include "traffic_run.h"

namespace throng {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

/// Road `a` runs east and road `b` north, and they cross at the origin. Flows leave 60 m after it.
std::string make_signal_scenario(std::string_view junction_keys, std::string_view flows) {
  return kRemoteLevel + fmt::format(R"yaml(
duration: 3000
roads: [{{id: a, line: [[-500, 0], [0, 0], [500, 0]]}}, {{id: b, line: [[0, -500], [0, 0], [0, 500]]}}]
junctions: [{{id: j, at: [0, 0], control: signal, {}}}]
vehicles: [{}]
)yaml",
                                    junction_keys, flows);
}

std::string format_phases(int seconds) {
  return fmt::format("phases: [{{roads: [a], duration: {0}}}, {{roads: [b], duration: {0}}}]", seconds);
}

const std::string kEastboundFlow = "{id: east, count: 400, from: [-480, 0], to: [60, 0]}";
const std::string kNorthboundFlow = "{id: north, count: 400, from: [0, -480], to: [0, 60]}";

/// Runs to `tick`, and returns the tick at which each vehicle passed the stop line.
std::map<EntityId, Tick> list_crossing_ticks(TrafficRun& run, Tick tick) {
  std::map<EntityId, Tick> ticks;
  while (run.get_tick() < tick) {
    run.advance_tick();
    for (const Entity& vehicle : run.get_entities()) {
      if (vehicle.is_agent() && run.is_past_stop_line(vehicle)) ticks.try_emplace(vehicle.id, run.get_tick());
    }
  }
  return ticks;
}

TEST(Signals, ALaneDischarges1800To2200VehiclesPerHourOfGreen) {
  for (const int green_seconds : {30, 45, 90}) {
    for (const bool has_cross_traffic : {false, true}) {
      TrafficRun run(make_signal_scenario(
          format_phases(green_seconds), kEastboundFlow + (has_cross_traffic ? ", " + kNorthboundFlow : "")));
      const auto ticks = list_crossing_ticks(run, 7200);
      const auto count = std::ranges::count_if(
          ticks, [](const auto& entry) { return entry.first < 400 && entry.second >= 1800; });
      // Half of those 540 s is green.
      EXPECT_THAT(count * 3600 / 270, AllOf(Ge(1800), Le(2200)))
          << green_seconds << " s, " << has_cross_traffic;
    }
  }
}

TEST(Signals, VehiclesPassAFixedSignalOnlyInTheirPhaseOrIfTheyCannotStop) {
  TrafficRun run(
      make_signal_scenario("offset: 7, " + format_phases(20), kEastboundFlow + ", " + kNorthboundFlow));
  run.enable_isolation_check(299);
  const auto ticks = list_crossing_ticks(run, 3000);
  EXPECT_GT(ticks.size(), 100);
  for (const auto& [id, tick] : ticks) EXPECT_LE((tick + 400 - (id < 400 ? 70 : 270)) % 400, 230) << id;
}

TEST(Signals, ATurnThatFindsNoGapClearsAFixedSignalAtTheEndOfItsGreen) {
  TrafficRun run(make_signal_scenario(
      format_phases(20), "{id: left, count: 5, from: [200, 0], to: [0, -60], start: 80}, " + kEastboundFlow +
                             ", " + kNorthboundFlow));
  run.enable_isolation_check(299);
  const auto ticks = list_crossing_ticks(run, 3200);
  for (EntityId id = 0; id < 5; ++id) EXPECT_TRUE(ticks.contains(id)) << id;
}

TEST(Signals, AnActuatedSignalStaysGreenWithoutOtherDemandAndServesANewOneWithin45Seconds) {
  TrafficRun run(make_signal_scenario(
      "level: ground", kEastboundFlow + ", {id: north, count: 1, from: [0, -50], to: [0, 60], start: 200}"));
  run.enable_isolation_check(299);
  run.advance_to(500);
  while (run.get_tick() < 2000) {
    run.advance_tick();
    for (const Entity& vehicle : run.list_vehicles()) ASSERT_GT(vehicle.speed, 8000) << run.get_tick();
  }
  EXPECT_LE(list_crossing_ticks(run, 2600).at(400), 2000 + 450);
}

TEST(Signals, ASignalIsNoAgentAndDoesNotKeepARunGoing) {
  TrafficRun run(make_signal_scenario("level: ground",
                                      "{id: north, count: 1, from: [0, -50], to: [0, 60]}, {id: east, count: "
                                      "1, from: [-50, 0], to: [60, 0]}"));
  run.run_to_end();
  EXPECT_LT(run.get_tick(), 200);
  EXPECT_EQ(run.get_total_tally().birth_count, 2);
  EXPECT_EQ(run.get_total_tally().removal_count, 2);
  EXPECT_EQ(run.get_tally().trapped_spawn_point_count, 0);
  ASSERT_EQ(run.get_entities().size(), 1);
  EXPECT_EQ(get_entity_class(run.get_entities()[0]), EntityClass::kSignal);
  EXPECT_FALSE(run.get_entities()[0].is_agent());
}

TEST(Signals, QueuesThatMergeIntoOneLaneDischargeInPlatoons) {
  TrafficRun run(kRemoteLevel + R"yaml(
roads:
  - {id: a, line: [[-700, 0], [-300, 0]], lanes: 3, oneway: true}
  - {id: b, line: [[-300, 0], [0, 0]], lanes: 3, oneway: true}
  - {id: c, line: [[0, 0], [100, 0]], oneway: true}
junctions: [{id: j, at: [0, 0], control: signal, phases: [{duration: 45}, {roads: [b], duration: 45}]}]
vehicles: [{id: cars, count: 400, from: [-690, 0], to: [60, 0]}]
)yaml");
  run.enable_isolation_check(499);
  const auto ticks = list_crossing_ticks(run, 5400);
  const auto count = std::ranges::count_if(ticks, [](const auto& entry) { return entry.second >= 1800; });
  // Half of those 360 s is green.
  EXPECT_GE(count * 3600 / 180, 1500);
}

TEST(Signals, ARunDoesNotStallAtALongRed) {
  const TrafficRun run(make_signal_scenario(
      "phases: [{roads: [a], duration: 600}, {duration: 600}, {roads: [b], duration: 60}]",
      "{id: north, count: 1, from: [0, -50], to: [0, 60]}"));
  ThreadPool pool(1);
  ReferenceSimulation simulation(run.get_model(), pool);
  while (!simulation.is_finished()) simulation.advance_tick();
  EXPECT_EQ(simulation.get_summary().state.agent_count, 0);
}

TEST(Signals, OnlyTheMotionChangesBetweenDecisionsAndAQueueKeepsItsBytes) {
  TrafficRun run(
      make_signal_scenario(format_phases(200), "{id: north, count: 20, from: [0, -480], to: [0, 60]}"));
  run.advance_to(400);
  for (std::vector<Entity> previous = run.list_vehicles(); run.get_tick() < 2000;
       previous = run.list_vehicles()) {
    const bool is_decision = is_decision_tick(run.get_tick());
    run.advance_tick();
    const std::vector<Entity> vehicles = run.list_vehicles();
    ASSERT_EQ(vehicles.size(), 20);
    ASSERT_TRUE(run.get_tick() <= 1000 || vehicles == previous) << run.get_tick();
    for (size_t index = 0; index < vehicles.size() && !is_decision; ++index) {
      Entity expected = previous[index];
      std::tie(expected.position, expected.vx, expected.vy) =
          std::tie(vehicles[index].position, vehicles[index].vx, vehicles[index].vy);
      expected.flags ^= (expected.flags ^ vehicles[index].flags) >> kLinearEndShift << kLinearEndShift;
      ASSERT_EQ(vehicles[index], expected) << run.get_tick();
    }
  }
}

}  // namespace
}  // namespace throng
