// Times in these tests are simulated, so they are the same on every machine.

#include "protocol/common/inventory_codec.h"
#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr RunId kRun = TestCluster::kRun;

SIMULATION_TEST(RecoveryTest, FaultFreeRunsHaveNoRecovery) {
  for (const Timing& timing : {Timing(), Timing{20ms, 2s, 4ms, 4ms}, Timing{5ms, 20ms, 2500ms, 800ms}}) {
    TestCluster cluster;
    cluster.get_system().timing = timing;
    cluster.submit_run(cluster.reference, cluster.reference.make_request(kRun, cluster.options));
    cluster.run_for(timing.compute * 300);
    const RunStatus status = cluster.run_until_finished(kRun);
    EXPECT_EQ(status.counters.recovery_count, 0);
    EXPECT_GT(status.counters.split_count, 0);
  }
}

SIMULATION_TEST(RecoveryTest, CommitsWithAnEpochChangeOnEveryTick) {
  TestCluster cluster;
  cluster.options.changes_epoch_every_tick = true;
  cluster.start_run(200);
  EXPECT_GE(cluster.find_run_status(kRun)->epoch, 199);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(RecoveryTest, ReplacesAKilledNodeAtOnce) {
  TestCluster cluster;
  cluster.start_run();
  cluster.stop_server(cluster.find_busiest_node());
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
  EXPECT_LT(cluster.get_longest_commit_gap(), 400ms);
}

SIMULATION_TEST(RecoveryTest, ReplacesAPausedNodeAndTakesItBack) {
  TestCluster cluster;
  cluster.start_run();
  Server& node = cluster.find_busiest_node();
  node.process->pause_process();
  cluster.run_for(600ms);
  EXPECT_EQ(cluster.find_run_status(kRun)->waiting_node, node.id);
  EXPECT_THAT(cluster.find_run_status(kRun)->waiting_reason, HasSubstr("heartbeat"));
  cluster.run_until_committed(kRun, 70);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kUnreachable);
  node.process->resume_process();
  cluster.run_until("the node owns regions again",
                    [&] { return cluster.get_node_status(node.id).region_count > 0; });
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
  EXPECT_LT(cluster.get_longest_commit_gap(), 1300ms);
}

SIMULATION_TEST(RecoveryTest, EarlierDelaysOfAllNodesDoNotPostponeTheDetectionOfAPause) {
  TestCluster cluster;
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  for (const Duration delay : {300ms, 450ms, 650ms}) {
    for (Server& node : cluster.get_nodes()) node.process->pause_process();
    cluster.run_for(delay);
    for (Server& node : cluster.get_nodes()) node.process->resume_process();
    cluster.run_for(500ms);
  }
  Server& node = cluster.find_busiest_node();
  node.process->pause_process();
  cluster.run_for(900ms);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kUnreachable);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
}

SIMULATION_TEST(RecoveryTest, RestoresTwoCopiesAfterAHostIsLost) {
  TestCluster cluster({6, 3, 2});
  cluster.start_run(100);
  const Time fault_time = cluster.get_time();
  for (const size_t node : {0, 3}) cluster.stop_server(cluster.get_nodes().at(node), true);
  cluster.finish_run();
  EXPECT_LT(cluster.get_longest_commit_gap(), 1300ms);
  EXPECT_LT(cluster.get_time() - fault_time, 60s);
}

SIMULATION_TEST(RecoveryTest, EvictsANodeWhoseFsyncHangs) {
  TestCluster cluster;
  cluster.start_run();
  Server& node = cluster.find_busiest_node();
  node.process->disk_hang_end = Time::max();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.find_run_status(kRun)->waiting_node, node.id);
  EXPECT_THAT(cluster.find_run_status(kRun)->waiting_reason, HasSubstr("fsync"));
  EXPECT_EQ(cluster.run_until_finished(kRun).counters.recovery_count, 1);
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
  EXPECT_LT(cluster.get_longest_commit_gap(), 4s);
}

