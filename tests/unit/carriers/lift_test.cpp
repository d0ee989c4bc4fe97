#include <gmock/gmock.h>

#include "unit/carriers/carrier_run.h"

namespace throng {
namespace {

using testing::HasSubstr;

constexpr uint32_t kStairsSurface = 2;

/// A hall above a platform, with stairs and a lift. `rest` has further connectors, and then the agents.
std::string make_station(std::string_view lift_keys, std::string_view rest) {
  return fmt::format(R"(
duration: 2000
levels:
  - {{id: hall, elevation: 6, walkable: {}}}
  - {{id: platform, walkable: {}}}
exits: [{{id: out, level: platform, area: {}}}]
profiles: [{{id: wheelchair, speed: 0.69, radius: 0.4, step_free: true}}]
connectors:
  - {{id: stairs, from: {{level: hall, edge: [[1, 10], [3, 10]]}}, to: {{level: platform, edge: [[1, 22], [3, 22]]}}}}
  - {{id: lift, kind: lift, from: {{level: hall, edge: [[25, 10], [26.5, 10]]}},
     to: {{level: platform, edge: [[25, 10], [26.5, 10]]}}, {}}}
{})",
                     format_rectangle(0, 0, 30, 10), format_rectangle(0, 10, 30, 30),
                     format_rectangle(20, 29, 26, 30), lift_keys, rest);
}

std::string format_hall_group(int count, std::string_view keys = "profile: wheelchair") {
  return fmt::format("groups: [{{id: people, level: hall, area: {}, count: {}, {}}}]\n",
                     format_rectangle(1, 1, 24, 8), count, keys);
}

constexpr std::string_view kLiftKeys = "capacity: 2, travel_time: 15, dwell: 15";

TEST(Lift, CarriesThirtyWheelchairUsersInFifteenCycles) {
  CarrierRun run(make_station(kLiftKeys, format_hall_group(30)));
  run.run_to_end();
  EXPECT_EQ(run.get_total().removal_count, 30);
  EXPECT_FALSE(run.surfaces.contains(kStairsSurface));
  ASSERT_EQ(run.alighting_ticks.size(), 30);
  EXPECT_NEAR(run.alighting_ticks.back() - run.boarding_ticks.front(), 8700, 0.02 * 8700);
  EXPECT_EQ(run.sum_tally(TallyKind::kServiceDepartures), 15);
  EXPECT_EQ(run.sum_tally(TallyKind::kServiceDepartingLoad), 30);
  // The pair of cycle i waits for i cycles, less its walk.
  EXPECT_NEAR(run.sum_tally(TallyKind::kServiceWaiting), 60 * 14 * 15, 0.1 * 12'600);
}

TEST(Lift, CarriesOnlyStepFreeProfiles) {
  CarrierRun run(make_station(kLiftKeys, format_hall_group(20, "profile: adult")));
  run.run_to_end();
  EXPECT_EQ(run.get_total().removal_count, 20);
  EXPECT_THAT(run.boarding_ticks, testing::IsEmpty());
}

TEST(Lift, ClosingItAtAnyMomentTrapsThoseWhoWaitAndEmptiesTheCabin) {
  for (Tick tick = 0; tick < 330; tick += 7) {
    SCOPED_TRACE(fmt::format("closed at tick {}", tick));
    CarrierRun run(
        make_station("capacity: 2, travel_time: 4, dwell: 3",
                     format_hall_group(8) + fmt::format("events: [{{time: {}, close: lift}}]", tick / 10.0)));
    run.run_to_end();
    EXPECT_LT(run.get_tick(), 1000);
    EXPECT_EQ(run.count_passengers(), 0);
    EXPECT_EQ(run.get_total().removal_count, run.boarding_ticks.size());
    EXPECT_EQ(run.get_output().tally.trapped_count, 8 - run.boarding_ticks.size());
    EXPECT_TRUE(run.boarding_ticks.empty() || run.boarding_ticks.back() <= tick);
  }
}

TEST(Lift, ReopeningItFreesEverybody) {
  CarrierRun run(make_station(
      kLiftKeys, format_hall_group(5) + "events: [{time: 0, close: lift}, {time: 100.3, open: lift}]"));
  run.run_to_end();
  EXPECT_EQ(run.get_total().removal_count, 5);
  EXPECT_GT(run.boarding_ticks.at(0), 1003);
}

TEST(Lift, PassengersAlightAmongThoseWhoAreTrappedAtItsDoor) {
  // The exit closes while a full cabin travels, so each passenger stops where it alights.
  CarrierRun run(make_station("capacity: 6, travel_time: 20, dwell: 40",
                              format_hall_group(6) + "events: [{time: 55, close: out}]"));
  run.run_to_end();
  EXPECT_EQ(run.alighting_ticks.size(), 6);
  EXPECT_EQ(run.get_output().tally.trapped_count, 6);
}

TEST(Lift, PassengersWithoutSpaceToAlightAreTrappedIfTheirExitIsClosed) {
  // The exit closes while the cabin travels with more passengers than fit on the lower level.
  CarrierRun run(fmt::format(R"(
levels: [{{id: hall, elevation: 6, walkable: {}}}, {{id: platform, walkable: {}}}]
exits: [{{id: out, level: platform, area: {}}}]
profiles: [{{id: wheelchair, radius: 0.4, step_free: true}}]
connectors:
  - {{id: lift, kind: lift, capacity: 20, travel_time: 60, dwell: 100,
     from: {{level: hall, edge: [[25, 10], [26.5, 10]]}}, to: {{level: platform, edge: [[25, 10], [26.5, 10]]}}}}
events: [{{time: 130, close: out}}]
{})",
                             format_rectangle(0, 0, 30, 10), format_rectangle(24.5, 10, 27, 13),
                             format_rectangle(24.5, 12.5, 27, 13), format_hall_group(20)));
  run.run_to_end();
  EXPECT_GT(run.count_passengers(), 0);
  EXPECT_EQ(run.get_output().tally.trapped_count, 20);
  EXPECT_EQ(run.get_output().tally.active_count, 0);
}

TEST(Lift, AdjacentLiftsShareTheirPassengers) {
  CarrierRun run(make_station(
      kLiftKeys, R"(  - {id: second, kind: lift, from: {level: hall, edge: [[22, 10], [23.5, 10]]},
     to: {level: platform, edge: [[22, 10], [23.5, 10]]}}
)" + format_hall_group(20)));
  run.run_to_end();
  EXPECT_EQ(run.get_total().removal_count, 20);
  ASSERT_EQ(std::ranges::distance(run.get_total().get_counts(TallyKind::kServiceBoardings)), 2);
  for (const auto [lift, count] : run.get_total().get_counts(TallyKind::kServiceBoardings))
    EXPECT_GE(count, 4);
}

TEST(Lift, AFasterRampIsPreferred) {
  CarrierRun run(
      make_station(kLiftKeys, R"(  - {id: ramp, kind: ramp, from: {level: hall, edge: [[12, 10], [15, 10]]},
     to: {level: platform, edge: [[12, 26], [15, 26]]}}
)" + format_hall_group(5)));
  run.run_to_end();
  EXPECT_EQ(run.get_total().removal_count, 5);
  EXPECT_THAT(run.boarding_ticks, testing::IsEmpty());
}

TEST(Lift, LeadsToAViaZoneAndBack) {
  CarrierRun run(make_station(
      "dwell: 3, travel_time: 3",
      fmt::format(
          R"(  - {{id: up, kind: lift, dwell: 3, travel_time: 3, from: {{level: platform, edge: [[25, 10], [26.5, 10]]}},
     to: {{level: hall, edge: [[25, 10], [26.5, 10]]}}}}
zones: [{{id: office, level: hall, area: {}}}]
groups: [{{id: staff, level: platform, area: {}, count: 6, profile: wheelchair, via: office}}]
)",
          format_rectangle(15, 2, 18, 5), format_rectangle(15, 14, 28, 20))));
  run.run_to_end();
  EXPECT_EQ(run.get_total().removal_count, 6);
  EXPECT_EQ(run.boarding_ticks.size(), 12);
}

TEST(Lift, InvalidKeysAreRefused) {
  const std::string group = format_hall_group(1);
  EXPECT_THAT(find_input_error(make_station("capacity: 251", group)), HasSubstr("capacity"));
  EXPECT_THAT(find_input_error(make_station("dwell: 1.5", group)), HasSubstr("dwell"));
  EXPECT_THAT(find_input_error(make_station("flow_limit: 1", group)), HasSubstr("flow_limit"));
  EXPECT_THAT(find_input_error(make_station(
                  kLiftKeys, R"(  - {id: outside, kind: lift, from: {level: hall, edge: [[40, 10], [42, 10]]},
     to: {level: platform, edge: [[12, 10], [14, 10]]}}
)" + group)),
              HasSubstr("'outside': from: the level 'hall' has no walkable area"));
}

}  // namespace
}  // namespace throng
