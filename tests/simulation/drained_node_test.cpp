// A node that was reported as drained may be erased at any time, so it receives no further records.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Nodes 2 and 3 are drained during a run, and keep running.
struct DrainedNodeCluster : TestCluster {
  DrainedNodeCluster() : TestCluster({4, 4, 2}) {
    options.ticks_per_second = 2;
    start_run(5);
    for (const NodeId node : {NodeId(2), NodeId(3)}) {
      request_drain(*this, node);
      wait_until_drained(*this, node);
    }
  }

  /// Checks that every committed tick is on the disk of node 0 after 30 s.
  void check_undrained_disk() {
    run_for(30s);
    std::vector<std::pair<std::string, SimulatedDisk*>> disks = {{get_nodes()[0].host, &get_nodes()[0].disk}};
    get_checker().check_disks(kRun, disks, 1);
  }
};

SIMULATION_TEST(DrainedNodeTest, ARunHaltsAfterAFailureUntilADrainIsUndone) {
  DrainedNodeCluster cluster;
  cluster.stop_server(cluster.get_nodes()[1]);
  cluster.check_undrained_disk();
  EXPECT_THAT(cluster.find_run_status(kRun)->waiting_reason, testing::HasSubstr("nodes on two hosts"));
  request_drain(cluster, NodeId(2), false);
  cluster.finish_run();
}

SIMULATION_TEST(DrainedNodeTest, ANewLeaderDoesNotUseDrainedNodes) {
  DrainedNodeCluster cluster;
  cluster.stop_server(*cluster.find_leader());
  cluster.stop_server(cluster.get_nodes()[1]);
  cluster.check_undrained_disk();
}

SIMULATION_TEST(DrainedNodeTest, ARunContinuesOnTheNodeOfAnUnfinishedDrain) {
  DrainedNodeCluster cluster;
  request_drain(cluster, NodeId(1));
  cluster.check_undrained_disk();
  cluster.run_until_finished(kRun);
  cluster.check_undrained_disk();
}

SIMULATION_TEST(DrainedNodeTest, ALeavingNodeHandsOverToTheUndrainedNode) {
  DrainedNodeCluster cluster;
  cluster.give_notice(cluster.get_nodes()[1]);
  cluster.check_undrained_disk();
  EXPECT_TRUE(cluster.get_nodes()[1].has_exited_as_dispensable);
}

/// Restarts the cluster with the stored state of a release that had no cluster ID and no unfinished drains.
void upgrade_from_release_without_ids(TestCluster& cluster, const std::vector<Server*>& absent_nodes = {}) {
  remove_tombstone_files(cluster);
  for (Server& node : cluster.get_nodes()) node.disk.files.erase(fmt::format("/nodes/{}/identity", node.id));
  for (Server& coordinator : cluster.get_coordinators())
    coordinator.disk.files.erase("/coordinator/identity");
  const auto metadata = edit_metadata(cluster, [](wire::ClusterState& state) {
    state.clear_unfinished_drains();
    state.clear_cluster_id();
    state.clear_proposed_cluster_id();
    state.clear_is_cluster_id_offered();
  });
  restore_metadata(cluster, metadata, absent_nodes);
}

SIMULATION_TEST(KnownIssueTest, AnUpgradeDoesNotFinishAWaitingDrain) {
  for (const bool is_node_late : {false, true}) {
    TestCluster cluster({2, 2, 1});
    cluster.options.ticks_per_second = 2;
    cluster.start_run(5);
    request_drain(cluster, NodeId(1));
    Server& node = cluster.get_nodes()[1];
    upgrade_from_release_without_ids(cluster, std::vector<Server*>(is_node_late ? 1 : 0, &node));
    if (is_node_late) cluster.start_server(node);
    cluster.run_for(10s);
    const wire::ClusterState state = read_cluster_state(cluster);
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(state.unfinished_drains(), testing::ElementsAre(1)),
                            "unfinished_drains");
    request_drain(cluster, NodeId(1), false);
    cluster.run_until_finished(kRun);
  }
}

SIMULATION_TEST(DrainedNodeTest, NodesStayDrainedAfterAnUpgradeWhetherTheyRunOrNot) {
  DrainedNodeCluster cluster;
  upgrade_from_release_without_ids(cluster, {&cluster.get_nodes()[3]});
  wait_until_drained(cluster, NodeId(2));
  EXPECT_THAT(read_cluster_state(cluster).unfinished_drains(), testing::IsEmpty());
  cluster.stop_server(cluster.get_nodes()[1]);
  cluster.check_undrained_disk();
}

SIMULATION_TEST(DrainedNodeTest, DrainedNodesThatStartFirstAfterAnUpgradeStayDrained) {
  DrainedNodeCluster cluster;
  upgrade_from_release_without_ids(cluster, {&cluster.get_nodes()[0], &cluster.get_nodes()[1]});
  EXPECT_THAT(read_cluster_state(cluster).draining_nodes(), testing::ElementsAre(2, 3));
  EXPECT_THAT(read_cluster_state(cluster).unfinished_drains(), testing::IsEmpty());
}

SIMULATION_TEST(DrainedNodeTest, AReportedDrainIsFinishedAfterALossOfTheMetadataStore) {
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 2;
  cluster.start_run(5);
  for (const NodeId node : {NodeId(2), NodeId(3)})
    cluster.find_leader()->get_coordinator().set_draining(node, true, [](const std::exception_ptr&) {});
  cluster.run_until("both nodes are drained", [&] { return cluster.get_status().drained_nodes.size() == 2; });
  restore_metadata(cluster, {}, {&cluster.get_nodes()[1]});
  EXPECT_THAT(read_cluster_state(cluster).draining_nodes(), testing::ElementsAre(2, 3));
  EXPECT_THAT(read_cluster_state(cluster).unfinished_drains(), testing::IsEmpty());
}

}  // namespace
}  // namespace throng
