// A node that gets SIGTERM hands over its regions and records, and then exits.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Returns the time until the last of `nodes` has exited.
Duration wait_for_exits(TestCluster& cluster, const std::vector<NodeId>& nodes) {
  const Time start_time = cluster.get_time();
  cluster.run_until("the nodes exit", [&] {
    return std::ranges::none_of(nodes,
                                [&](NodeId node) { return cluster.get_nodes()[node].process != nullptr; });
  });
  return cluster.get_time() - start_time;
}

void give_notice(TestCluster& cluster, const std::vector<NodeId>& nodes, Duration timeout = 110s) {
  for (const NodeId node : nodes) cluster.give_notice(cluster.get_nodes()[node], timeout);
}

Duration remove_with_notice(TestCluster& cluster, const std::vector<NodeId>& nodes) {
  give_notice(cluster, nodes);
  return wait_for_exits(cluster, nodes);
}

/// Checks that `nodes` exit with status 0, and that the other disks then have the run on `host_count` hosts.
void check_handover(TestCluster& cluster, const std::vector<NodeId>& nodes, size_t host_count) {
  wait_for_exits(cluster, nodes);
  // A commit that was pending at the exit would be reported by then.
  cluster.run_for(200ms);
  std::vector<std::pair<std::string, SimulatedDisk*>> disks;
  for (Server& node : cluster.get_nodes()) {
    if (std::ranges::count(nodes, node.id) == 0) {
      disks.emplace_back(node.host, &node.disk);
    } else {
      EXPECT_TRUE(node.has_exited_as_dispensable) << "node " << node.id;
    }
  }
  cluster.get_checker().check_disks(kRun, disks, host_count);
  cluster.get_checker().check_inputs(kRun, disks, host_count);
}

const std::vector<NodeId> kFirstNodes = {NodeId(0), NodeId(1)};

/// kFirstNodes hold a finished run, and `added_count` further hosts have joined since.
struct GrownCluster : TestCluster {
  explicit GrownCluster(uint32_t added_count) : TestCluster({2, 2, 1}) {
    start_run();
    finish_run();
    for (uint32_t index = 0; index < added_count; ++index) add_node(fmt::format("new-host-{}", index));
    run_for(5s);
  }
};

SIMULATION_TEST(NoticeTest, BothHoldersOfARegionLeaveWithoutARollbackOrALostCopy) {
  for (const uint32_t zone_count : {0, 3}) {
    TestCluster cluster({.node_count = 20, .host_count = 20, .zone_count = zone_count});
    cluster.options.ticks_per_second = 10;
    cluster.start_run(80);
    EXPECT_LT(remove_with_notice(cluster, cluster.list_holders(kRun)), 5s);
    cluster.check_disks(kRun, 2);
    ASSERT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
    EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
    EXPECT_LT(cluster.get_longest_commit_gap(), 500ms);
  }
}

