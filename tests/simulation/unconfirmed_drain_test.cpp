// Drains and departures while the awaited nodes may know ticks that the leader does not.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// The metadata store is lost, and the holders of an unfinished run's history are down. The leader has listed
/// the run from a manifest without ticks, and the operator has cancelled it.
struct ClusterWithoutHistory : TestCluster {
  /// With `has_stale_holder`, one running node has the history of the first ticks.
  explicit ClusterWithoutHistory(bool has_stale_holder = false) : TestCluster({8, 8, 1}) {
    start_run();
    const auto has_history = [](const Server& node) {
      return std::ranges::any_of(
          node.disk.files, [](const auto& file) { return file.first.find("history") != std::string::npos; });
    };
    Server* const stale_holder =
        has_stale_holder ? &*std::ranges::find_if(get_nodes(), has_history) : nullptr;
    if (stale_holder != nullptr) {
      stop_server(*stale_holder);
      run_until_committed(kRun, 80);
    }
    tick_count = find_run_status(kRun)->committed_tick_count;
    forget_run(kRun);
    visit_servers(*this, [&](Server& server) { stop_server(server); });
    for (Server& node : get_nodes())
      (has_history(node) && &node != stale_holder ? late_nodes : running_nodes).push_back(&node);
    // No run computes while the nodes are slow.
    const Duration compute_duration = std::exchange(get_system().timing.compute, 1min);
    throng::restore_metadata(*this, {}, late_nodes, 0s);
    run_until("the run is listed", [&] { return find_run_status(kRun).has_value(); });
    request_cancellation(*this, kRun);
    get_system().timing.compute = compute_duration;
    run_for(2min);
  }

  void start_late_nodes() {
    for (Server* const node : late_nodes) start_server(*node);
  }

  /// Checks the committed ticks on the disks of the late nodes, and of the running ones after the first.
  void check_remaining_disks() {
    std::vector<std::pair<std::string, SimulatedDisk*>> disks;
    for (Server& node : get_nodes()) {
      if (&node != running_nodes.front()) disks.emplace_back(node.host, &node.disk);
    }
    get_checker().check_disks(kRun, disks, 2);
  }

  Tick tick_count = 0;
  std::vector<Server*> late_nodes;
  std::vector<Server*> running_nodes;
};

SIMULATION_TEST(UnconfirmedDrainTest, ADrainWaitsForTheHistoryOfItsRecords) {
  ClusterWithoutHistory cluster;
  ASSERT_EQ(cluster.find_run_status(kRun)->committed_tick_count, 0U);
  const NodeId node = cluster.running_nodes.front()->id;
  EXPECT_EQ(request_drain(cluster, node), "");
  cluster.run_for(30s);
  EXPECT_THAT(cluster.get_status().drained_nodes, IsEmpty());
  cluster.start_late_nodes();
  wait_until_drained(cluster, node);
  cluster.check_remaining_disks();
}

SIMULATION_TEST(UnconfirmedDrainTest, ALeavingNodeWaitsForTheHistoryOfItsRecords) {
  ClusterWithoutHistory cluster;
  Server& node = *cluster.running_nodes.front();
  cluster.give_notice(node);
  cluster.run_for(30s);
  ASSERT_NE(node.process, nullptr);
  cluster.start_late_nodes();
  cluster.run_until("the node exits", [&] { return node.process == nullptr; });
  EXPECT_TRUE(node.has_exited_as_dispensable);
  cluster.check_remaining_disks();
}

SIMULATION_TEST(UnconfirmedDrainTest, LeavingNodesWaitForHistoryThatIsNotLoadedYet) {
  ClusterWithoutHistory cluster(true);
  // Only one late node keeps the later history, so the status is confirmed without it.
  Server& last_holder = *cluster.late_nodes.back();
  for (Server* const node : cluster.late_nodes) {
    if (node == &last_holder) continue;
    std::erase_if(node->disk.files,
                  [](const auto& file) { return file.first.find("history") != std::string::npos; });
    cluster.start_server(*node);
  }
  cluster.run_until("the status is confirmed", [&] { return cluster.get_status().is_confirmed; });
  // With one host that can store, the loaded history lacks a copy, so the leader does not replace it.
  for (Server& node : cluster.get_nodes()) node.disk.is_full = true;
  cluster.run_for(10s);
  cluster.add_node("new-host");
  cluster.start_server(last_holder);
  cluster.run_for(10s);
  for (Server* const node : cluster.running_nodes) cluster.give_notice(*node);
  cluster.run_for(2min);
  std::vector<std::pair<std::string, SimulatedDisk*>> disks;
  for (Server& node : cluster.get_nodes()) {
    if (!node.has_exited_as_dispensable) disks.emplace_back(node.host, &node.disk);
  }
  cluster.get_checker().check_disks(TestCluster::kRun, disks, 1);
}

