#include "support/evacuation.h"

#include "importer/city/city.h"
#include "importer/scenario_writer.h"

namespace throng {
namespace {

TEST(EvacuationTest, SmallestCityEmptiesWithAHubClosed) {
  const Scenario city = parse_scenario(format_scenario(generate_city({kMinCityAgentCount, 1000, 3})));
  expect_complete_evacuation(city, kMinCityAgentCount, "hub-1");
}

TEST(EvacuationTest, ClosingTheDemosMainExitDelaysTheEvacuation) {
  constexpr uint64_t kAgentCount = 3080;
  const Scenario demo = load_scenario(THRONG_SOURCE_DIRECTORY "/examples/demo.yaml");
  const Tick baseline_tick = expect_complete_evacuation(demo, kAgentCount);
  EXPECT_GT(expect_complete_evacuation(demo, kAgentCount, "north-street"), 1.3 * baseline_tick);
}

}  // namespace
}  // namespace throng