SIMULATION_TEST(NoticeTest, AllNodesAreReplacedInTurn) {
  TestCluster cluster({4, 4, 2});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  for (NodeId node{}; node < 4; ++node) {
    cluster.add_node(fmt::format("new-host-{}", node));
    remove_with_notice(cluster, {node});
    cluster.check_disks(kRun, 2);
  }
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(NoticeTest, ANewLeaderCompletesTheHandover) {
  TestCluster cluster;
  cluster.start_run();
  cluster.finish_run();
  const std::vector<NodeId> holders = cluster.list_holders(kRun);
  cluster.stop_server(*cluster.find_leader(), true);
  EXPECT_LT(remove_with_notice(cluster, holders), 15s);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(NoticeTest, TheLastHostGetsACopyOfEverything) {
  for (NodeId last{}; last < 5; ++last) {
    TestCluster cluster;
    cluster.start_run();
    cluster.finish_run();
    std::vector<NodeId> nodes;
    for (const Server& node : cluster.get_nodes()) {
      if (node.id != last) nodes.push_back(node.id);
    }
    EXPECT_LT(remove_with_notice(cluster, nodes), 10s);
    for (const NodeId node : nodes) cluster.get_nodes()[node].disk.files.clear();
    cluster.check_disks(kRun, 1);
  }
}

SIMULATION_TEST(NoticeTest, NodesExitSoonIfTooFewHostsRemainToTakeOver) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  EXPECT_LT(remove_with_notice(cluster, kFirstNodes), 5s);
  check_handover(cluster, kFirstNodes, 1);
  for (const NodeId node : kFirstNodes) cluster.start_server(cluster.get_nodes()[node]);
  cluster.finish_run();
}

SIMULATION_TEST(NoticeTest, NodesWithoutATargetExitAtTheirTimeoutAndReportSoleCopies) {
  const std::vector nodes = {NodeId(0), NodeId(1), NodeId(2)};
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  give_notice(cluster, nodes, 20s);
  cluster.run_for(19900ms);
  for (const Server& node : cluster.get_nodes()) EXPECT_NE(node.process, nullptr);
  EXPECT_LT(wait_for_exits(cluster, nodes), 300ms);
  for (Server& node : cluster.get_nodes()) {
    EXPECT_FALSE(node.has_exited_as_dispensable);
    cluster.start_server(node);
  }
  cluster.finish_run();
}

/// The disks fill at different steps of a commit. The last host alone then has each tick that the leader
/// commits once a second host has joined.
SIMULATION_TEST(NoticeTest, AHostWithSpaceGetsARunningRunFromFullDisks) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster({2, 2, 1}, seed);
    cluster.start_run();
    cluster.run_for(seed * 3ms);
    for (Server& node : cluster.get_nodes()) node.disk.is_full = true;
    cluster.run_for(5s);
    if (seed % 2 == 1) {
      cluster.stop_server(cluster.get_coordinators()[0]);
      cluster.start_server(cluster.get_coordinators()[0]);
    }
    cluster.add_node("new-host");
    cluster.run_for(10s);
    give_notice(cluster, kFirstNodes);
    check_handover(cluster, kFirstNodes, 1);
    for (const NodeId node : kFirstNodes) cluster.get_nodes()[node].disk.files.clear();
    const auto get_tick_count = [&] { return cluster.find_run_status(kRun)->committed_tick_count; };
    const Tick tick_count = get_tick_count();
    cluster.add_node("second-new-host");
    for (int count = 0; count < 10'000 && get_tick_count() == tick_count; ++count) cluster.run_for(1ms);
    cluster.check_disks(kRun, 1);
    cluster.finish_run();
  }
}

/// The disk that fills last has a commit mark that the new leader cannot store on a second host.
SIMULATION_TEST(NoticeTest, AMarkThatAwaitsASecondHostKeepsNoNodeAfterARestartOfTheLeader) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TestCluster cluster({2, 2, 1}, seed);
    cluster.start_run();
    cluster.run_for(seed * 3ms);
    for (Server& node : cluster.get_nodes()) {
      node.disk.is_full = true;
      cluster.run_for(3s);
    }
    cluster.stop_server(cluster.get_coordinators()[0]);
    cluster.start_server(cluster.get_coordinators()[0]);
    cluster.add_node("new-host");
    cluster.run_for(10s);
    give_notice(cluster, kFirstNodes);
    check_handover(cluster, kFirstNodes, 1);
    for (const NodeId node : kFirstNodes) cluster.get_nodes()[node].disk.files.clear();
    cluster.add_node("second-new-host");
    cluster.finish_run();
  }
}

// departure-gaps.
SIMULATION_TEST(KnownIssueTest, AForkThatIsLoadingWhenTheDisksFillKeepsNoLeavingNode) {
  GrownCluster cluster(0);
  const auto fork = make_closure_run(cluster.reference, 100);
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    if (parse_message<wire::Envelope>(message.envelope).store_frames_run() != kFork) return;
    for (const NodeId node : kFirstNodes) cluster.get_nodes()[node].disk.is_full = true;
  };
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.get_nodes()[0].disk.is_full);
  cluster.add_node("new-host");
  cluster.run_for(5s);
  remove_with_notice(cluster, kFirstNodes);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.get_nodes()[0].has_exited_as_dispensable),
                          "has_exited_as_dispensable");
}

