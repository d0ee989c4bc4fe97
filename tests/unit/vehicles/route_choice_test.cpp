// Queued vehicles wait instead of circling, and traffic still spreads over routes and exits.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/core/subsystem_id.h"
#include "model/vehicle/road_queues.h"
#include "model/vehicle/route_choice.h"
#include "scenario_text.h"
#include "support/compiled_world.h"
#include "support/seed_range.h"

namespace throng {
namespace {

/// Runs to the end, and returns the distance in metres that each vehicle drove, by ID.
std::map<EntityId, double> measure_trip_lengths(TrafficRun& run) {
  std::map<EntityId, double> lengths;
  run.run_to_end(
      [&](const Entity& vehicle) { lengths[vehicle.id] += std::hypot(vehicle.vx, vehicle.vy) / 1000; });
  return lengths;
}

TEST(RouteChoice, VehiclesThatQueueForTheOnlyRoadOutDoNotCircle) {
  constexpr int kNodeCount = 4;
  constexpr uint32_t kFlowSize = 50;
  for (const uint32_t seed : list_test_seeds(3)) {
    ScenarioText text(seed);
    text.draw_orientation();
    const double block = text.draw_number(120, 220);
    for (int line = 0; line < kNodeCount; ++line) {
      for (int index = 0; index + 1 < kNodeCount; ++index) {
        text.add_road({{index * block, line * block}, {(index + 1) * block, line * block}}, 1, false);
        text.add_road({{line * block, index * block}, {line * block, (index + 1) * block}}, 1, false);
      }
    }
    const PlanePosition end = {kNodeCount * block, 0};
    text.add_road({{(kNodeCount - 1) * block, 0}, end}, 1, false);
    for (int row = 0; row < kNodeCount; ++row) {
      for (int column = 0; column + 1 < kNodeCount; ++column)
        text.add_flow({(column + 0.5) * block, row * block}, end, kFlowSize, 60);
    }
    TrafficRun run(text.format_scenario());
    const std::map<EntityId, double> lengths = measure_trip_lengths(run);
    ASSERT_EQ(run.count_unfinished(), 0) << "seed " << seed;
    const double longest_shortest_route = (2 * kNodeCount - 1.5) * block;
    const auto is_circling = [&](const auto& entry) { return entry.second > 2 * longest_shortest_route; };
    EXPECT_LE(std::ranges::count_if(lengths, is_circling), lengths.size() / 100) << "seed " << seed;
    // The road out passes at least 1,500 vehicles per hour.
    EXPECT_LE(run.get_tick(), lengths.size() * 24) << "seed " << seed;
  }
}

/// One road with the origin at x = 0, a slow way to an exit at x = 300, and a fast one to an exit at `far_x`.
std::string make_two_exit_road(double far_x) {
  return fmt::format(
      "duration: 7200\nlevels: [{{id: ground, walkable: {}}}]\n"
      "exits: [{{id: near, area: {}}}, {{id: far, area: {}}}]\n"
      "roads: [{{id: feeder, line: [[0, -400], [0, 0]], oneway: true}},"
      " {{id: approach, line: [[0, 0], [280, 0]], oneway: true}},"
      " {{id: ford, line: [[280, 0], [310, 0]], oneway: true, speed_limit: 1}},"
      " {{id: highway, line: [[0, 0], [{}, 0]], oneway: true}}]\n"
      "vehicles: [{{id: cars, count: 300, from: [0, -400], end: 600}}]\n",
      format_rectangle(-5000, -5000, -4990, -4990), format_rectangle(300, -9, 320, 9),
      format_rectangle(far_x - 10, -9, far_x + 10, 9), far_x);
}

// The detour takes several times the allowance of a trip that lasts 70 s.
TEST(RouteChoice, ALongQueueSendsVehiclesToAFarExit) {
  TrafficRun run(make_two_exit_road(-4000));
  run.run_to_end();
  ASSERT_EQ(run.count_unfinished(), 0);
  const auto counts = run.get_total_tally().exit_counts.get_entries();
  ASSERT_EQ(counts.size(), 2);
  EXPECT_GT(counts[1].count, 100);
  // The ford passes about 420 vehicles per hour, and would need 2,500 s alone.
  EXPECT_LT(run.get_tick(), 1300 * kTicksPerSecond);
}

TEST(RouteChoice, ARestrictedTurnIsNotTakenWhateverTheQueue) {
  TrafficRun run(kRemoteLevel +
                 "roads: [{id: main, line: [[-200, 0], [0, 0]], oneway: true},"
                 " {id: shortcut, line: [[0, 0], [0, 200]], oneway: true},"
                 " {id: loop, line: [[0, 0], [200, 0], [200, 200]], oneway: true},"
                 " {id: slow, line: [[200, 200], [0, 200]], oneway: true, speed_limit: 2},"
                 " {id: last, line: [[0, 200], [0, 300]], oneway: true}]\n"
                 "turn_restrictions: [{id: no-left, from: main, to: shortcut}]\n"
                 "vehicles: [{id: cars, count: 80, from: [-200, 0], to: [0, 300]}]\n");
  const std::map<EntityId, double> lengths = measure_trip_lengths(run);
  EXPECT_EQ(run.count_unfinished(), 0);
  for (const auto& [id, length] : lengths) EXPECT_GT(length, 850) << "vehicle " << id;
}

// Both routes of `through` have the same capacity, and the faster one passes the origin of `local`.
TEST(RouteChoice, ThroughTrafficAvoidsAnOriginWhereManyVehiclesWait) {
  TrafficRun run(kRemoteLevel + R"yaml(
roads:
  - {id: feeder, line: [[-3000, 0], [0, 0]], oneway: true}
  - {id: direct, line: [[0, 0], [600, 0]], oneway: true}
  - {id: bypass, line: [[0, 0], [100, 1000], [500, 1000], [600, 0]], oneway: true}
  - {id: last, line: [[600, 0], [1200, 0]], lanes: 2, oneway: true}
vehicles:
  - {id: through, count: 300, from: [-3000, 0], to: [1200, 0]}
  - {id: local, count: 300, from: [300, 0], to: [1200, 0], start: 240, end: 240}
)yaml");
  run.enable_isolation_check(499);
  run.run_to_end();
  ASSERT_EQ(run.count_unfinished(), 0);
  // Each flow needs 480 s on a lane of its own, and a trip over the bypass lasts 435 s.
  EXPECT_LT(run.get_tick(), 1.1 * (480 + 435) * kTicksPerSecond);
}

Bytes encode_first_section(const RoadNetwork& network, KeyedSums& sums) {
  std::vector<KeyedSums::Entry> entries;
  for (const auto& [key, sum] : sums.combine_terms())
    entries.push_back({key - make_congestion_key(SubsystemId::kVehicles, 0), sum});
  return encode_road_queues(network, 0, entries, {});
}

TEST(RoadQueues, TheDelayBesideALongerRivalQueueIncreasesWithBothQueues) {
  const TrafficRun run(kRemoteLevel + R"yaml(
roads:
  - {id: north, line: [[-300, 100], [0, 0]], oneway: true}
  - {id: south, line: [[-300, -100], [0, 0]], oneway: true}
  - {id: last, line: [[0, 0], [300, 0]], oneway: true}
vehicles:
  - {id: north-cars, count: 1, from: [-300, 100], to: [300, 0]}
  - {id: south-cars, count: 1, from: [-300, -100], to: [300, 0]}
)yaml");
  const RoadNetwork& network = run.get_network();
  ASSERT_EQ(network.movements.size(), 2);
  const auto compute_delay_ms = [&](uint32_t own_count, uint32_t rival_count) {
    KeyedSums sums;
    add_birth_queue_term(network.streets[network.movements[0].from_street].lanes.first, own_count, sums);
    add_birth_queue_term(network.streets[network.movements[1].from_street].lanes.first, rival_count, sums);
    const Bytes bytes = encode_first_section(network, sums);
    return RoadDelayRules(network)
        .compute_delays(decode_lane_queues(network, RoadQueueSection(bytes).queue_bytes))
        .get_movement_ms(0);
  };
  EXPECT_LT(compute_delay_ms(4, 12), compute_delay_ms(8, 12));
  EXPECT_LT(compute_delay_ms(4, 12), compute_delay_ms(4, 15));
  EXPECT_EQ(compute_delay_ms(12, 4), compute_delay_ms(12, 8));
}

TEST(RouteChoice, TheHeadOfAQueueIgnoresTheQueueBehindIt) {
  const TrafficRun run(kRemoteLevel + R"yaml(
roads:
  - {id: approach, line: [[-300, 0], [0, 0]], lanes: 2, oneway: true}
  - {id: right, line: [[0, 0], [0, -100], [200, -100], [200, 0]], oneway: true}
  - {id: left, line: [[0, 0], [0, 100], [200, 100], [200, 0]], oneway: true}
  - {id: last, line: [[200, 0], [300, 0]], lanes: 2, oneway: true}
vehicles: [{id: cars, count: 1, from: [-290, 0], to: [300, 0]}]
)yaml");
  const RoadNetwork& network = run.get_network();
  const Street& approach = network.streets[network.get_origins(network.flows[0])[0].street];
  const uint32_t lane = approach.lanes.first;
  KeyedSums sums;
  add_birth_queue_term(lane, 800, sums);
  const VehicleRouter router(run.get_model().get_world(), run.get_model().get_definition());
  ThreadPool pool(1);
  const VehicleRoutes routes(router, 100, encode_first_section(network, sums), nullptr, pool);
  const auto count_wrong_lanes = [&](int32_t offset_mm) {
    return network.turns[RouteChooser(routes, 100).find_route({.lane = lane}, lane, offset_mm).turn]
        .wrong_lane_count;
  };
  EXPECT_EQ(count_wrong_lanes(0), 1);
  EXPECT_EQ(count_wrong_lanes(approach.length_mm - 2 * kVehicleHalfLengthMm), 0);
}

TEST(RoadQueues, OnlyTheLanesOnACycleOfWaitingHeadsAreBlocked) {
  KeyedSums sums;
  for (const auto& [lane, target_lane] :
       {std::pair(1U, 4U), {4, 7}, {7, 2}, {2, 4}, {3, 9}, {5, 0}, {0, 5}, {8, 0}})
    add_blocked_term(lane, target_lane, sums);
  const Bytes bytes = encode_first_section({}, sums);
  EXPECT_THAT(RoadQueueSection(bytes).blocked_lanes, testing::ElementsAre(0, 2, 4, 5, 7));
  EXPECT_THAT(encode_road_queues({}, 1, {}, bytes), testing::IsEmpty());
}

TEST(RoadQueues, ACycleLeadsThroughTheEntryOfALaneWithoutABlockedHead) {
  KeyedSums sums;
  for (const auto& [lane, target_lane] : {std::pair(1U, 2U), {3, 1}, {4, 5}, {5, 6}, {7, 4}})
    add_blocked_term(lane, target_lane, sums);
  add_blocked_entry_term(2, 3, sums);
  add_blocked_entry_term(5, 7, sums);
  EXPECT_THAT(RoadQueueSection(encode_first_section({}, sums)).blocked_lanes, testing::ElementsAre(1, 3));
}

}  // namespace
}  // namespace throng
