// Queues, doors and signals at lane drops and short single tracks (F6 and F7 in journal/bugs).

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scenario_text.h"

namespace throng {
namespace {

/// Two exits, which are 200 m before and `east_x` metres after the origin of the x axis.
std::string format_exit_sections(int east_x) {
  return fmt::format(R"yaml(
levels: [{{id: ground, walkable: 'POLYGON ((-5 -6, 65 -6, 65 6, -5 6, -5 -6))'}}]
exits:
  - {{id: west-exit, area: 'POLYGON ((-203 -3, -197 -3, -197 3, -203 3, -203 -3))'}}
  - {{id: east-exit, area: 'POLYGON (({0} -3, {1} -3, {1} 3, {0} 3, {0} -3))'}}
)yaml",
                     east_x - 3, east_x + 3);
}

/// A single track from x = 0 to 50 between two roads.
std::string format_bridge_scenario(std::string_view other_sections) {
  return format_exit_sections(250) + R"yaml(
duration: 2000
roads:
  - {id: west, line: [[-200, 0], [0, 0]]}
  - {id: bridge, line: [[0, 0], [50, 0]], single_track: true}
  - {id: east, line: [[50, 0], [250, 0]]}
)yaml" + std::string(other_sections);
}

/// Two roads that merge 40 m before a fixed-time signal, so that their zipper grants its turns without room.
std::string format_merge_scenario(int west_lane_count, int green_seconds, int red_seconds) {
  return format_exit_sections(300) + fmt::format(R"yaml(
seed: 1
duration: 3000
roads:
  - {{id: west, line: [[-300, 0], [0, 0]], oneway: true, lanes: {}}}
  - {{id: side, line: [[0, -200], [0, 0]], oneway: true}}
  - {{id: east, line: [[0, 0], [300, 0]], oneway: true}}
junctions:
  - {{id: signal, at: [40, 0], control: signal, phases: [{{roads: [east], duration: {}}}, {{duration: {}}}]}}
vehicles:
  - {{id: main, count: 60, from: [-180, 0], exits: [east-exit]}}
  - {{id: joining, count: 10, from: [0, -180], exits: [east-exit], start: 60, end: 60}}
)yaml",
                                                 west_lane_count, green_seconds, red_seconds);
}

/// The number of vehicles of `flow` that do not arrive while a door in the middle of the bridge is closed.
size_t count_trapped_vehicles(std::string_view flow) {
  TrafficRun run(format_bridge_scenario(fmt::format(R"yaml(
doors: [{{id: barrier, line: [[25, -6], [25, 6]]}}]
events: [{{time: 0, close: barrier}}]
vehicles: [{{id: cars, count: 5, {}}}]
)yaml",
                                                    flow)));
  run.run_to_end();
  return run.count_unfinished();
}

/// Runs `run` to its end, and returns the longest standstill of any vehicle.
int32_t measure_max_standing_seconds(TrafficRun& run) {
  int32_t max_standing_seconds = 0;
  std::map<EntityId, int32_t> standing_seconds;
  run.run_to_end([&](const Entity& vehicle) {
    if (!is_decision_tick(run.get_tick())) return;
    int32_t& seconds = standing_seconds[vehicle.id];
    seconds = run.decode_vehicle(vehicle).step_mm == 0 ? seconds + 1 : 0;
    max_standing_seconds = std::max(max_standing_seconds, seconds);
  });
  EXPECT_EQ(run.count_unfinished(), 0);
  return max_standing_seconds;
}

