// Open bugs of a cluster without a loss of metadata. Each expected failure states the right value.

#include <gtest/gtest-spi.h>

#include "protocol/common/file_cache.h"
#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

// J5.
SIMULATION_TEST(KnownIssueTest, AWorldFileThatNoRunNamesIsRemoved) {
  TestCluster cluster({2, 2, 1});
  Server& coordinator = cluster.get_coordinators()[0];
  const auto path = get_cached_world_path("/worlds", cluster.reference.get_definition().world_hash);
  TestCluster::upload_world(coordinator, cluster.reference);
  ASSERT_TRUE(coordinator.disk.has_path(path));
  cluster.run_for(30min);
  ASSERT_EQ(cluster.collect_records(), "");
  restart_cluster(cluster, [] {});
  cluster.run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(coordinator.disk.has_path(path)), "has_path");
}

}  // namespace
}  // namespace throng
