// Faults that never end. Times in these tests are simulated, so they are the same on every machine.

#include "protocol/common/messenger.h"
#include "simulation/cluster_state.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kSecondRun = 2;
constexpr std::array kExecutors = {Executor::kCompute,   Executor::kDisk,      Executor::kRead,
                                   Executor::kSmallRead, Executor::kLargeRead, Executor::kTables};

/// The addresses of the owner and the replica of one region, and those of all other nodes.
std::array<std::vector<Address>, 2> partition_by_holders(TestCluster& cluster) {
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  std::array<std::vector<Address>, 2> sides;
  for (const Server& node : cluster.get_nodes())
    sides.at(std::ranges::count(holders, node.id) != 0 ? 0 : 1).push_back(node.address);
  return sides;
}

SIMULATION_TEST(LastingFaultTest, AnUnreachableCheckpointTargetIsQuarantined) {
  TestCluster cluster({.node_count = 3, .host_count = 3, .max_rollback_tick_count = 60});
  cluster.options.split_threshold = 0;
  cluster.start_run(10);
  const auto [holders, idle_nodes] = partition_by_holders(cluster);
  cluster.block_links(holders, idle_nodes);
  EXPECT_EQ(cluster.run_until_finished(kRun).counters.recovery_count, 0);
  for (const NodeStatus& node : cluster.get_status().nodes)
    EXPECT_EQ(node.state, node.address == idle_nodes[0] ? NodeState::kQuarantined : NodeState::kLive);
  EXPECT_LT(cluster.get_longest_commit_gap(), 30s);
}

SIMULATION_TEST(LastingFaultTest, ACheckpointTargetThatReceivesOnlySmallPacketsIsQuarantined) {
  TestCluster cluster({.node_count = 3, .host_count = 3, .max_rollback_tick_count = 60});
  cluster.options.split_threshold = 0;
  cluster.start_run(5);
  const auto [holders, others] = partition_by_holders(cluster);
  for (const Address& holder : holders) cluster.get_system().small_packet_links.emplace(holder, others.at(0));
  cluster.run_until_finished(kRun);
  EXPECT_EQ(std::ranges::count(cluster.get_status().nodes, NodeState::kQuarantined, &NodeStatus::state), 1);
  EXPECT_LT(cluster.get_longest_commit_gap(), 40s);
}

SIMULATION_TEST(LastingFaultTest, ALeaderThatSendsOnlySmallPacketsIsReplaced) {
  TestCluster cluster({4, 4, 2});
  cluster.options.changes_epoch_every_tick = true;
  cluster.start_run();
  const Address leader = cluster.find_leader()->address;
  for (const Server& node : cluster.get_nodes())
    cluster.get_system().small_packet_links.emplace(leader, node.address);
  cluster.run_until_finished(kRun);
  EXPECT_NE(cluster.find_leader()->address, leader);
  EXPECT_LT(cluster.get_longest_commit_gap(), 30s);
}

SIMULATION_TEST(LastingFaultTest, ALeaderThatReceivesOnlySmallPacketsIsReplaced) {
  // Under some schedules no large message goes to the leader.
  for (uint64_t seed = 0; seed < 20; ++seed) {
    TestCluster cluster({4, 4, 2}, seed);
    cluster.options.changes_epoch_every_tick = true;
    cluster.start_run(100);
    const Address leader = cluster.find_leader()->address;
    for (const Server& node : cluster.get_nodes())
      cluster.get_system().small_packet_links.emplace(node.address, leader);
    cluster.stop_server(cluster.find_busiest_node());
    cluster.run_until_finished(kRun);
    EXPECT_LT(cluster.get_longest_commit_gap(), 60s) << "seed " << seed;
  }
}

SIMULATION_TEST(LastingFaultTest, NodesThatReceiveOnlySmallPacketsDoNotMakeLeadersAlternate) {
  TestCluster cluster({4, 4, 2});
  cluster.options.ticks_per_second = 1;
  cluster.start_run(3);
  for (const Server& coordinator : cluster.get_coordinators()) {
    for (const char* node : {"node-0", "node-1"})
      cluster.get_system().small_packet_links.emplace(coordinator.address, node);
  }
  cluster.stop_server(cluster.get_nodes()[2]);
  cluster.start_server(cluster.get_nodes()[2]);
  cluster.run_for(90s);
  const Generation generation = cluster.find_run_status(kRun)->generation;
  ASSERT_NE(generation, 0);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.find_run_status(kRun)->generation, generation);
}

SIMULATION_TEST(LastingFaultTest, ARecoveryRecomputesTheRecordsBehindDeadLinks) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    TestCluster cluster({4, 4, 1}, seed);
    cluster.start_run(100);
    const auto [holders, others] = partition_by_holders(cluster);
    cluster.block_links(holders, others);
    cluster.run_until_finished(kRun);
    EXPECT_LT(cluster.get_longest_commit_gap(), 60s) << "seed " << seed;
  }
}

