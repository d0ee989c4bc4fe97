#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "query/run_statistics.h"

namespace throng {
namespace {

/// The ghost count of the first of two regions of different nodes, when only the second holds `agent`.
uint64_t count_ghosts(const Box3& first_box, const Box3& second_box, const Entity& agent) {
  Layout layout;
  layout.regions = {{.key = 8, .box = first_box, .owner = NodeId{1}},
                    {.key = 9, .box = second_box, .owner = NodeId{2}}};
  return count_region_populations(layout, {&agent, 1})[0].ghost_count;
}

TEST(KnownIssueTest, APedestrianOnAnUnconnectedFloorIsNoGhost) {
  const uint64_t ghost_count = count_ghosts({{0, 0, 0}, {9000, 9000, 1}}, {{0, 0, 2800}, {9000, 9000, 2801}},
                                            {.position = {4000, 4000, 2800}});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ghost_count, 0), "ghost_count");
}

TEST(KnownIssueTest, AVehicleTenMetresAlongALaneIsAGhost) {
  const uint64_t ghost_count =
      count_ghosts({{0, 0, 0}, {9000, 9000, 1}}, {{9000, 0, 0}, {30000, 9000, 1}},
                   {.position = {19000, 4000, 0},
                    .flags = static_cast<uint8_t>(EntityKind::kVehicle) | Entity::kWideFlag});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ghost_count, 1), "ghost_count");
}

}  // namespace
}  // namespace throng