SIMULATION_TEST(RecoveryTest, EvictsANodeWhoseComputationHangsAndTakesItBack) {
  using State = SimulatedProcess::ComputeState;
  for (const auto& [state, max_gap] : {std::pair(State::kBlocked, 5s), {State::kSpinning, 602s}}) {
    TestCluster cluster;
    cluster.start_run();
    Server& node = cluster.find_busiest_node();
    node.process->compute_state = state;
    cluster.run_for(max_gap);
    EXPECT_EQ(cluster.run_until_finished(kRun).counters.recovery_count, 1);
    EXPECT_LT(cluster.get_longest_commit_gap(), max_gap);
    cluster.run_for(10s);
    EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kQuarantined);
    node.process->compute_state = State::kWorking;
    cluster.run_for(3s);
    EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kLive);
  }
}

SIMULATION_TEST(RecoveryTest, ReplacesALeaderWhosePlanningHangs) {
  TestCluster cluster;
  cluster.start_run();
  cluster.find_leader()->process->compute_state = SimulatedProcess::ComputeState::kBlocked;
  cluster.stop_server(cluster.find_busiest_node());
  cluster.finish_run();
  EXPECT_LT(cluster.get_longest_commit_gap(), 12s);
}

SIMULATION_TEST(RecoveryTest, SurvivorsReceiveOnlyTheDifferenceFromTheirMap) {
  TestCluster cluster;
  cluster.start_run(100);
  std::vector<wire::Start> starts;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    if (parse_message<wire::Envelope>(message.envelope).has_start_generation())
      starts.push_back(parse_message<wire::Start>(*message.payload));
  };
  cluster.stop_server(cluster.find_busiest_node());
  cluster.run_until_committed(kRun, 120);
  cluster.stop_server(*cluster.find_leader());
  cluster.finish_run();
  ASSERT_EQ(starts.size(), 8);
  for (const wire::Start& start : starts) {
    EXPECT_TRUE(start.is_map_relative());
    EXPECT_TRUE(start.addresses().empty());
  }
}

/// The UnavailableError with which the leader refuses to open kRun at once, or an empty string.
std::string read_open_error(TestCluster& cluster) {
  const auto answer = std::make_shared<std::exception_ptr>();
  cluster.find_leader()->get_coordinator().open_run(
      kRun, [answer](const std::exception_ptr& error, const RunView&) { *answer = error; });
  try {
    if (*answer) std::rethrow_exception(*answer);
  } catch (const UnavailableError& error) {
    return error.what();
  }
  return "";
}

SIMULATION_TEST(RecoveryTest, ReportsNoFewerTicksWhileTheHistoryIsUnreachable) {
  TestCluster cluster({6, 6, 2});
  cluster.start_run(150);
  std::array<std::vector<Address>, 2> sides = {
      {{cluster.find_leader()->address}, {SimulatedSystem::kMetadataAddress}}};
  for (const Server& coordinator : cluster.get_coordinators()) {
    if (&coordinator != cluster.find_leader()) sides[1].push_back(coordinator.address);
  }
  for (const Server& node : cluster.get_nodes()) {
    const auto is_history = [](const auto& file) { return file.first.find("history") != std::string::npos; };
    sides.at(std::ranges::any_of(node.disk.files, is_history) ? 0 : 1).push_back(node.address);
  }
  // A new standby has not followed the history.
  for (Server& coordinator : cluster.get_coordinators()) {
    if (&coordinator == cluster.find_leader()) continue;
    cluster.stop_server(coordinator);
    cluster.start_server(coordinator);
  }
  cluster.block_links(sides[0], sides[1]);
  const Tick reported_count = cluster.get_checker().get_reported_tick_count(kRun);
  cluster.run_until("the other side finds no history", [&] {
    const std::optional<RunStatus> status = cluster.find_run_status(kRun);
    return status && cluster.find_leader()->address != sides[0][0] &&
           read_open_error(cluster).starts_with("only 0 of");
  });
  cluster.run_until("the other side commits recomputed ticks", [&] {
    const std::string error = read_open_error(cluster);
    return error.starts_with("only ") && !error.starts_with("only 0 of");
  });
  EXPECT_GE(cluster.find_run_status(kRun)->committed_tick_count, reported_count);
  std::exception_ptr answer;
  cluster.find_leader()->get_coordinator().open_run(
      kRun, [&](const std::exception_ptr& error, const RunView&) { answer = error; });
  ASSERT_TRUE(answer);
  EXPECT_THROW(std::rethrow_exception(answer), UnavailableError);
  cluster.get_system().blocked_links.clear();
  cluster.finish_run();
}

