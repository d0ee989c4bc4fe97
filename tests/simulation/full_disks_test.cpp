// Requests and a change of leader while the disks of all nodes are full.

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

SIMULATION_TEST(FullDisksTest, ChangesAreAcknowledgedOnlyWhenTwoHostsHaveWrittenThem) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.forget_run(TestCluster::kRun);
  const auto count_acknowledgements = [&] {
    const auto count = std::make_shared<int>(0);
    const auto count_answer = [count](const std::exception_ptr& error) { *count += error ? 0 : 1; };
    cluster.find_leader()->get_coordinator().cancel_run(TestCluster::kRun, count_answer);
    cluster.find_leader()->get_coordinator().set_draining(NodeId(2), true, count_answer);
    cluster.run_for(10s);
    return *count;
  };
  for (Server& node : cluster.get_nodes()) node.disk.is_full = true;
  cluster.run_for(5s);
  EXPECT_EQ(count_acknowledgements(), 0);
  for (const int expected_count : {0, 2}) {
    cluster.get_nodes()[expected_count / 2].disk.is_full = false;
    cluster.run_for(5s);
    EXPECT_EQ(count_acknowledgements(), expected_count);
  }
  lose_metadata_store(cluster);
  EXPECT_EQ(cluster.find_run_status(TestCluster::kRun).value().state, RunState::kCancelled);
}

SIMULATION_TEST(FullDisksTest, ADeletionIsAcknowledgedOnlyWhenTwoHostsHaveWrittenItsTombstone) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.forget_run(TestCluster::kRun);
  const auto request_deletion = [&] {
    const auto result = std::make_shared<std::exception_ptr>();
    cluster.find_leader()->get_coordinator().delete_run(
        TestCluster::kRun, [result](const std::exception_ptr& error) { *result = error; });
    cluster.run_for(10s);
    if (*result) std::rethrow_exception(*result);
  };
  for (Server& node : cluster.get_nodes()) node.disk.is_full = true;
  cluster.run_for(5s);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_THROW(request_deletion(), UnavailableError) << attempt;
  for (const size_t index : {0, 1}) cluster.get_nodes()[index].disk.is_full = false;
  cluster.run_for(5s);
  EXPECT_THROW(request_deletion(), InputError);
  lose_metadata_store(cluster);
  EXPECT_THROW(open_run(cluster, TestCluster::kRun), InputError);
}

SIMULATION_TEST(KnownIssueTest, ANewLeaderServesARunningRunFromFullDisks) {
  TestCluster cluster({3, 3, 1});
  replace_leader_on_full_disks(cluster);
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(open_run(cluster, TestCluster::kRun)), "open_run");
}

}  // namespace
}  // namespace throng