SIMULATION_TEST(LastingFaultTest, AForkRecomputesTheRecordsBehindDeadLinks) {
  TestCluster cluster({4, 4, 1});
  cluster.options.split_threshold = 0;
  cluster.options.ticks_per_second = 1;
  cluster.start_run(30);
  const auto [holders, others] = partition_by_holders(cluster);
  cluster.block_links(holders, others);
  cluster.options.ticks_per_second = 0;
  const auto fork = make_closure_run(cluster.reference, 20);
  const Time start_time = cluster.get_time();
  cluster.submit_run(*fork, fork->make_fork_request(kSecondRun, cluster.options, kRun, 20));
  cluster.run_until_committed(kSecondRun, 60);
  EXPECT_LT(cluster.get_time() - start_time, 60s);
}

SIMULATION_TEST(LastingFaultTest, ADeadLinkLeavesTheLastNodeOfAHostInService) {
  for (const Address peer : {"node-0", "node-2"}) {
    TestCluster cluster({3, 2, 1});
    cluster.start_run();
    cluster.block_links({"node-1"}, {peer});
    cluster.run_until_finished(kRun);
    EXPECT_LT(cluster.get_longest_commit_gap(), 15s) << peer;
  }
}

SIMULATION_TEST(LastingFaultTest, TheOnlyWorkingPairOfNodesIsFound) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    TestCluster cluster({4, seed % 2 == 0 ? 2U : 4U, 1}, seed);
    cluster.start_run();
    const std::set<uint64_t> working_pair = {seed / 2 % 4, (seed / 2 + 1) % 4};
    for (const Server& first : cluster.get_nodes()) {
      for (const Server& second : cluster.get_nodes()) {
        if (first.id < second.id && std::set<uint64_t>{first.id, second.id} != working_pair)
          cluster.block_links({first.address}, {second.address});
      }
    }
    cluster.run_until_committed(kRun, 200);
  }
}

SIMULATION_TEST(LastingFaultTest, ReplacesALeaderWhoseHostsCannotReachEachOther) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.block_links({cluster.find_leader()->address}, {"node-0"});
  cluster.block_links({"node-1"}, {"node-2"});
  cluster.run_until_finished(kRun);
  EXPECT_LT(cluster.get_longest_commit_gap(), 30s);
}

SIMULATION_TEST(LastingFaultTest, ReplacesAHaltedLeaderByAStandbyThatReachesOtherNodes) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  for (const Server& coordinator : cluster.get_coordinators())
    cluster.block_links({coordinator.address}, {&coordinator == cluster.find_leader() ? "node-0" : "node-2"});
  cluster.block_links({"node-1"}, {"node-2"});
  cluster.run_until_finished(kRun);
  EXPECT_LT(cluster.get_longest_commit_gap(), 30s);
}

SIMULATION_TEST(LastingFaultTest, NodesThatAcceptNoConnectionsCauseNoTakeover) {
  TestCluster cluster({4, 4, 3});
  cluster.start_run();
  const uint64_t term = read_cluster_state(cluster).term();
  for (const auto& [source, process] : cluster.get_system().processes)
    cluster.get_system().blocked_links.insert({{source, "node-2"}, {source, "node-3"}});
  cluster.run_for(60s);
  cluster.run_until_finished(kRun);
  EXPECT_EQ(read_cluster_state(cluster).term(), term);
}

SIMULATION_TEST(LastingFaultTest, ARunOfAnotherModelVersionDoesNotPreventATakeover) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.forget_run(kRun);
  for (Server& coordinator : cluster.get_coordinators()) cluster.stop_server(coordinator);
  cluster.run_for(1s);
  wire::ClusterState state = read_cluster_state(cluster);
  state.mutable_runs(0)->set_model_version(state.runs(0).model_version() + 1);
  replace_cluster_state(cluster.get_system().metadata, state);
  for (Server& coordinator : cluster.get_coordinators()) cluster.start_server(coordinator);
  cluster.run_for(5s);
  const uint64_t term = read_cluster_state(cluster).term();
  cluster.run_for(20s);
  EXPECT_EQ(read_cluster_state(cluster).term(), term);
  const Address old_leader = cluster.find_leader()->address;
  cluster.block_links({old_leader}, {"node-0", "node-1", "node-2"});
  cluster.run_for(20s);
  EXPECT_NE(cluster.find_leader()->address, old_leader);
}

SIMULATION_TEST(LastingFaultTest, ANodeInACrashLoopDoesNotPreventARollback) {
  TestCluster cluster({6, 6, 1});
  cluster.start_run(100);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.start_crash_loop(*std::ranges::find_if(
      cluster.get_nodes(), [&](const Server& node) { return std::ranges::count(holders, node.id) == 0; }));
  cluster.destroy_nodes(kRun, holders);
  cluster.run_until_finished(kRun);
  EXPECT_LT(cluster.get_longest_commit_gap(), 40s);
}

SIMULATION_TEST(LastingFaultTest, ANodeInACrashLoopStopsCausingRecoveries) {
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  cluster.start_crash_loop(cluster.find_busiest_node());
  EXPECT_LE(cluster.run_until_finished(kRun).counters.recovery_count, 5);
}