// The closures cause U-turns, whose conflicts are held by the queues that stand in the lane drops.
TEST(ShortBottlenecks, NoHeadYieldsToOneThatAStandingQueueObstructs) {
  TrafficRun run(format_exit_sections(379) + R"yaml(
seed: 1
duration: 1000
roads:
  - {id: west, line: [[-200, 0], [0, 0]], speed_limit: 8.3, lanes: 2}
  - {id: west-approach, line: [[0, 0], [27, 0]], speed_limit: 8.3, lanes: 2}
  - {id: track, line: [[27, 0], [102, 0]], speed_limit: 8.3, single_track: true}
  - {id: east-approach, line: [[102, 0], [179, 0]], speed_limit: 8.3, lanes: 2}
  - {id: side, line: [[179, -120], [179, 0]], priority: -1}
  - {id: east, line: [[179, 0], [379, 0]], speed_limit: 8.3}
vehicles:
  - {id: eastbound, count: 60, from: [-170, 0], exits: [east-exit]}
  - {id: joining, count: 10, from: [179, -100], exits: [east-exit]}
  - {id: westbound, count: 60, from: [349, 0], exits: [west-exit]}
events:
  - {time: 46, close: west}
  - {time: 66, open: west}
  - {time: 90, close: east-exit}
  - {time: 180, open: east-exit}
)yaml");
  run.enable_isolation_check(41);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

TEST(ShortBottlenecks, AClosedDoorOnABridgeTrapsNoVehicleOnItsOwnSide) {
  for (const char* flow :
       {"from: [5, 0]", "from: [45, 0]", "from: [-150, 0], to: [5, 0]", "from: [15, 0], to: [5, 0]"})
    EXPECT_EQ(count_trapped_vehicles(flow), 0) << flow;
}

TEST(ShortBottlenecks, AClosedDoorStopsATripWithinABridge) {
  EXPECT_EQ(count_trapped_vehicles("from: [10, 0], to: [40, 0]"), 5);
}

TEST(ShortBottlenecks, EachEndOfABridgeCanHaveAFixedTimeSignal) {
  constexpr std::string_view kWestSignal =
      "{id: west-signal, at: [0, 0], control: signal, "
      "phases: [{roads: [west, bridge], duration: 30}, {roads: [bridge], duration: 50}]}";
  constexpr std::string_view kEastSignal =
      ", {id: east-signal, at: [50, 0], control: signal, offset: 40, "
      "phases: [{roads: [east, bridge], duration: 30}, {roads: [bridge], duration: 50}]}";
  for (const std::string_view east_signal : {kEastSignal, std::string_view()}) {
    TrafficRun run(format_bridge_scenario(fmt::format(R"yaml(
junctions: [{}{}]
vehicles:
  - {{id: eastbound, count: 20, from: [-150, 0], exits: [east-exit]}}
  - {{id: westbound, count: 20, from: [200, 0], exits: [west-exit]}}
)yaml",
                                                      kWestSignal, east_signal)));
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0) << east_signal;
  }
}

TEST(ShortBottlenecks, BothQueuesOfAMergeAdvanceBeforeAShortGreen) {
  TrafficRun run(format_merge_scenario(1, 10, 30));
  run.enable_isolation_check(41);
  EXPECT_LE(measure_max_standing_seconds(run), 150);
}

// The queues of both eastbound lanes reach into the junction, and hold the conflicts of the far-side turn.
TEST(ShortBottlenecks, AFarSideTurnCrossesTwoQueuesBeforeAShortGreen) {
  TrafficRun run(kRemoteLevel + R"yaml(
seed: 100
duration: 9000
roads:
  - {id: west, line: [[-300, 0], [-36, 0], [0, 0]], speed_limit: 13.9, lanes: 2, priority: 5}
  - {id: side, line: [[-36, -200], [-36, 0]], speed_limit: 13.9}
  - {id: east, line: [[0, 0], [300, 0]], speed_limit: 13.9}
junctions: [{id: signal, at: [38, 0], control: signal, phases: [{roads: [east], duration: 5}, {duration: 30}]}]
vehicles:
  - {id: main, count: 100, from: [-280, 0], to: [300, 0]}
  - {id: joining, count: 10, from: [-36, -180], to: [300, 0], start: 60, end: 60}
  - {id: opposite, count: 10, from: [270, 0], to: [-36, -200], start: 60, end: 60}
)yaml");
  EXPECT_LE(measure_max_standing_seconds(run), 150);
}

// One car passes in each cycle of 18 s, so three lanes that interleave stand for 54 s each.
TEST(KnownIssueTest, TheLanesOfAZipperInterleaveBeforeAVeryShortGreen) {
  TrafficRun run(format_merge_scenario(2, 3, 15));
  const int32_t max_standing_seconds = measure_max_standing_seconds(run);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_standing_seconds, 90), "max_standing_seconds");
}

TEST(ShortBottlenecks, TheDirectionsOfABridgeAlternateAtAFixedTimeSignal) {
  TrafficRun run(format_bridge_scenario(R"yaml(
seed: 1
junctions:
  - {id: signal, at: [0, 0], control: signal, phases: [{roads: [west, bridge], duration: 10}, {duration: 30}]}
vehicles:
  - {id: eastbound, count: 40, from: [-150, 0], exits: [east-exit]}
  - {id: westbound, count: 40, from: [200, 0], exits: [west-exit]}
)yaml"));
  run.enable_isolation_check(41);
  EXPECT_LE(measure_max_standing_seconds(run), 150);
}

}  // namespace
}  // namespace throng
