#include <set>

#include "osm_fixture.h"
#include "support/compiled_world.h"
#include "world/doors.h"
#include "world/token_counters.h"

namespace throng {
namespace {

using TerminalFlowTest = OsmImportTest;

TEST_F(TerminalFlowTest, LimitsOfAStationSumToItsFlowOnAnyWay) {
  for (const double width_m : {0.9, 1.5, 2.0, 2.5, 6.0}) {
    for (const double end_y : {0.0, 60.0, 200.0}) {
      const Scenario scenario =
          import_objects(format_nodes(1, {{-200, 0}, {0, 0}, {200 - end_y, end_y}}) +
                             format_node(4, 0, -20, "railway=station#name=Halt") +
                             format_way(1, {1, 2}, fmt::format("highway=path#width={}", width_m)) +
                             format_way(2, {2, 3}, fmt::format("highway=path#width={}", width_m)),
                         {.station_flow = 0.5});
      const auto world = compile_test_world(scenario);
      std::set<uint32_t> buckets;
      for (const DoorSegment& segment : Doors(world->get_file()).segments) {
        if (segment.exit == scenario.exits.size() - 1) buckets.insert(segment.bucket);
      }
      double flow = 0;
      for (const TokenCounter& counter : TokenCounters(world->get_file()).counters)
        flow += buckets.contains(counter.bucket) ? counter.flow : 0;
      EXPECT_NEAR(flow, 0.5, 0.02) << "width_m " << width_m << ", end_y " << end_y;
    }
  }
}

}  // namespace
}  // namespace throng
