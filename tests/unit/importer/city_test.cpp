#include "importer/city/city.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "importer/scenario_writer.h"
#include "support/scenario_sizes.h"

namespace throng {
namespace {

TEST(CityTest, HasExactCountsAndNeedsNoRepair) {
  uint64_t seed = 0;
  for (const uint32_t agent_count : {5'000, 20'011, 150'000, 300'000, 500'000, 1'500'000}) {
    for (const uint32_t surge_count :
         {0U, 1U, agent_count / 10, agent_count * 2 / 5, agent_count / 5 * 4, agent_count}) {
      SCOPED_TRACE(fmt::format("--agents {} --surge {} --seed {}", agent_count, surge_count, ++seed));
      const Scenario city = generate_city({agent_count, surge_count, seed});
      const Scenario parsed = parse_scenario(format_scenario(city));
      EXPECT_EQ(sum_counts(parsed.groups) + sum_counts(parsed.sources) + sum_counts(parsed.vehicles),
                agent_count);
      EXPECT_EQ(sum_counts(parsed.sources, "surge-"), surge_count);
      EXPECT_EQ(sum_counts(parsed.vehicles), surge_count == agent_count ? 0 : agent_count / 100);
      for (size_t i = 0; i < city.levels.size(); ++i) {
        EXPECT_NEAR(measure_area(parsed.levels.at(i).walkable), measure_area(city.levels[i].walkable), 1e-4)
            << city.levels[i].name.id;
      }
    }
  }
}

TEST(CityTest, LargestCityStaysWithinTheSupportedSizes) {
  const Scenario city = generate_city({kMaxCityAgentCount, 2'000'000, 1});
  EXPECT_LE(count_vertices(city), 2'000'000);
  EXPECT_LE(city.levels.size(), 1'000);
  EXPECT_LE(city.connectors.size(), 20'000);
  EXPECT_LE(city.groups.size() + city.sources.size(), 10'000);
  EXPECT_LE(city.zones.size(), 990);
  EXPECT_LE(city.vehicles.size(), 3'000);
  EXPECT_GE(city.exits.size(), 200);
}

// Benchmarks of different versions are comparable only while these files stay the same, byte for byte.
TEST(CityTest, IsFrozen) {
  const auto compute_city_checksum = [](const CityOptions& options) {
    return compute_checksum(view_as_bytes(format_scenario(generate_city(options))));
  };
  EXPECT_EQ(compute_city_checksum({5'000'000, 2'000'000, 1}), 381614332796978554U);
  EXPECT_EQ(compute_city_checksum({20'000, 0, 9}), 7040649224006314845U);
}

TEST(CityTest, SeedChangesTheLayout) {
  EXPECT_NE(generate_city({5'000, 0, 1}).levels[0].walkable, generate_city({5'000, 0, 2}).levels[0].walkable);
}

TEST(CityTest, RefusesOptionsOutOfRange) {
  EXPECT_THROW(generate_city({kMinCityAgentCount - 1}), InputError);
  EXPECT_THROW(generate_city({kMaxCityAgentCount + 1}), InputError);
  EXPECT_THROW(generate_city({10'000, 10'001}), InputError);
}

}  // namespace
}  // namespace throng
