// A node that was reported as drained may be erased at any time, so it receives no further records.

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

}  // namespace
}  // namespace throng
