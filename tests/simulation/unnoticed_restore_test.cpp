// The metadata store loses writes or gets a rival, while the coordinators keep running.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// An idle cluster with a finished run.
struct StandbyCluster : TestCluster {
  StandbyCluster() : TestCluster({3, 3, 2}) {
    start_run();
    finish_run();
    forget_run(kRun);
    run_for(3s);
    leader = find_leader();
    standby = &get_coordinators()[leader->id == 0 ? 1 : 0];
  }

  void wait_for_confirmation() {
    run_until("the leader is confirmed", [&] { return get_status().is_confirmed; });
  }

  Server* leader = nullptr;
  Server* standby = nullptr;
};

SIMULATION_TEST(UnnoticedRestoreTest, NoSuccessorConfirmsADeletedRunAfterARestoreWithinATerm) {
  for (const bool is_leader_stopped : {false, true}) {
    StandbyCluster cluster;
    const auto backup = cluster.get_system().metadata;
    // A deletion allocates no generation.
    ASSERT_EQ(cluster.delete_run(kRun), "");
    cluster.run_for(1s);
    const uint64_t term = read_cluster_state(cluster).term();
    if (is_leader_stopped) cluster.stop_server(*cluster.leader);
    cluster.get_system().timing.disk = 100ms;
    cluster.restore_metadata(backup);
    cluster.run_until("a term begins", [&] { return read_cluster_state(cluster).term() != term; });
    EXPECT_TRUE(read_cluster_state(cluster).may_lack_writes());
    cluster.wait_for_confirmation();
    EXPECT_FALSE(cluster.find_run_status(kRun));
  }
}

SIMULATION_TEST(UnnoticedRestoreTest, AStandbyThatWasCutOffFromTheStoreConfirmsNoStatusWithoutALaterRun) {
  StandbyCluster cluster;
  // The standby reads the backup last, so it sees no change in the restored store.
  cluster.start_second_store(*cluster.standby, cluster.get_system().metadata);
  cluster.run_for(200ms);
  cluster.block_links({cluster.standby->address}, {SimulatedSystem::kMetadataAddress});
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, 5);
  cluster.forget_run(5);
  cluster.run_for(2s);
  cluster.stop_server(*cluster.leader);
  cluster.stop_second_store(*cluster.standby, true);
  cluster.get_system().blocked_links.clear();
  cluster.wait_for_confirmation();
  EXPECT_TRUE(cluster.find_run_status(5));
}

SIMULATION_TEST(UnnoticedRestoreTest, ASuccessorAfterAnOutageOfTheStoreAwaitsNoAbsentNodes) {
  StandbyCluster cluster;
  for (const char* host : {"added-0", "added-1"}) cluster.add_node(host);
  cluster.run_for(3s);
  for (Server* const server : {cluster.leader, &cluster.get_nodes()[3], &cluster.get_nodes()[4]})
    cluster.stop_server(*server);
  ++cluster.get_system().metadata_outage_count;
  cluster.run_for(5s);
  --cluster.get_system().metadata_outage_count;
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.get_status().is_confirmed);
}

SIMULATION_TEST(UnnoticedRestoreTest, ALeaderDeniesNoRunThatItsNodesHaveStoredForASecondStore) {
  StandbyCluster cluster;
  cluster.start_second_store(*cluster.standby, cluster.get_system().metadata);
  Coordinator& successor = cluster.standby->get_coordinator();
  cluster.run_until("the standby leads", [&] { return successor.get_status().is_leader; });
  // The first leader learns nothing of the later term.
  for (const Server& node : cluster.get_nodes())
    cluster.get_system().blocked_links.insert({node.address, cluster.leader->address});
  const auto reference = make_short_run(0);
  TestCluster::upload_world(*cluster.standby, *reference);
  cluster.get_checker().add_run(5, *reference);
  const auto answer = std::make_shared<std::optional<std::exception_ptr>>();
  successor.submit_run(reference->make_request(5, cluster.options),
                       [answer](const std::exception_ptr& error, RunId) { *answer = error; });
  cluster.run_until("the submission is answered", [&] { return answer->has_value(); });
  ASSERT_FALSE(**answer);
  ASSERT_TRUE(cluster.leader->get_coordinator().get_status().is_confirmed);
  EXPECT_THROW(open_run(cluster, 5), UnavailableError);
}

}  // namespace
}  // namespace throng
