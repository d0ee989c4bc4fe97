#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "random_scenarios.h"
#include "rotated_scenarios.h"
#include "scenario_text.h"
#include "support/halo_round.h"
#include "support/new_model_check.h"
#include "support/seed_range.h"
#include "validation/world_validation.h"

namespace throng {
namespace {

using testing::HasSubstr;
using ContraflowScenarioMaker = std::string (*)(uint32_t);

/// 2 km with `road_keys`, and 600 cars that are due at once at its start.
std::string make_avenue_scenario(std::string_view road_keys, std::string_view events) {
  return fmt::format(
      "{}roads: [{{id: avenue, line: [[0, 0], [2000, 0]], {}}}]\n"
      "vehicles: [{{id: cars, count: 600, from: [0, 0], to: [2000, 0]}}]\nevents: [{}]\n",
      kRemoteLevel, road_keys, events);
}

/// The vehicles per hour between the 100th arrival and the last.
double measure_hourly_arrivals(const std::string& yaml) {
  TrafficRun run(yaml);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
  std::vector<Tick> ticks;
  for (const auto& [id, trip] : run.get_trips()) ticks.push_back(trip.removal_tick);
  std::ranges::sort(ticks);
  return 36'000.0 * static_cast<double>(ticks.size() - 100) / (ticks.back() - ticks[99]);
}

std::string get_compile_error(const std::string& yaml) {
  try {
    compile_test_world(yaml);
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

/// Two events that reverse random roads of a seeded scenario towards a distant point.
std::string format_random_contraflows(uint32_t seed) {
  ScenarioText random(seed + 1000);
  const auto format_event = [&](double time, std::string_view pattern) {
    return fmt::format("{{time: {:.1f}, contraflow: '{}', toward: [{:.0f}]}}", time, pattern,
                       fmt::join(make_polar(3000, random.draw_number(0, 2 * std::numbers::pi)), ", "));
  };
  const std::string first = format_event(random.draw_number(12, 40), "road*[013]");
  return first + ", " + format_event(random.draw_number(45, 70), seed % 2 == 0 ? "road*" : "road*[245]");
}

/// Absent if an event would change no road.
std::optional<std::string> add_random_contraflows(std::string yaml, uint32_t seed) {
  yaml.insert(yaml.rfind("events: [") + 9,
              format_random_contraflows(seed) + (yaml.ends_with("[]\n") ? "" : ", "));
  const std::string error = get_compile_error(yaml);
  if (error.empty()) return yaml;
  EXPECT_THAT(error, testing::AnyOf(HasSubstr("already"), HasSubstr("no road's ID matches"))) << yaml;
  return std::nullopt;
}

/// A junction whose surroundings flood in squares of 1 m, some of which only the turns of a contraflow touch.
std::string make_flooded_junction_scenario(uint32_t seed) {
  ScenarioText random(seed);
  std::vector<std::string> squares;
  for (int index = 0; index < 60; ++index) {
    const PlanePosition corner =
        make_polar(random.draw_number(5, 14), random.draw_number(0, 2 * std::numbers::pi));
    squares.push_back(fmt::format("{{time: {0}, area: 'POLYGON (({1} {2}, {3} {2}, {3} {4}, {1} {4}))'}}",
                                  2 * index, std::round(corner[0]), std::round(corner[1]),
                                  std::round(corner[0]) + 1, std::round(corner[1]) + 1));
  }
  return fmt::format("hazards: [{{id: flood, start: 20, cell_size: 1, blocks: true, arrival: [{}]}}]\n{}",
                     fmt::join(squares, ", "), make_controlled_junction_scenario(seed));
}

TEST(Contraflow, DoublesTheCapacityOfATwoWayRoad) {
  for (const char* lanes : {"lanes: 1", "lanes: 2"}) {
    const double normal = measure_hourly_arrivals(make_avenue_scenario(lanes, ""));
    const double reversed = measure_hourly_arrivals(
        make_avenue_scenario(lanes, "{time: 0, contraflow: avenue, toward: [3000, 0]}"));
    fmt::print("{}: {:.0f} vehicles per hour, and {:.0f} with contraflow\n", lanes, normal, reversed);
    EXPECT_NEAR(reversed / normal, 2, 0.2);
  }
}

TEST(Contraflow, ReversesTheInboundCarriagewayOfADividedRoad) {
  const auto make_scenario = [](std::string_view events) {
    return fmt::format(
        "{}roads:\n"
        "  - {{id: approach, line: [[-300, 0], [0, 0]], lanes: 3, oneway: true}}\n"
        "  - {{id: out-avenue, line: [[0, 0], [60, -12], [1000, -12], [1060, 0]], oneway: true}}\n"
        "  - {{id: in-avenue, line: [[1060, 0], [1000, 12], [60, 12], [0, 0]], oneway: true}}\n"
        "  - {{id: departure, line: [[1060, 0], [1300, 0]], lanes: 3, oneway: true}}\n"
        "vehicles: [{{id: cars, count: 600, from: [-300, 0], to: [1300, 0]}}]\nevents: [{}]\n",
        kRemoteLevel, events);
  };
  const double normal = measure_hourly_arrivals(make_scenario(""));
  const double reversed =
      measure_hourly_arrivals(make_scenario("{time: 0, contraflow: '*-avenue', toward: [1300, 0]}"));
  fmt::print("{:.0f} vehicles per hour, and {:.0f} with contraflow\n", normal, reversed);
  EXPECT_GT(reversed / normal, 1.6);
}

TEST(Contraflow, OutboundCarsDriveOnWhileInboundCarsParkAndTurnRound) {
  TrafficRun run(R"(
levels: [{id: ground, walkable: 'POLYGON ((-20 -20, 0 -20, 0 20, -20 20))'}]
exits:
  - {id: west, area: 'POLYGON ((-20 -20, 0 -20, 0 20, -20 20))'}
  - {id: east, area: 'POLYGON ((2000 -20, 2020 -20, 2020 20, 2000 20))'}
roads: [{id: avenue, line: [[0, 0], [2000, 0]], lanes: 2}]
vehicles:
  - {id: outbound, count: 30, from: [100, 0], exits: [east], end: 50}
  - {id: inbound, count: 30, from: [1900, 0], exits: [west], end: 50}
events: [{time: 60, contraflow: avenue, toward: [2000, 0]}]
)");
  run.advance_to(649);
  EXPECT_EQ(run.get_parking_count(), 0);
  run.advance_tick();
  ASSERT_EQ(run.list_vehicles().size(), 60);
  for (const Entity& vehicle : run.list_vehicles()) {
    EXPECT_EQ(vehicle.is_parked(), vehicle.cohort == 1);
    EXPECT_EQ(vehicle.vx > 1000, vehicle.cohort == 0);
  }
  run.run_to_end([](const Entity& vehicle) { ASSERT_GE(vehicle.vx, 0); });
  EXPECT_EQ(run.count_unfinished(), 0);
  EXPECT_EQ(run.get_parking_count(), 30);
}

TEST(Contraflow, FreesCarsThatWereTrapped) {
  TrafficRun run(kRemoteLevel + R"(roads:
  - {id: start, line: [[-100, 0], [0, 0]]}
  - {id: out, line: [[0, 0], [50, -30], [300, -30], [350, 0]], oneway: true}
  - {id: back, line: [[350, 0], [300, 30], [50, 30], [0, 0]], oneway: true}
  - {id: end, line: [[350, 0], [450, 0]]}
vehicles: [{id: cars, count: 5, from: [-100, 0], to: [450, 0]}]
events: [{time: 0, close: out}, {time: 100, contraflow: back, toward: [450, 0]}]
)");
  run.advance_to(1000);
  EXPECT_EQ(run.get_tally().trapped_count, 5);
  run.run_to_end();
  EXPECT_EQ(run.count_unfinished(), 0);
}

TEST(Contraflow, ListingAVariantChangesNoAgentAndNoSignal) {
  for (const ContraflowScenarioMaker make_scenario :
       {make_district_scenario, make_flooded_junction_scenario, make_square_scenario, make_tangle_scenario}) {
    for (const uint32_t index : list_test_seeds(2)) {
      // With seed 102, the contraflow widens the road footprint of the square.
      const uint32_t seed = 100 + index;
      const std::string yaml = make_scenario(seed);
      const std::string listing =
          yaml + fmt::format("variants: [{{id: v, events: [{}]}}]\n", format_random_contraflows(seed));
      if (!add_random_contraflows(yaml, seed)) continue;
      CrowdSimulation plain(yaml, seed);
      CrowdSimulation listed(listing, seed);
      const size_t junction_count =
          view_road_network(plain.get_model().get_world().get_file()).junctions.size();
      while (plain.get_tick() < 1200) {
        plain.advance_tick();
        listed.advance_tick();
        std::vector<Entity> entities = listed.get_entities();
        std::erase_if(entities, [&](const Entity& entity) {
          return entity.id >= get_class_info(EntityClass::kSignal).first_id + junction_count;
        });
        ASSERT_TRUE(entities == plain.get_entities()) << "tick " << plain.get_tick() << " of\n" << listing;
      }
    }
  }
}

TEST(Contraflow, NoBodiesOverlapAndEveryCarLeavesOrIsTrapped) {
  size_t run_count = 0;
  for (const ContraflowScenarioMaker make_scenario :
       {make_grid_scenario, make_controlled_junction_scenario, make_tangle_scenario, make_short_road_scenario,
        make_square_scenario}) {
    for (const uint32_t seed : list_test_seeds(3)) {
      const std::optional<std::string> yaml = add_random_contraflows(make_scenario(seed), seed);
      if (!yaml) continue;
      ++run_count;
      try {
        TrafficRun run(*yaml);
        validate_world(run.get_model().get_world());
        run.enable_isolation_check(149);
        run.run_to_end();
        EXPECT_EQ(run.get_tally().active_count, 0) << *yaml;
      } catch (const std::exception& error) {
        ADD_FAILURE() << error.what() << " in\n" << *yaml;
      }
    }
  }
  EXPECT_GE(run_count, 10);
}

TEST(Contraflow, StaysWithinTheReachAndReadsNoLaterEvent) {
  for (const uint32_t seed : list_test_seeds(2)) {
    const std::optional<std::string> yaml =
        add_random_contraflows(make_controlled_junction_scenario(seed), seed);
    ASSERT_TRUE(yaml);
    CrowdSimulation simulation(*yaml, seed);
    const HaloRoundResults results = run_halo_rounds(simulation, HaloRanges(simulation.get_model()), 10, 800);
    EXPECT_THAT(results.differences, testing::IsEmpty()) << *yaml;
    const auto world = compile_test_world(*yaml);
    check_steps_with_new_models(world, make_run_definition(*world), 460);
  }
}

TEST(Contraflow, RefusesEventsWithoutEffectAndTooManyNetworks) {
  EXPECT_THAT(get_compile_error(
                  make_avenue_scenario("oneway: true", "{time: 0, contraflow: avenue, toward: [3000, 0]}")),
              HasSubstr("'avenue': contraflow: these roads are one-way toward that point already"));
  EXPECT_THAT(
      get_compile_error(make_avenue_scenario("", "{time: 0, contraflow: 'boulevard*', toward: [0, 0]}")),
      HasSubstr("no road's ID matches 'boulevard*'"));
  EXPECT_THAT(get_compile_error(make_avenue_scenario("", "{time: 0, contraflow: avenue}")),
              HasSubstr("the required key 'toward'"));
  std::string events;
  for (int index = 0; index < 17; ++index)
    events +=
        fmt::format("{{time: {}, contraflow: avenue, toward: [{}, 0]}}, ", 60 * index, index % 2 * 2000);
  EXPECT_THAT(get_compile_error(make_avenue_scenario("", events)),
              HasSubstr("limit of 16 different road networks"));
}

}  // namespace
}  // namespace throng
