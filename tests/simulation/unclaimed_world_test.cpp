#include "protocol/common/unclaimed_files.h"
#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// As `PUT /worlds/HASH`. Returns the file's path.
std::filesystem::path put_world(TestCluster& cluster, const Hash128& hash, ByteSpan bytes) {
  SimulatedDisk& disk = cluster.get_coordinators()[0].disk;
  mark_unclaimed_file(disk, "/worlds", hash, cluster.get_time().count());
  disk.replace_file(get_cached_world_path("/worlds", hash), bytes);
  return get_cached_world_path("/worlds", hash);
}

SIMULATION_TEST(UnclaimedWorldTest, OnlyAnUploadedFileThatNoRunNamesIsRemoved) {
  TestCluster cluster({2, 2, 1});
  SimulatedDisk& disk = cluster.get_coordinators()[0].disk;
  const Bytes bytes = {1};
  const auto earlier_path = get_cached_world_path("/worlds", {1, 1});
  disk.replace_file(earlier_path, bytes);
  put_world(cluster, {1, 1}, bytes);
  const auto unclaimed_path = put_world(cluster, {2, 2}, bytes);
  const auto claimed_path = put_world(cluster, cluster.reference.get_definition().world_hash,
                                      cluster.reference.get_world()->get_file().get_bytes());
  cluster.start_run();
  cluster.finish_run();
  restart_cluster(cluster, [] {});
  cluster.run_for(1min);
  EXPECT_TRUE(disk.has_path(unclaimed_path));
  disk.is_full = true;
  cluster.run_for(2s);
  EXPECT_FALSE(disk.has_path(unclaimed_path));
  EXPECT_TRUE(disk.has_path(earlier_path));
  EXPECT_TRUE(disk.has_path(claimed_path));
}

SIMULATION_TEST(UnclaimedWorldTest, AWorldFileThatNoRunNamesIsRemoved) {
  TestCluster cluster({2, 2, 1});
  const auto path = put_world(cluster, cluster.reference.get_definition().world_hash,
                              cluster.reference.get_world()->get_file().get_bytes());
  cluster.run_for(30min);
  ASSERT_EQ(cluster.collect_records(), "");
  restart_cluster(cluster, [] {});
  cluster.run_for(1min);
  EXPECT_FALSE(cluster.get_coordinators()[0].disk.has_path(path));
}

TEST(UnclaimedWorldTest, AFileExpiresHalfAnHourAfterItsLastUpload) {
  constexpr int64_t kMinuteUs = 60'000'000;
  SimulatedDisk disk;
  const auto path = get_cached_world_path("/worlds", {1, 1});
  for (const int64_t minute : {0, 20}) {
    mark_unclaimed_file(disk, "/worlds", {1, 1}, minute * kMinuteUs);
    disk.replace_file(path, Bytes{1});
  }
  remove_unclaimed_files(disk, "/worlds", {}, 49 * kMinuteUs, disk.get_available_bytes("/worlds"));
  EXPECT_TRUE(disk.has_path(path));
  remove_unclaimed_files(disk, "/worlds", {}, 50 * kMinuteUs, disk.get_available_bytes("/worlds"));
  EXPECT_TRUE(disk.list_directory("/worlds").empty());
}

}  // namespace
}  // namespace throng
