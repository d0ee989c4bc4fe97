#include <gtest/gtest.h>

#include "simulation/simulator/seeded_simulation.h"

namespace throng {
namespace {

constexpr uint64_t kSeedsPerTest = 50;
constexpr uint64_t kTestCount = 10;
constexpr uint64_t kCrowdSeedsPerTest = 4;
constexpr uint64_t kCrowdTestCount = 4;

/// Expects no violation, and returns the sums of the seeds' counts.
std::map<std::string, uint64_t> check_seeds(uint64_t first_seed, uint64_t seed_count,
                                            const SimulationOptions& options = {}) {
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    const SimulationResult result = simulate_seed(seed, options);
    EXPECT_EQ(result.violation, "") << "replay with: build/simulate --verbose --seed " << seed
                                    << (options.is_crowd ? " --crowd" : "") << " --threads "
                                    << options.thread_count;
    for (const auto& [name, count] : result.counts) counts[name] += count;
  }
  return counts;
}

class SeedRangeTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SeedRangeTest, KeepsThePromisesUnderFaults) {
  auto counts = check_seeds(GetParam(), kSeedsPerTest);
  for (const char* name : {"recoveries", "reads", "splits", "merges"})
    EXPECT_GT(counts[name], kSeedsPerTest) << name;
  for (const char* name : {"submissions", "forks", "deletions", "refill_segments", "surplus_removals"})
    EXPECT_GT(counts[name], 0) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeedRangeTest,
                         testing::Range<uint64_t>(0, kTestCount* kSeedsPerTest, kSeedsPerTest));

class CrowdSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(CrowdSeedTest, KeepsThePromisesUnderFaults) {
  auto counts = check_seeds(GetParam(), kCrowdSeedsPerTest, {.is_crowd = true});
  for (const char* name :
       {"recoveries", "ghost_heavy_reports", "moved_snapshots", "speed_estimates", "relayed_tables"})
    EXPECT_GT(counts[name], 0) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, CrowdSeedTest,
                         testing::Range<uint64_t>(0, kCrowdTestCount* kCrowdSeedsPerTest,
                                                  kCrowdSeedsPerTest));

TEST(ThreadedSeedTest, KeepsThePromisesUnderFaults) {
  constexpr uint64_t kFirstSeed = kCrowdTestCount * kCrowdSeedsPerTest;
  constexpr uint64_t kMaxSeedCount = 4 * kCrowdSeedsPerTest;
  const SimulationOptions options = {.is_crowd = true, .thread_count = 3};
  auto counts = check_seeds(kFirstSeed, kCrowdSeedsPerTest, options);
  // The placement follows the threads' real timings, so further seeds may be needed to reach an event.
  uint64_t seed = kFirstSeed + kCrowdSeedsPerTest;
  for (const char* name : {"recoveries", "relayed_tables"}) {
    while (counts[name] == 0 && seed < kFirstSeed + kMaxSeedCount)
      counts[name] += check_seeds(seed++, 1, options)[name];
    EXPECT_GT(counts[name], 0) << name;
  }
}

// A change of the protocol shifts a seed's events, so each fault also has a test of its own.
TEST(SeedTest, KeepsThePromisesInSeedsThatHaveFailed) {
  for (const uint64_t seed : {3909, 3919, 5729}) check_seeds(seed, 1);
}

TEST(SeedTest, ReplaysExactly) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const uint64_t fingerprint = simulate_seed(seed).fingerprint;
    EXPECT_EQ(simulate_seed(seed).fingerprint, fingerprint) << "seed " << seed;
    EXPECT_NE(simulate_seed(seed + 100).fingerprint, fingerprint) << "seed " << seed;
  }
}

}  // namespace
}  // namespace throng