SIMULATION_TEST(LastingFaultTest, ANodeWithAHungExecutorIsQuarantined) {
  for (const Executor executor : kExecutors) {
    SCOPED_TRACE(static_cast<int>(executor));
    TestCluster cluster;
    cluster.options.ticks_per_second = 5;
    cluster.start_run();
    Server& node = cluster.find_busiest_node();
    node.process->blocked_executors = {executor};
    node.process->post_task(executor, [] {}, [](Duration) {});
    cluster.run_for(35s);
    EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
    cluster.run_until_finished(kRun);
    cluster.read_tick(kRun, 20);
    node.process->blocked_executors.clear();
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kLive);
  }
}

SIMULATION_TEST(LastingFaultTest, ATableThatNeverFinishesLoadingCausesARecovery) {
  TestCluster cluster({4, 4, 1});
  cluster.options.ticks_per_second = 20;
  cluster.start_run();
  Server& node = cluster.find_busiest_node();
  node.process->looping_executors = {Executor::kTables};
  EXPECT_EQ(cluster.run_until_finished(kRun).counters.recovery_count, 1);
  EXPECT_LT(cluster.get_longest_commit_gap(), 22s);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
}

SIMULATION_TEST(LastingFaultTest, ALocalErrorOfOneNodeDoesNotFailTheRun) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  // The error is logged, which fails every other test.
  cluster.disable_checks();
  Server& node = cluster.find_busiest_node();
  node.process->failing_executor = Executor::kTables;
  cluster.run_until("the run ends",
                    [&] { return cluster.find_run_status(kRun)->state > RunState::kRunning; });
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kFinished);
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count, cluster.reference.get_tick_count());
}

SIMULATION_TEST(LastingFaultTest, AnErrorOfEveryNodeFailsTheRun) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.disable_checks();
  for (Server& node : cluster.get_nodes()) node.process->failing_executor = Executor::kTables;
  cluster.run_until("the run ends",
                    [&] { return cluster.find_run_status(kRun)->state > RunState::kRunning; });
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kFailed);
  EXPECT_THAT(cluster.find_run_status(kRun)->error, testing::HasSubstr("temporarily unavailable"));
}

SIMULATION_TEST(LastingFaultTest, AnIdleNodeWithAHungDiskIsQuarantined) {
  TestCluster cluster;
  cluster.run_for(3s);
  cluster.get_nodes()[0].process->disk_hang_end = Time::max();
  cluster.run_for(17s);
  EXPECT_EQ(cluster.get_node_status(NodeId{0}).state, NodeState::kQuarantined);
}

SIMULATION_TEST(LastingFaultTest, ALeaderWithAHungExecutorIsReplaced) {
  for (const Executor executor : kExecutors) {
    SCOPED_TRACE(static_cast<int>(executor));
    TestCluster cluster;
    cluster.start_run();
    Server& leader = *cluster.find_leader();
    leader.process->blocked_executors = {executor};
    leader.process->post_task(executor, [] {}, [](Duration) {});
    cluster.stop_server(cluster.find_busiest_node());
    cluster.run_for(executor == Executor::kDisk ? 20s : 40s);
    EXPECT_NE(cluster.find_leader(), &leader);
    cluster.finish_run();
  }
}

SIMULATION_TEST(LastingFaultTest, ACheckpointWhoseHoldersLeaveAndFailIsReplaced) {
  TestCluster cluster({.node_count = 5, .host_count = 5, .max_rollback_tick_count = 200});
  const auto square = make_square_run(40, 400, 1500);
  const ReferenceRun reference(square->get_world(), square->get_definition());
  cluster.has_damaged_disks = true;
  cluster.options.split_threshold = 0;
  cluster.options.ticks_per_second = 10;
  cluster.submit_run(reference, reference.make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 60);
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  for (const NodeId node : holders) cluster.get_nodes()[node].process->blocked_executors = {Executor::kRead};
  cluster.run_until_committed(kRun, 90);
  for (const NodeId node : holders)
    cluster.call_leader(
        [&](Coordinator& leader, const Callback<>& callback) { leader.set_draining(node, true, callback); });
  cluster.run_for(3s);
  for (const NodeId node : holders) cluster.stop_server(cluster.get_nodes()[node]);
  cluster.run_until_finished(kRun);
}

SIMULATION_TEST(LastingFaultTest, ALastCopyBehindDeadLinksIsRecomputed) {
  TestCluster cluster({4, 4, 1});
  cluster.options.split_threshold = 0;
  cluster.start_run();
  cluster.finish_run();
  const auto [holders, others] = partition_by_holders(cluster);
  cluster.block_links(holders, others);
  cluster.stop_server(cluster.get_nodes()[cluster.list_holders(kRun)[0]]);
  cluster.run_for(120s);
  EXPECT_EQ(cluster.get_status().under_replicated_record_count, 0);
}

}  // namespace
}  // namespace throng
