#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "district_files.h"
#include "support/halo_round.h"
#include "support/new_model_check.h"

namespace throng {
namespace {

using testing::HasSubstr;

/// 115,240 persons in 100 rows of unequal sizes along a street of 2,100 m.
std::string make_town_census() {
  std::string census = "x,y,population\n";
  uint32_t remaining_count = 115'240;
  for (uint32_t row = 0; row < 100; ++row) {
    const uint32_t count = row == 99 ? remaining_count : 1 + row * row * 7919 % 2000;
    census += fmt::format("{},0,{}\n", 50 + 19 * row, count);
    remaining_count -= count;
  }
  return census;
}

std::shared_ptr<const World> compile_town(double car_share, std::string_view other_keys = "") {
  return compile_district(
      make_street(2100) + std::string(other_keys) +
          fmt::format(
              "households: [{{id: r, {}}}, size: 2.4, departure: {}, modes: [{{id: car, kind: vehicle, "
              "share: {}}}, {{id: walk, share: {}}}]}}]",
              kCensusKeys, kDepartureCurve, car_share, 1 - car_share),
      make_town_census());
}

struct Departure {
  bool is_by_car = false;
  Tick delay_ticks = 0;
};

/// By the ID of each person of a household. Fails for a person at two origins.
std::map<EntityId, Departure> list_departures(const World& world) {
  const Population& population = world.get_population();
  std::map<EntityId, Departure> departures;
  for (const SpawnPoint& point : population.spawn_points) {
    if (population.cohorts[point.cohort].is_households == 0) continue;
    for (uint32_t birth = 0; birth < point.birth_count; ++birth) {
      const Departure departure = {false, population.draw_due_tick(point, birth, 1)};
      EXPECT_TRUE(departures.emplace(population.get_newborn_id(point, birth), departure).second);
    }
  }
  for (const CarOrigin& origin : population.car_origins) {
    for (const EntityId id : population.car_ids.subspan(origin.first_index, origin.birth_count)) {
      EXPECT_EQ(population.find_home_flow(id), origin.flow);
      const Tick delay =
          population.draw_departure_ticks(population.cohorts[origin.cohort], origin.row, id, 1);
      for (uint32_t member = 0; member < count_car_occupants(population.origin_rows, id); ++member)
        EXPECT_TRUE(departures.emplace(id + member, Departure{true, delay}).second);
    }
  }
  return departures;
}

TEST(Households, HaveTheCarsOfTheirShareAndSize) {
  const Catalog catalog = parse_catalog(compile_town(0.65)->get_catalog_bytes());
  EXPECT_EQ(catalog.count_persons(), 115'240);
  EXPECT_EQ(catalog.cohorts.back().id, "r/car");
  EXPECT_NEAR(catalog.cohorts.back().count, 31'211, 31'211 * 0.002);
}

TEST(Households, KeepTheirIdsAndDeparturesUnderAnotherShareAndBesideAGroup) {
  const auto baseline = list_departures(*compile_town(0.65));
  const auto variant = list_departures(*compile_town(0.45, "groups: [{id: g, positions: [[5, 5]]}]\n"));
  ASSERT_EQ(baseline.size(), 115'240);
  ASSERT_EQ(variant.size(), 115'240);
  double changed_count = 0;
  for (const auto& [id, departure] : baseline) {
    ASSERT_EQ(variant.at(id).delay_ticks, departure.delay_ticks) << id;
    ASSERT_TRUE(departure.is_by_car || !variant.at(id).is_by_car) << id;
    changed_count += departure.is_by_car != variant.at(id).is_by_car ? 1 : 0;
  }
  EXPECT_NEAR(changed_count / 115'240, 0.2, 0.001);
}

TEST(Households, KeepTheirIdsAndDeparturesWhenAZoneOmitsRows) {
  const auto whole = list_departures(*compile_town(0.65));
  const auto clipped = list_departures(*compile_town(
      0.65, fmt::format("evacuation_zones: [{{id: z, area: {}}}]\n", format_rectangle(1000, -50, 1500, 50))));
  EXPECT_GT(clipped.begin()->first, 0);
  EXPECT_LT(clipped.size(), whole.size() / 2);
  for (const auto& [id, departure] : clipped) {
    ASSERT_EQ(whole.at(id).delay_ticks, departure.delay_ticks) << id;
    ASSERT_EQ(whole.at(id).is_by_car, departure.is_by_car) << id;
  }
}

TEST(Households, FollowTheCumulativeCurve) {
  const auto departures = list_departures(*compile_town(0.65));
  for (const auto& [seconds, share] : {std::pair(900, 0.15), {1800, 0.5}, {3000, 0.9}, {3600, 1}}) {
    const Tick tick = seconds * kTicksPerSecond;
    const auto count = std::ranges::count_if(
        departures, [&](const auto& entry) { return entry.second.delay_ticks <= tick; });
    EXPECT_NEAR(static_cast<double>(count) / 115'240, share, 0.001);
  }
}

TEST(Households, DoNotDepartWhileTheCurveIsFlat) {
  const auto world = compile_district(
      make_street(300) +
          fmt::format("households: [{{id: r, {}}}, departure: {{cumulative: [[10, 0.2], [20, 0.5], "
                      "[500, 0.5], [510, 1], [900, 1]]}}}}]",
                      kCensusKeys),
      "x,y,population\n100,0,10000");
  std::map<std::string, int> counts;
  for (const auto& [id, departure] : list_departures(*world)) {
    const Tick tick = departure.delay_ticks;
    ++counts[tick == 100                    ? "at once"
             : tick <= 200                  ? "early"
             : tick >= 5000 && tick <= 5100 ? "late"
                                            : "other"];
  }
  EXPECT_NEAR(counts["at once"], 2015, 2);
  EXPECT_EQ(counts["late"], 5000);
  EXPECT_EQ(counts["other"], 0);
}

/// Two zones, of which the second starts at 20 s, and a street that leads on beyond them.
std::shared_ptr<const World> compile_staged_street() {
  return compile_district(
      make_street(400) +
          fmt::format(
              "evacuation_zones: [{{id: east, area: {}}}, {{id: west, area: {}, start: 20}}]\n"
              "households: [{{id: r, {}, radius: 60}}, size: 2.4, departure: {{uniform: [0, 40]}}, modes: "
              "[{{id: car, kind: vehicle, share: 0.5}}, {{id: walk, share: 0.5}}]}}]",
              format_rectangle(200, -50, 320, 50), format_rectangle(80, -50, 200, 50), kCensusKeys),
      "x,y,population\n20,0,50\n150,0,61\n250,0,47\n260,0,1");
}

TEST(Households, BalanceInEveryTick) {
  DistrictRun run(compile_staged_street());
  while (!run.simulation.is_finished()) {
    run.advance_tick();
    uint64_t at_home_count = 0;
    uint64_t present_count = 0;
    for (const Entity& entity : run.simulation.get_entities())
      (entity.is_agent() ? present_count : at_home_count) += run.catalog.count_persons(entity);
    const PersonCounts counts = run.count_persons();
    ASSERT_EQ(counts.at_home_count, at_home_count) << run.simulation.get_tick();
    ASSERT_EQ(counts.present_count, present_count) << run.simulation.get_tick();
    ASSERT_EQ(at_home_count + present_count + run.report.get_exit_count(0), 109);
  }
  EXPECT_EQ(run.count_persons().exited_count, 109);
}

TEST(EvacuationZones, ConfineTheirOriginsAndHoldThemUntilTheStart) {
  DistrictRun run(compile_staged_street());
  for (const Entity& origin : run.simulation.get_entities()) {
    const int64_t x_mm = origin.position.x + run.catalog.frame.origin_x_mm;
    EXPECT_THAT(x_mm, run.catalog.cohorts[origin.cohort].zone == 0
                          ? testing::AllOf(testing::Ge(200'000), testing::Le(320'000))
                          : testing::AllOf(testing::Ge(80'000), testing::Le(200'000)));
  }
  const auto count_at_home = [&](uint32_t zone) {
    return run.report.sum_counts(select_cohorts(run.catalog, zone)).at_home_count;
  };
  while (run.simulation.get_tick() < 200) run.advance_tick();
  EXPECT_NEAR(count_at_home(0), 24, 8);
  EXPECT_EQ(count_at_home(1), 61);
  while (run.simulation.get_tick() < 400) run.advance_tick();
  EXPECT_NEAR(count_at_home(1), 30, 10);
}

TEST(EvacuationZones, AffectNoStepBeforeTheirStart) {
  const auto world = compile_staged_street();
  check_steps_with_new_models(world, make_run_definition(*world), 240);
}

TEST(HouseholdReach, HoldsForOriginsOfBothClasses) {
  CrowdSimulation simulation(compile_staged_street(), 1);
  const HaloRoundResults results = run_halo_rounds(simulation, HaloRanges(simulation.get_model()), 20, 700);
  EXPECT_THAT(results.differences, testing::IsEmpty());
  EXPECT_GT(results.compared_state_count, 0);
}

TEST(EvacuationZones, AreClearedAtTheBoundaryAndNotAtTheExit) {
  for (const auto& [start, expected_seconds] : {std::pair(0, 3100), {900, 4000}}) {
    DistrictRun run(compile_district(
        make_street(3025) +
            fmt::format(
                "evacuation_zones: [{{id: z, area: {}, start: {}}}]\nhouseholds: [{{id: r, {}, radius: 10}}, "
                "departure: {}, modes: [{{id: car, kind: vehicle, share: 1}}]}}]",
                format_rectangle(-50, -50, 1025, 50), start, kCensusKeys, kDepartureCurve),
        "x,y,population\n25,0,500"));
    run.advance_to_end();
    const ClearanceTicks ticks = run.report.find_clearance_ticks(select_cohorts(run.catalog, 0, "car"));
    EXPECT_NEAR(ticks[1].value_or(0) / 10.0, expected_seconds, 0.02 * expected_seconds);
    EXPECT_NEAR((run.simulation.get_tick() - ticks[3].value_or(0)) / 10.0, 200, 10);
  }
}

TEST(EvacuationZones, CountOnlyTheOtherAgentsThatStartInside) {
  DistrictRun run(compile_test_world(
      make_street(100) +
      fmt::format("evacuation_zones: [{{id: z, area: {}}}]\nprofiles: [{{id: adult, speed: 1}}]\n"
                  "groups: [{{id: g, positions: [[10, 5], [20, 5], [40, 5], [41, -5], [42, 5]]}}]",
                  format_rectangle(0, -9, 30, 9))));
  run.advance_to_end();
  const ClearanceTicks ticks = run.report.find_clearance_ticks(select_cohorts(run.catalog));
  EXPECT_NEAR(ticks[0].value_or(0), 110, 11);
  EXPECT_NEAR(ticks[3].value_or(0), 210, 11);
}

TEST(Households, ShareTheirOriginsInASmallRow) {
  const auto world = compile_district(
      make_street(1000) +
          fmt::format("households: [{{id: r, {}, radius: 500}}, departure: 0, modes: [{{id: car, kind: "
                      "vehicle, share: 0.5}}, {{id: walk, share: 0.5}}]}}]",
                      kCensusKeys),
      "x,y,population\n500,0,8");
  EXPECT_EQ(list_departures(*world).size(), 8);
  EXPECT_EQ(world->get_population().spawn_points.size(), 2);
  EXPECT_EQ(world->get_population().car_origins.size(), 2);
}

TEST(Households, StartInAnOpenAreaWithoutWalls) {
  const auto world = compile_district(
      fmt::format("levels: [{{id: g, walkable: {}}}]\nexits: [{{id: e, area: {}}}]\n"
                  "households: [{{id: r, {}, radius: 50}}, departure: 0}}]",
                  format_rectangle(-500, -500, 500, 500), format_rectangle(490, -5, 500, 5), kCensusKeys),
      "x,y,population\n0,0,300");
  EXPECT_GT(world->get_population().spawn_points.size(), 4);
  for (const SpawnPoint& point : world->get_population().spawn_points)
    EXPECT_LE(std::hypot(point.position.x, point.position.y), 50'001);
}

TEST(Households, UseTheNearestStreetIfTheirAreaHasNone) {
  const std::string yaml =
      make_street(300) + fmt::format(
                             "households: [{{id: r, {}, radius: 20}}, departure: 0, modes: [{{id: car, kind: "
                             "vehicle, share: 0.5}}, {{id: walk, share: 0.5}}]}}]",
                             kCensusKeys);
  ThreadPool pool(1);
  std::vector<std::string> warnings;
  const auto world =
      make_world(compile_world(parse_district(yaml, "x,y,population\n100,150,30"), pool, warnings));
  EXPECT_EQ(list_departures(*world).size(), 30);
  EXPECT_THAT(warnings, testing::Contains(HasSubstr("rows with 30 persons have no road")));
  EXPECT_THAT([&] { compile_district(yaml, "x,y,population\n100,0,5\n100,5000,30"); },
              testing::ThrowsMessage<InputError>(HasSubstr("census.csv:3 at (100, 5000)")));
}

TEST(Households, AreRefusedBeyondThePersonsOfAnOrigin) {
  const std::string yaml =
      make_street(100) + fmt::format(
                             "households: [{{id: r, {}, radius: 5}}, departure: 0, modes: "
                             "[{{id: car, kind: vehicle, share: 1}}]}}]",
                             kCensusKeys);
  EXPECT_NO_THROW(compile_district(yaml, "x,y,population\n25,0,65535"));
  EXPECT_THAT([&] { compile_district(yaml, "x,y,population\n25,0,65536"); },
              testing::ThrowsMessage<InputError>(HasSubstr("hold at most 65535")));
}

}  // namespace
}  // namespace throng
