// Road capacities that are wrong (the limits in docs/roads.md).

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scenario_text.h"

namespace throng {
namespace {

// A driver chooses a lane for the next junction only, so many reach the fork on a wrong lane.
TEST(KnownIssueTest, AForkShortlyAfterADropToTwoLanesKeepsItsCapacity) {
  const auto measure_last_tick = [](double distance) {
    ScenarioText text(1);
    text.add_road({{-200, 0}, {0, 0}}, 3, true);
    text.add_road({{0, 0}, {distance, 0}, {200, 0}}, 2, true);
    text.add_road({{distance, 0}, {distance + 100, -100}}, 1, true);
    text.add_flow({-180, 0}, {200, 0}, 200, 0);
    text.add_flow({-180, 0}, {distance + 100, -100}, 100, 0);
    TrafficRun run(text.format_scenario());
    run.run_to_end();
    EXPECT_EQ(run.count_unfinished(), 0);
    return static_cast<double>(run.get_tick());
  };
  const double time_ratio = measure_last_tick(20) / measure_last_tick(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, 1.25), "time_ratio");
}

TEST(KnownIssueTest, TheTimeOfARoundaboutOfTwoLanesDoesNotDependOnTheSeed) {
  std::vector<double> seconds;
  for (const uint32_t seed : {1, 3}) {
    ScenarioText text(seed);
    std::vector<PlanePosition> ring;
    for (int index = 0; index <= 16; ++index) ring.push_back(make_polar_degrees(30, index % 16 * 22.5));
    text.add_road(ring, 2, true);
    for (size_t arm = 0; arm < 4; ++arm) {
      const double degrees = 90.0 * static_cast<double>(arm);
      text.add_road({ring[4 * arm], make_polar_degrees(400, degrees)}, 2, false);
      text.add_flow(make_polar_degrees(380, degrees), make_polar_degrees(400, degrees + 270), 150, 0);
    }
    TrafficRun run(text.format_scenario());
    run.run_to_end();
    ASSERT_EQ(run.count_unfinished(), 0);
    seconds.push_back(static_cast<double>(run.get_tick()) / kTicksPerSecond);
  }
  const double time_ratio = std::ranges::max(seconds) / std::ranges::min(seconds);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ratio, 1.15), "time_ratio");
}

}  // namespace
}  // namespace throng
