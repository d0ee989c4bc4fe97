#include <gtest/gtest.h>

#include <algorithm>

#include "model/vehicle/vehicle_paths.h"
#include "support/compiled_world.h"

namespace throng {
namespace {

// A repeated candidate would count a pedestrian twice, in some partitions only.
TEST(VehiclePaths, APathIsACandidateOnceWhateverTheSizeOfTheIndex) {
  const auto world = compile_test_world(
      "levels: [{id: ground, walkable: 'POLYGON ((90 90, 91 90, 91 91, 90 90))'}]\n"
      "exits: [{id: out, level: ground, area: 'POLYGON ((90 90, 91 90, 91 91, 90 90))'}]\n"
      "roads: [{id: road, level: ground, line: 'LINESTRING (-100 100, 100 -100)'}]\n"
      "vehicles: [{id: cars, count: 1, from: [-100, 100], to: [100, -100], start: 0, end: 0}]\n");
  const RoadNetwork network = view_road_network(world->get_file());
  const auto longest_lane = std::ranges::max_element(network.lanes, {}, &Lane::length_mm);
  const Vehicle vehicle = {.lane = static_cast<uint32_t>(longest_lane - network.lanes.begin())};
  constexpr int32_t kPathLengthMm = 100'000;
  VehiclePaths paths;
  for (const int path_count : {1, 2, 8, 64}) {
    paths.reset_paths();
    for (int index = 0; index < path_count; ++index) paths.add_path(network, vehicle, 300, kPathLengthMm);
    paths.index_paths();
    for (int32_t along_mm = 0; along_mm < kPathLengthMm; along_mm += 1000) {
      const Point3 position = paths.get_sweeps(0).front().compute_point(along_mm);
      ASSERT_EQ(std::ranges::count(paths.find_candidates(position), 0U, &VehiclePaths::Candidate::path), 1)
          << path_count << " paths, at " << along_mm << " mm";
    }
  }
}

}  // namespace
}  // namespace throng