SIMULATION_TEST(RecoveryTest, TheScrubReplacesDamagedCopiesThatNothingReads) {
  TestCluster cluster({3, 3, 1, 1h});
  cluster.start_run();
  cluster.finish_run();
  for (Server& node : cluster.get_nodes()) {
    for (auto& [path, file] : node.disk.files) {
      for (size_t offset = 5; offset < file.bytes.size(); offset += 1009) file.bytes[offset] ^= 4;
    }
    cluster.run_for(65min);
    cluster.check_disks(kRun, 2);
  }
  for (Server& coordinator : cluster.get_coordinators()) {
    cluster.stop_server(coordinator);
    coordinator.disk.files.clear();
    cluster.start_server(coordinator);
  }
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(RecoveryTest, TheScrubReplacesAFrameThatANodeHasDroppedFromItsIndex) {
  TestCluster cluster({3, 3, 1, 1h});
  cluster.options.retained_tick_count = 25;
  cluster.start_run();
  // Thinning makes the node index its segments again.
  for (auto& [path, file] : cluster.find_busiest_node().disk.files) {
    if (path.find("retained") != std::string::npos) file.bytes.at(5) ^= 4;
  }
  cluster.run_for(65min);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(RecoveryTest, TheScrubRewritesAWorldFileThatIsInUse) {
  TestCluster cluster({3, 3, 1, 10s});
  cluster.options.ticks_per_second = 2;
  cluster.start_run(10);
  const auto get_bytes = [&](Server& node) -> Bytes& {
    const std::string directory = fmt::format("/nodes/{}/files", node.id);
    return node.disk.files.at(get_cached_world_path(directory, cluster.reference.get_definition().world_hash))
        .bytes;
  };
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the next statement changes the original.
  const Bytes contents = get_bytes(cluster.get_nodes()[0]);
  for (Server& node : cluster.get_nodes()) get_bytes(node).at(100) ^= 4;
  cluster.run_for(15s);
  for (Server& node : cluster.get_nodes()) EXPECT_EQ(get_bytes(node), contents);
}

SIMULATION_TEST(RecoveryTest, FinishesWhileALinkStaysDead) {
  TestCluster cluster({4, 4, 2});
  cluster.start_run();
  cluster.block_links({cluster.find_busiest_node().address}, {"node-0", "node-1", "node-2", "node-3"});
  EXPECT_GE(cluster.run_until_finished(kRun).counters.recovery_count, 1);
  EXPECT_LT(cluster.get_time(), 40s);
}

SIMULATION_TEST(RecoveryTest, ADeadLinkBetweenTwoHostsCostsOneRecovery) {
  TestCluster cluster({6, 3, 2});
  cluster.options.ticks_per_second = 5;
  cluster.start_run(100);
  cluster.block_links({"node-0", "node-3"}, {"node-1", "node-4"});
  cluster.run_for(20s);
  const auto count_quarantined_nodes = [&] {
    return std::ranges::count(cluster.get_status().nodes, NodeState::kQuarantined, &NodeStatus::state);
  };
  EXPECT_EQ(count_quarantined_nodes(), 2);
  cluster.get_system().blocked_links.clear();
  cluster.run_for(3s);
  EXPECT_EQ(count_quarantined_nodes(), 0);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
  EXPECT_LT(cluster.get_longest_commit_gap(), 2s);
}

SIMULATION_TEST(RecoveryTest, ACutOffMinorityHaltsWhileTheRestContinues) {
  TestCluster cluster({5, 5, 1});
  cluster.start_run();
  cluster.block_links({"node-0", "node-1"}, {"node-2", "node-3", "node-4", "coordinator-0"});
  cluster.run_for(1s);
  const SimulatedDisk::Files files = cluster.get_nodes()[0].disk.files;
  cluster.run_until_finished(kRun);
  for (const auto& [path, file] : cluster.get_nodes()[0].disk.files)
    EXPECT_EQ(file.bytes, files.at(path).bytes) << path;
}

SIMULATION_TEST(RecoveryTest, AStandbyTakesOverFromAKilledLeader) {
  TestCluster cluster;
  cluster.start_run();
  cluster.stop_server(*cluster.find_leader());
  cluster.finish_run();
  EXPECT_LT(cluster.get_longest_commit_gap(), 2s);
}

SIMULATION_TEST(RecoveryTest, AStandbyFetchesOnlyTheLatestHistoryWhenItTakesOver) {
  TestCluster cluster;
  cluster.options.ticks_per_second = 10;
  cluster.start_run(200);
  uint64_t fetched_count = 0;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    fetched_count += boost::icl::length(
        parse_batch_set(parse_message<wire::Envelope>(message.envelope).inventory_request().history_keys()));
  };
  cluster.stop_server(*cluster.find_leader());
  cluster.finish_run();
  EXPECT_LT(fetched_count, 20);
}

SIMULATION_TEST(RecoveryTest, AStandbyFollowsTheHistoriesOfConcurrentRuns) {
  TestCluster cluster({6, 6, 2});
  const ReferenceRun& reference = cluster.reference;
  cluster.options.ticks_per_second = 10;
  const std::vector<RunId> runs = {kRun, kRun + 1, kRun + 2};
  for (const RunId run : runs) cluster.submit_run(reference, reference.make_request(run, cluster.options));
  for (const RunId run : runs) cluster.run_until_committed(run, 150);
  std::map<RunId, uint64_t> fetched_counts;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    const wire::InventoryRequest request =
        parse_message<wire::Envelope>(message.envelope).inventory_request();
    fetched_counts[request.history_run()] += boost::icl::length(parse_batch_set(request.history_keys()));
  };
  cluster.stop_server(*cluster.find_leader());
  for (const RunId run : runs) cluster.run_until_finished(run);
  for (const RunId run : runs) EXPECT_LT(fetched_counts[run], 20) << run;
}