SIMULATION_TEST(NoticeTest, AHostWithSpaceGetsACopyFromFullDisks) {
  GrownCluster cluster(0);
  for (Server& node : cluster.get_nodes()) node.disk.is_full = true;
  cluster.run_for(5s);
  cluster.add_node("new-host");
  cluster.run_for(5s);
  give_notice(cluster, kFirstNodes);
  check_handover(cluster, kFirstNodes, 1);
}

// departed-nodes-stay-awaited.
SIMULATION_TEST(KnownIssueTest, DepartedNodesDoNotKeepALeavingNodeAfterARestartOfTheLeader) {
  TestCluster cluster({6, 6, 1});
  cluster.start_run();
  request_cancellation(cluster, kRun);
  cluster.run_for(5s);
  give_notice(cluster, kFirstNodes);
  check_handover(cluster, kFirstNodes, 2);
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.start_server(coordinator);
  cluster.run_for(10s);
  give_notice(cluster, {NodeId(2)}, 30s);
  wait_for_exits(cluster, {NodeId(2)});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.get_nodes()[2].has_exited_as_dispensable),
                          "has_exited_as_dispensable");
}

SIMULATION_TEST(NoticeTest, ANodeThatReturnedIsAwaitedAlsoIfOnlyANodeThatMissedTheReturnAnswers) {
  TestCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  cluster.start_run();
  cluster.finish_run();
  cluster.run_for(5s);
  remove_with_notice(cluster, {NodeId(0)});
  cluster.run_for(3s);
  cluster.stop_server(nodes[2]);
  cluster.start_server(nodes[0]);
  cluster.run_for(3s);
  cluster.forget_run(kRun);
  restore_metadata(cluster, {}, {&nodes[0], &nodes[1]});
  EXPECT_FALSE(cluster.get_status().is_confirmed);
  EXPECT_EQ(cluster.get_status().awaited_nodes, kFirstNodes);
}

SIMULATION_TEST(NoticeTest, DepartedNodesThatHaveReturnedAreAwaitedAlsoAfterARestoreOfTheStore) {
  TestCluster cluster({6, 6, 1});
  cluster.start_run();
  cluster.finish_run();
  remove_with_notice(cluster, kFirstNodes);
  const auto backup = cluster.get_system().metadata;
  for (const NodeId node : kFirstNodes) cluster.start_server(cluster.get_nodes()[node]);
  cluster.run_for(3s);
  restore_metadata(cluster, backup, {&cluster.get_nodes()[0], &cluster.get_nodes()[1]});
  EXPECT_EQ(cluster.get_status().awaited_nodes, kFirstNodes);
}

SIMULATION_TEST(NoticeTest, NodesWaitForHostsThatRestart) {
  GrownCluster cluster(2);
  for (const int node : {2, 3}) cluster.stop_server(cluster.get_nodes()[node]);
  give_notice(cluster, kFirstNodes);
  cluster.run_for(1s);
  for (const int node : {2, 3}) cluster.start_server(cluster.get_nodes()[node]);
  check_handover(cluster, kFirstNodes, 2);
}

SIMULATION_TEST(NoticeTest, NodesWaitForRunsThatTheMetadataStoreHasLost) {
  GrownCluster cluster(2);
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.forget_run(kRun);
  cluster.stop_server(coordinator);
  cluster.restore_metadata({});
  cluster.start_server(coordinator);
  give_notice(cluster, kFirstNodes);
  check_handover(cluster, kFirstNodes, 2);
}

