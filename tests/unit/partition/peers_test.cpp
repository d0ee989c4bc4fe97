#include "partition/peers.h"

#include <gmock/gmock.h>

namespace throng {
namespace {

// A node's event loop calls find_peers, and misses heartbeats if that tests every pair of regions.
TEST(PeersTest, TestsEachRegionAtMostTwiceWhenVehicleRangesLinkAllPairs) {
  constexpr int32_t kSideCount = 32;
  constexpr int32_t kSideMm = 2048;
  constexpr uint32_t kNodeCount = 3;
  const Box3 world_bounds = {{0, 0, 0}, {kSideCount * kSideMm, kSideCount * kSideMm, 1}};
  Reach reach;
  reach.wide_range_mm = kSideCount * kSideMm;
  std::vector<Region> regions;
  for (int32_t index = 0; index < kSideCount * kSideCount; ++index) {
    const Point3 corner = {index % kSideCount * kSideMm, index / kSideCount * kSideMm, 0};
    const Box3 bounds = {corner, {corner.x + kSideMm, corner.y + kSideMm, 1}};
    regions.push_back({.key = kRootKey + index,
                       .bounds = bounds,
                       .ranges = {.lane_bounds = bounds, .vehicle_read_box = world_bounds},
                       .owner = NodeId(index % kNodeCount)});
  }
  const ReachTest can_reach_region = make_reach_test();
  ASSERT_TRUE(can_reach_region(regions.front(), regions.back(), reach, {}));
  const RegionMap map(world_bounds, {}, regions);

  size_t call_count = 0;
  const Peers peers =
      find_peers(map, map, reach, {}, NodeId{1},
                 [&](const Region& source, const Region& target, const Reach&, const ReadScope& scope) {
                   ++call_count;
                   return can_reach_region(source, target, reach, scope);
                 });

  EXPECT_THAT(peers.receivers, testing::ElementsAre(0, 2));
  EXPECT_THAT(peers.senders, testing::ElementsAre(0, 2));
  EXPECT_LE(call_count, 2 * regions.size());
}

}  // namespace
}  // namespace throng
