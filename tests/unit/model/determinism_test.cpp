#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/error.h"
#include "entity/simd_target.h"
#include "support/clog_scenarios.h"
#include "support/grouped_step.h"

namespace throng {
namespace {

TEST(Determinism, StepIsIndependentOfOrderGroupingAndHalo) {
  std::mt19937 random(1);
  for (uint64_t seed = 0; seed < 4; ++seed) {
    CrowdSimulation simulation(make_random_building(seed), seed);
    while (simulation.get_tick() < 500) {
      simulation.advance_tick();
      const int32_t group_size_mm = std::array{1, 1700, 6000, 1000000}[random() % 4];
      SCOPED_TRACE(
          fmt::format("seed {}, tick {}, group size {} mm", seed, simulation.get_tick(), group_size_mm));
      ASSERT_NO_FATAL_FAILURE(check_grouped_step(simulation, group_size_mm, random));
    }
  }
}

TEST(Determinism, PassingIsIndependentOfOrderGroupingAndHalo) {
  std::mt19937 random(3);
  ScenarioSketch office(0.4);
  add_office(office, 1.1, 10);
  ScenarioSketch stairs(0.4);
  add_stairs(stairs, "stairs", 0.7, 30);
  ScenarioSketch single_file(0.4);
  add_rooms(single_file, 0.5, 3, 20, 20);
  for (const ScenarioSketch& sketch : {office, stairs, single_file}) {
    CrowdSimulation simulation(sketch.format_scenario(60));
    while (!simulation.is_finished()) {
      simulation.advance_tick();
      SCOPED_TRACE(fmt::format("tick {}", simulation.get_tick()));
      ASSERT_NO_FATAL_FAILURE(check_grouped_step(simulation, random() % 2 == 0 ? 1 : 2500, random));
    }
  }
}

TEST(Determinism, AllSimdTargetsGiveTheSameStates) {
  for (uint64_t seed = 10; seed < 13; ++seed) {
    const std::shared_ptr<const World> world = compile_test_world(make_random_building(seed));
    std::map<std::string, std::string> targets_by_result;
    for (const std::string& target : list_simd_targets()) {
      select_simd_target(target);
      CrowdSimulation simulation(world, seed);
      simulation.advance_to_tick(700);
      const Hash128 digest = summarize_entities(simulation.get_entities()).digest;
      targets_by_result[fmt::format("{} {}", format_hash(digest), simulation.get_total().neighbor_count)] +=
          target + " ";
    }
    select_simd_target("");
    EXPECT_EQ(targets_by_result.size(), 1)
        << "seed " << seed << ": " << testing::PrintToString(targets_by_result);
  }
}

TEST(Determinism, UnknownSimdTargetIsRefused) {
  EXPECT_THROW(select_simd_target("MMX"), InputError);
}

TEST(Determinism, OwnedEntitiesMaySpanTensOfKilometres) {
  const auto box = ScenarioSketch::make_box;
  ScenarioSketch sketch(0.4);
  for (int site = 0; site < 3; ++site) {
    const std::string level = fmt::format("site{}", site);
    const double x = site * 25000;
    sketch.add_level(level, 0, {box(x, 0, x + 20, 6)});
    sketch.add_area("exits", level + "-exit", level, box(x + 19, 2, x + 20, 4));
    sketch.add_area("groups", level + "-crowd", level, box(x, 0, x + 10, 6), "count: 120");
  }
  CrowdSimulation simulation(sketch.format_scenario(60));
  std::mt19937 random(2);
  while (simulation.get_tick() < 50) {
    simulation.advance_tick();
    ASSERT_NO_FATAL_FAILURE(check_grouped_step(simulation, 8000, random));
  }
}

}  // namespace
}  // namespace throng