SIMULATION_TEST(NoticeTest, DrainingNodesTakeOverIfNoOthersRemain) {
  GrownCluster cluster(2);
  give_notice(cluster, kFirstNodes);
  cluster.run_until("the notices have arrived", [&] {
    return std::ranges::all_of(
        kFirstNodes, [&](NodeId node) { return find_node_state(cluster, node) == NodeState::kDraining; });
  });
  for (const NodeId node : {NodeId(2), NodeId(3)})
    cluster.find_leader()->get_coordinator().set_draining(node, true, [](const std::exception_ptr&) {});
  check_handover(cluster, kFirstNodes, 2);
  EXPECT_EQ(find_node_state(cluster, NodeId(2)), NodeState::kDraining);
}

SIMULATION_TEST(NoticeTest, DrainedNodesTakeOverOnlyAfterTheirDrainsAreUndone) {
  GrownCluster cluster(2);
  for (const NodeId node : {NodeId(2), NodeId(3)}) {
    request_drain(cluster, node);
    wait_until_drained(cluster, node);
  }
  give_notice(cluster, kFirstNodes);
  cluster.run_for(30s);
  for (const NodeId node : kFirstNodes) ASSERT_NE(cluster.get_nodes()[node].process, nullptr) << node;
  for (const NodeId node : {NodeId(2), NodeId(3)}) request_drain(cluster, node, false);
  check_handover(cluster, kFirstNodes, 2);
}

/// All hosts but one or two get notice during a run. Each of the others may be down or full for a while.
SIMULATION_TEST(NoticeTest, RandomNoticesWithTooFewTargetsLoseNoTick) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    const auto node_count = static_cast<uint32_t>(3 + random.draw_index(3));
    TestCluster cluster({node_count, node_count, 2}, seed);
    cluster.start_run(static_cast<Tick>(5 + random.draw_index(60)));
    const size_t staying_count = 1 + random.draw_index(2);
    std::vector<NodeId> leaving_nodes;
    EventQueue& events = cluster.get_system().events;
    for (Server& node : cluster.get_nodes()) {
      const Duration delay = random.draw_log_duration(1ms, 500ms);
      const Duration end_delay = delay + random.draw_log_duration(100ms, 20s);
      if ((node.id + seed) % node_count >= staying_count) {
        leaving_nodes.push_back(node.id);
        events.schedule_event(delay, [&] { cluster.give_notice(node); });
      } else if (random.draw_percent(30)) {
        events.schedule_event(delay, [&] { cluster.stop_server(node); });
        events.schedule_event(end_delay, [&] { cluster.start_server(node); });
      } else if (random.draw_percent(30)) {
        events.schedule_event(delay, [&] { node.disk.is_full = true; });
        events.schedule_event(end_delay, [&] { node.disk.is_full = false; });
      }
    }
    check_handover(cluster, leaving_nodes, 1);
  }
}

SIMULATION_TEST(NoticeTest, ANodeExitsSoonWithoutALeader) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.stop_server(*cluster.find_leader());
  EXPECT_LT(remove_with_notice(cluster, {NodeId(0)}), 5500ms);
  EXPECT_FALSE(cluster.get_nodes()[0].has_exited_as_dispensable);
}

SIMULATION_TEST(NoticeTest, ANodeWhoseCopiesDoNotArriveExitsAtItsTimeout) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  for (Server& node : cluster.get_nodes()) node.process->disk_delay = node.id == 0 ? 0s : 2500ms;
  cluster.give_notice(cluster.get_nodes()[0], 2s);
  const Duration duration = wait_for_exits(cluster, {NodeId(0)});
  EXPECT_GE(duration, 2s);
  EXPECT_LT(duration, 2200ms);
  EXPECT_FALSE(cluster.get_nodes()[0].has_exited_as_dispensable);
}

SIMULATION_TEST(NoticeTest, ARestartedNodeComputesAgain) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 10;
  cluster.start_run();
  remove_with_notice(cluster, {NodeId(0)});
  cluster.start_server(cluster.get_nodes()[0]);
  cluster.run_until("the node has regions",
                    [&] { return cluster.get_node_status(NodeId(0)).region_count > 0; });
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

}  // namespace
}  // namespace throng