SIMULATION_TEST(UnconfirmedDrainTest, LeavingNodesStayIfAScrubFindsTheirCopiesDamaged) {
  TestCluster cluster({.node_count = 2, .host_count = 2, .coordinator_count = 1, .scrub_interval = 10s});
  cluster.start_run();
  cluster.finish_run();
  const std::vector<Server*> targets = {&cluster.add_node("target-0"), &cluster.add_node("target-1")};
  const std::vector<Server*> late_nodes = {&cluster.add_node("late-0"), &cluster.add_node("late-1")};
  cluster.run_for(5s);
  // The awaited nodes may know further ticks of this run, which delays the exits.
  constexpr RunId kSecondRun = 2;
  submit_and_wait(cluster, cluster.reference, kSecondRun);
  request_cancellation(cluster, kSecondRun);
  cluster.run_for(5s);
  restore_metadata(cluster, cluster.get_system().metadata, late_nodes);
  const std::vector<Server*> leaving_nodes = {&cluster.get_nodes()[0], &cluster.get_nodes()[1]};
  for (Server* const node : leaving_nodes) cluster.give_notice(*node, 5min);
  cluster.run_for(20s);
  ASSERT_NE(leaving_nodes[0]->process, nullptr);
  // No transfer replaces the damaged copies at first.
  for (Server* const node : leaving_nodes) {
    for (Server* const other : targets) cluster.block_links({node->address}, {other->address});
    for (Server* const other : late_nodes) cluster.block_links({node->address}, {other->address});
  }
  for (Server* const node : targets) {
    for (auto& [path, file] : node->disk.files) {
      if (path.find("state-repair") != std::string::npos) std::ranges::fill(file.bytes, 0);
    }
  }
  cluster.run_until("a scrub finds the damage",
                    [&] { return cluster.get_status().under_replicated_record_count > 0; });
  for (Server* const node : late_nodes) cluster.start_server(*node);
  cluster.run_for(10s);
  for (Server* const node : leaving_nodes) EXPECT_NE(node->process, nullptr);
  cluster.get_system().blocked_links.clear();
  cluster.run_until("the nodes exit",
                    [&] { return !leaving_nodes[0]->process && !leaving_nodes[1]->process; });
  for (Server* const node : leaving_nodes) EXPECT_TRUE(node->has_exited_as_dispensable);
  cluster.check_disks(TestCluster::kRun, 2);
}

SIMULATION_TEST(UnconfirmedDrainTest, LeavingNodesCopyAgainIfTheirTargetsGetNoticeAndThenFail) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  const std::vector<Server*> targets = {&cluster.add_node("target-0"), &cluster.add_node("target-1")};
  const std::vector<Server*> late_nodes = {&cluster.add_node("late-0"), &cluster.add_node("late-1")};
  cluster.run_for(5s);
  // The awaited nodes may know further ticks of this run, which delays the exits.
  constexpr RunId kSecondRun = 2;
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kSecondRun, cluster.options));
  cluster.run_until_answered(kSecondRun);
  request_cancellation(cluster, kSecondRun);
  cluster.run_for(5s);
  restore_metadata(cluster, cluster.get_system().metadata, late_nodes);
  for (const int node : {0, 1}) cluster.give_notice(cluster.get_nodes()[node], 5min);
  cluster.run_for(20s);
  ASSERT_NE(cluster.get_nodes()[0].process, nullptr);
  for (Server* const node : targets) cluster.give_notice(*node);
  cluster.run_for(2s);
  for (Server* const node : targets) {
    cluster.stop_server(*node);
    node->disk.files.clear();
  }
  cluster.run_for(10s);
  for (Server* const node : targets) cluster.start_server(*node);
  for (Server* const node : late_nodes) cluster.start_server(*node);
  cluster.run_until("the nodes exit",
                    [&] { return !cluster.get_nodes()[0].process && !cluster.get_nodes()[1].process; });
  for (const int node : {0, 1}) EXPECT_TRUE(cluster.get_nodes()[node].has_exited_as_dispensable);
  std::vector<std::pair<std::string, SimulatedDisk*>> disks;
  for (Server& node : cluster.get_nodes()) {
    if (node.process) disks.emplace_back(node.host, &node.disk);
  }
  cluster.get_checker().check_disks(TestCluster::kRun, disks, 2);
}

SIMULATION_TEST(UnconfirmedDrainTest, TheFirstConfirmedStatusHasTheTicksOfACancelledRun) {
  ClusterWithoutHistory cluster;
  ASSERT_FALSE(cluster.get_status().is_confirmed);
  // The metadata store answers sooner than the disks.
  cluster.get_system().timing.disk = 200ms;
  cluster.start_late_nodes();
  for (const Time deadline = cluster.get_time() + 1min; !cluster.get_status().is_confirmed;
       cluster.run_for(1ms))
    ASSERT_LT(cluster.get_time(), deadline);
  EXPECT_GE(cluster.find_run_status(kRun)->committed_tick_count, cluster.tick_count);
}

SIMULATION_TEST(UnconfirmedDrainTest, NodesThatWereReportedAsDrainedAreNotAwaited) {
  TestCluster cluster({4, 4, 1});
  cluster.start_run();
  cluster.finish_run();
  const std::vector<Server*> late_nodes = {&cluster.add_node("late-0"), &cluster.add_node("late-1")};
  cluster.run_for(5s);
  restore_metadata(cluster, cluster.get_system().metadata, late_nodes);
  ASSERT_THAT(cluster.get_status().awaited_nodes, ElementsAre(4, 5));
  for (const NodeId node : {NodeId(0), NodeId(1)}) EXPECT_EQ(request_drain(cluster, node), "");
  const auto stop_drained_nodes = [&] {
    for (const NodeId node : cluster.get_status().drained_nodes)
      cluster.stop_server(cluster.get_nodes()[node]);
    return !cluster.get_nodes()[0].process && !cluster.get_nodes()[1].process;
  };
  cluster.run_for(30s);
  stop_drained_nodes();
  for (Server* const node : late_nodes) cluster.start_server(*node);
  cluster.run_until("the drained nodes are stopped", stop_drained_nodes);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.get_status().is_confirmed);
}

}  // namespace
}  // namespace throng
