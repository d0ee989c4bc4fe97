// How the queue of a limited exit treats others (journal/bugs/F9-queue-at-limit-too-dense.md).

#include <gtest/gtest-spi.h>

#include "random_sketch.h"

namespace throng {
namespace {

TEST(KnownIssueTest, ResidentsWhoseOriginsAQueueCoversAreBornWithinAMinute) {
  constexpr auto make_box = ScenarioSketch::make_box;
  constexpr uint64_t kQueuedCount = 500;
  constexpr uint64_t kResidentCount = 60;
  ScenarioSketch sketch;
  sketch.add_level("street", 0, {make_box(0, 0, 60, 6)});
  sketch.add_area("exits", "gate", "street", make_box(0, 0, 1, 6), "flow_limit: 0.02");
  sketch.add_area("exits", "free", "street", make_box(59, 0, 60, 6));
  sketch.add_area("groups", "queued", "street", make_box(2, 0, 50, 6),
                  fmt::format("count: {}, exits: [gate]", kQueuedCount));
  sketch.add_area("sources", "residents", "street", make_box(2, 0, 20, 6),
                  fmt::format("count: {}, departure: {{uniform: [60, 90]}}, exits: [free]", kResidentCount));
  CrowdSimulation simulation(sketch.format_scenario(900));
  simulation.advance_to_tick(150 * kTicksPerSecond);
  const uint64_t birth_count = simulation.get_total().birth_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(birth_count, kQueuedCount + kResidentCount), "birth_count");
}

}  // namespace
}  // namespace throng