SIMULATION_TEST(RecoveryTest, APausedLeaderStepsDownWhenItReturns) {
  TestCluster cluster;
  cluster.start_run(80);
  Server& old_leader = *cluster.find_leader();
  old_leader.process->pause_process();
  cluster.run_until_committed(kRun, 120);
  old_leader.process->resume_process();
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
  EXPECT_LT(cluster.get_longest_commit_gap(), 2500ms);
  EXPECT_FALSE(old_leader.get_coordinator().get_status().is_leader);
  EXPECT_EQ(old_leader.get_coordinator().get_status().leader_url, cluster.find_leader()->address);
}

SIMULATION_TEST(RecoveryTest, ReplacesALeaderThatReachesNoNode) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.block_links({cluster.find_leader()->address}, {"node-0", "node-1", "node-2"});
  cluster.finish_run();
  EXPECT_LT(cluster.get_longest_commit_gap(), 12s);
}

SIMULATION_TEST(RecoveryTest, ASuccessorShowsNoFinishedRunDuringItsPredecessorsLease) {
  TestCluster cluster({3, 3, 2});
  cluster.options.ticks_per_second = 20;
  cluster.start_run(cluster.reference.get_tick_count() - 4);
  const Address old_leader = cluster.find_leader()->address;
  cluster.block_links({old_leader}, {"node-0", "node-1", "node-2"});
  while (cluster.find_leader()->address == old_leader) cluster.run_for(1ms);
  cluster.block_links({old_leader}, {SimulatedSystem::kMetadataAddress});
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
}

