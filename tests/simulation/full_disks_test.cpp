// A change of leader while the disks of all nodes are full.

#include <gtest/gtest-spi.h>

#include "protocol/common/messenger.h"
#include "simulation/cluster_state.h"
#include "simulation/run_list_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Stops the leader while etcd lacks a commit mark, which its successor must then store again.
void replace_leader_on_full_disks(TestCluster& cluster) {
  cluster.start_run();
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.run_for(2s);
  cluster.get_system().metadata = edit_metadata(cluster, [&](wire::ClusterState& state) {
    state.mutable_runs(0)->set_marked_tick_count(state.runs(0).marked_tick_count() - 1);
  });
  cluster.start_server(coordinator);
  for (Server& node : cluster.get_nodes()) node.disk.is_full = true;
  cluster.run_for(20s);
}

SIMULATION_TEST(FullDisksTest, ANewLeaderReportsItsLeaseAndTheMissingHosts) {
  TestCluster cluster({3, 3, 1});
  replace_leader_on_full_disks(cluster);
  EXPECT_TRUE(cluster.get_status().has_lease);
  EXPECT_THAT(cluster.find_run_status(TestCluster::kRun)->waiting_reason,
              testing::HasSubstr("working nodes on two hosts"));
  for (Server& node : cluster.get_nodes()) node.disk.is_full = false;
  cluster.finish_run();
}

SIMULATION_TEST(KnownIssueTest, ANewLeaderServesARunningRunFromFullDisks) {
  TestCluster cluster({3, 3, 1});
  replace_leader_on_full_disks(cluster);
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(open_run(cluster, TestCluster::kRun)), "open_run");
}

}  // namespace
}  // namespace throng
