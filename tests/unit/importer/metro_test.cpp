#include "importer/metro/metro.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "importer/scenario_writer.h"
#include "support/scenario_sizes.h"

namespace throng {
namespace {

TEST(MetroTest, HasExactCountsAndNeedsNoRepair) {
  uint64_t seed = 0;
  for (const uint32_t agent_count : {kMinMetroAgentCount, 2'001U, 20'011U, 33'000U, 150'000U, 1'500'000U}) {
    SCOPED_TRACE(fmt::format("--agents {} --seed {}", agent_count, ++seed));
    const Metro metro = generate_metro({agent_count, seed});
    const Scenario parsed = parse_scenario(format_scenario(metro.scenario));
    EXPECT_EQ(sum_counts(parsed.groups) + sum_counts(parsed.sources) + sum_counts(parsed.vehicles),
              agent_count);
    EXPECT_EQ(sum_counts(parsed.vehicles), agent_count / 10);
    EXPECT_EQ(sum_counts(parsed.sources, "assigned-"), metro.capacities.at(0).agent_count);
    EXPECT_NEAR(measure_area(parsed.levels.at(0).walkable), measure_area(metro.scenario.levels[0].walkable),
                1e-3);
  }
}

TEST(MetroTest, LargestMetroHasItsStatedProperties) {
  const Metro metro = generate_metro({kMaxMetroAgentCount, 1});
  const Scenario& scenario = metro.scenario;
  EXPECT_LE(count_vertices(scenario), 2'000'000);
  EXPECT_LE(scenario.levels.size(), 1'000);
  EXPECT_LE(scenario.connectors.size(), 20'000);
  EXPECT_LE(scenario.groups.size() + scenario.sources.size(), 10'000);
  EXPECT_NEAR(kMaxMetroAgentCount / metro.area_km2, 15'000, 5'000);
  EXPECT_NEAR(metro.compute_clearance_seconds() / 3600, 4.5, 1.5);
  const ExitCapacity& parks = metro.capacities.at(0);
  const ExitCapacity& shelters = metro.capacities.at(1);
  EXPECT_GE(shelters.exit_count, 500);
  EXPECT_GE(parks.agent_count / parks.exit_count, 5 * (shelters.agent_count / shelters.exit_count));
}

// Benchmarks of different versions are comparable only while these files stay the same, byte for byte.
TEST(MetroTest, IsFrozen) {
  const auto compute_metro_checksum = [](const MetroOptions& options) {
    return compute_checksum(view_as_bytes(format_scenario(generate_metro(options).scenario)));
  };
  EXPECT_EQ(compute_metro_checksum({5'000'000, 1}), 7358271571362653680U);
  EXPECT_EQ(compute_metro_checksum({20'000, 9}), 14417836623739578806U);
}

TEST(MetroTest, SeedChangesTheLayout) {
  EXPECT_NE(generate_metro({5'000, 1}).scenario.levels[0].walkable,
            generate_metro({5'000, 2}).scenario.levels[0].walkable);
}

TEST(MetroTest, RefusesOptionsOutOfRange) {
  EXPECT_THROW(generate_metro({kMinMetroAgentCount - 1}), InputError);
  EXPECT_THROW(generate_metro({kMaxMetroAgentCount + 1}), InputError);
}

}  // namespace
}  // namespace throng