SIMULATION_TEST(RecoveryTest, ACutOffLeaderDoesNotDenyItsSuccessorsRuns) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  Server& old_leader = *cluster.find_leader();
  cluster.block_links({old_leader.address},
                      {"node-0", "node-1", "node-2", SimulatedSystem::kMetadataAddress});
  cluster.run_for(5s);
  EXPECT_FALSE(old_leader.get_coordinator().get_status().is_leader);
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kRun + 1, cluster.options));
  cluster.run_until_committed(kRun + 1, 1);
  const auto answer = std::make_shared<std::exception_ptr>();
  old_leader.get_coordinator().open_run(
      kRun + 1, [answer](const std::exception_ptr& error, const RunView&) { *answer = error; });
  cluster.run_until("the old leader answers", [&] { return *answer != nullptr; });
  EXPECT_THROW(std::rethrow_exception(*answer), UnavailableError);
}

SIMULATION_TEST(RecoveryTest, AMetadataOutageOnlyDelaysCommits) {
  TestCluster cluster;
  cluster.start_run();
  cluster.get_system().metadata_outage_count = 1;
  cluster.run_for(5s);
  EXPECT_EQ(cluster.find_run_status(kRun)->waiting_reason, "the metadata store");
  cluster.read_tick(kRun, 20);
  cluster.get_system().metadata_outage_count = 0;
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(RecoveryTest, HaltsOnFullDisksAndResumesWithSpace) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  for (Server& node : cluster.get_nodes()) node.disk.is_full = true;
  cluster.run_for(10s);
  EXPECT_THAT(cluster.find_run_status(kRun)->waiting_reason, HasSubstr("is full"));
  EXPECT_EQ(cluster.get_node_status(NodeId{0}).state, NodeState::kDiskFull);
  cluster.read_tick(kRun, 20);
  for (Server& node : cluster.get_nodes()) node.disk.is_full = false;
  cluster.finish_run();
}

SIMULATION_TEST(RecoveryTest, RecomputesAFinishedRunWhoseRecordsAreAllLost) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.finish_run();
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    node.disk.files.clear();
    cluster.start_server(node);
  }
  cluster.read_tick(kRun, 100);
  cluster.finish_run();
}

SIMULATION_TEST(RecoveryTest, ResumesFromTheLastCommittedTickOnFewerNodesWithANewMetadataStore) {
  TestCluster cluster({5, 5, 1});
  cluster.start_run(100);
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node, true);
  cluster.stop_server(cluster.get_coordinators()[0], true);
  cluster.run_for(2s);
  cluster.check_disks(kRun, 1);
  const Tick committed_count = cluster.get_checker().get_committed_tick_count(kRun);
  std::optional<Tick> restored_tick;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    if (restored_tick || !parse_message<wire::Envelope>(message.envelope).has_start_generation()) return;
    restored_tick = parse_message<wire::Start>(*message.payload).tick();
  };
  cluster.restore_metadata({});
  for (Server& node : cluster.get_nodes()) {
    if (node.id < 2) continue;
    Server& heir = cluster.get_nodes().at(node.id % 2);
    heir.disk.files.merge(node.disk.files);
    heir.retired_directories.emplace_back(fmt::format("/nodes/{}", node.id));
  }
  for (const size_t node : {0, 1}) cluster.start_server(cluster.get_nodes().at(node));
  cluster.start_server(cluster.get_coordinators()[0]);
  cluster.options.initial_node_count = 2;
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kRun, cluster.options));
  cluster.finish_run();
  EXPECT_GE(restored_tick, committed_count - 1);
}

SIMULATION_TEST(RecoveryTest, AReplicaThatHasFailedOneWriteHoldsNoCopyOfTheLaterDeltas) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    TestCluster cluster({6, 6, 2}, seed);
    cluster.start_run(60);
    Server& replica = cluster.get_nodes().at(cluster.list_holders(kRun)[1]);
    replica.disk.is_full = true;
    while (cluster.find_run_status(kRun)->counters.recovery_count == 0 &&
           cluster.get_node_status(replica.id).state == NodeState::kLive)
      cluster.run_for(1ms);
    replica.disk.is_full = false;
    cluster.finish_run();
  }
}

}  // namespace
}  // namespace throng
