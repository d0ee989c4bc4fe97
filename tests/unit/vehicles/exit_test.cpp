#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "support/compiled_world.h"
#include "traffic_run.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Count = SparseCounts::Entry;

constexpr uint32_t kWestExit = 0;
constexpr uint32_t kEastExit = 1;

/// A two-way road from x = 0 to `road_end` with exits at x = 0 and 400, and 20 cars from x = 250.
std::string make_two_exits(std::string_view destination, std::string_view events = "", int road_end = 400) {
  return fmt::format(
      "duration: 900\nlevels: [{{id: ground, walkable: {}}}]\n"
      "exits: [{{id: west, area: {}}}, {{id: east, area: {}}}, {{id: remote, area: {}}}]\n"
      "roads: [{{id: road, line: [[0, 0], [{}, 0]]}}]\n"
      "vehicles: [{{id: cars, count: 20, from: [250, 0], end: 40, {}}}]\nevents: [{}]\n",
      format_rectangle(0, 50, 10, 60), format_rectangle(0, -8, 5, 8), format_rectangle(395, -8, 400, 8),
      format_rectangle(0, 50, 2, 60), road_end, destination, events);
}

std::vector<Count> count_exits(const std::string& yaml) {
  TrafficRun run(yaml);
  run.enable_isolation_check(13);
  run.run_to_end();
  const auto counts = run.get_total_tally().exit_counts.get_entries();
  return {counts.begin(), counts.end()};
}

TEST(VehicleExits, TheNearestAllowedExitCountsTheVehicles) {
  EXPECT_THAT(count_exits(make_two_exits("")), ElementsAre(Count{kEastExit, 20}));
  EXPECT_THAT(count_exits(make_two_exits("", "", 600)), ElementsAre(Count{kEastExit, 20}));
  EXPECT_THAT(count_exits(make_two_exits("exits: [west, remote]")), ElementsAre(Count{kWestExit, 20}));
  EXPECT_THAT(count_exits(make_two_exits("to: [2, 0]")), ElementsAre(Count{kWestExit, 20}));
  EXPECT_THAT(count_exits(make_two_exits("to: [50, 0]")), ElementsAre());
}

TEST(VehicleExits, VehiclesDivertFromAClosedExit) {
  for (const std::string_view destination : {"", "exits: [east, west]", "exits: [east]", "to: [398, 0]"}) {
    EXPECT_THAT(count_exits(make_two_exits(destination, "{time: 0, close: east}")),
                ElementsAre(Count{kWestExit, 20}))
        << destination;
  }
}

TEST(VehicleExits, AnExitRemovesNobodyFromTheTickOfItsClosure) {
  for (const int road_end : {400, 600}) {
    for (Tick closure_tick = 200; closure_tick < 220; ++closure_tick) {
      TrafficRun run(
          make_two_exits("", fmt::format("{{time: {}, close: east}}", closure_tick / 10.0), road_end));
      run.advance_to(closure_tick);
      const auto east_count = static_cast<uint32_t>(run.get_total_tally().removal_count);
      run.run_to_end();
      EXPECT_THAT(run.get_total_tally().exit_counts.get_entries(),
                  ElementsAre(Count{kWestExit, 20 - east_count}, Count{kEastExit, east_count}))
          << "closure at tick " << closure_tick;
    }
  }
}

TEST(VehicleExits, VehiclesWithoutAnOpenExitAreTrappedUntilOneOpens) {
  TrafficRun run(make_two_exits("exits: [east]", "{time: 0, close: west}, {time: 5, close: east}"));
  run.run_to_end();
  EXPECT_LT(run.get_tick(), 1000);
  EXPECT_EQ(run.get_tally().trapped_count, 20);
  EXPECT_THAT(
      count_exits(make_two_exits("exits: [east]",
                                 "{time: 0, close: west}, {time: 5, close: east}, {time: 200, open: east}")),
      ElementsAre(Count{kEastExit, 20}));
}

TEST(VehicleExits, AnExitOnAnotherLevelRemovesNobody) {
  EXPECT_THAT(count_exits(fmt::format(
                  "levels: [{{id: ground, walkable: {0}}}, {{id: deck, elevation: 6, walkable: {0}}}]\n"
                  "exits: [{{id: above, level: deck, area: {0}}}, {{id: end, level: ground, area: {1}}}]\n"
                  "roads: [{{id: road, level: ground, line: [[0, 0], [200, 0]]}}]\n"
                  "vehicles: [{{id: cars, count: 3, from: [0, 0]}}]\n",
                  format_rectangle(50, -8, 60, 8), format_rectangle(200.5, -8, 210, 8))),
              ElementsAre(Count{1, 3}));
}

TEST(VehicleExits, AnExitWithACapacityAdmitsOnlyPedestrians) {
  const auto make_scenario = [](std::string_view destination) {
    std::string yaml = make_two_exits(destination);
    yaml.insert(yaml.find("id: east"), "capacity: 5, ");
    const std::string walkable = format_rectangle(0, 50, 10, 60);
    return yaml.replace(yaml.find(walkable), walkable.size(), format_rectangle(0, -8, 400, 60));
  };
  EXPECT_THAT(count_exits(make_scenario("")), ElementsAre(Count{kWestExit, 20}));
  EXPECT_THAT([&] { TrafficRun(make_scenario("exits: [east, west]")); },
              testing::ThrowsMessage<InputError>(HasSubstr("'cars': exit 'east' has a capacity")));
  std::string yaml = make_scenario("");
  yaml.insert(yaml.find("id: west"), "capacity: 5, ");
  EXPECT_THAT([&] { const TrafficRun run(yaml); },
              testing::ThrowsMessage<InputError>(HasSubstr("a 'capacity' admits only pedestrians")));
}

TEST(VehicleExits, AFlowWhoseExitsNoRoadEntersIsRejected) {
  EXPECT_THAT([] { TrafficRun(make_two_exits("exits: [remote]")); },
              testing::ThrowsMessage<InputError>(HasSubstr("'cars': no road leads from (250, 0)")));
}

}  // namespace
}  // namespace throng
