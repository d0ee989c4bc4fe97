// Processes and stores of other clusters, and a second store of the same cluster.

#include "protocol/common/identity_file.h"
#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr RunId kForeignRun = 77;

/// What remains of a cluster of six nodes that has finished kForeignRun and drained node 0.
struct ForeignData {
  ForeignData() {
    TestCluster other({6, 6, 1});
    // The clusters of a test have one seed, and would draw the same ID.
    other.get_system().random = Random(kForeignRun);
    const auto reference = make_short_run(0);
    submit_and_wait(other, *reference, kForeignRun);
    other.finish_run(kForeignRun);
    EXPECT_EQ(request_drain(other, NodeId{0}), "");
    other.run_for(5s);
    metadata = other.get_system().metadata;
    for (const Server& node : other.get_nodes()) node_files.push_back(node.disk.files);
  }

  std::map<std::string, std::string> metadata;
  std::vector<SimulatedDisk::Files> node_files;
};

struct IdentifiedCluster : TestCluster {
  explicit IdentifiedCluster(const ClusterShape& shape) : TestCluster(shape) {
    start_run();
    finish_run();
    forget_run(kRun);
    run_for(3s);
    cluster_id = read_cluster_state(*this).cluster_id();
  }

  void expect_only_own_data() {
    const ClusterStatus status = get_status();
    ASSERT_EQ(status.runs.size(), 1);
    EXPECT_EQ(status.runs.front().run, kRun);
    EXPECT_EQ(status.unlisted_run_count, 0);
    EXPECT_THAT(read_cluster_state(*this).draining_nodes(), IsEmpty());
    EXPECT_EQ(read_cluster_state(*this).cluster_id(), cluster_id);
  }

  uint64_t cluster_id = 0;
};

SIMULATION_TEST(ClusterIdTest, EveryProcessStoresTheId) {
  IdentifiedCluster cluster({3, 3, 2});
  EXPECT_NE(cluster.cluster_id, 0);
  for (Server& node : cluster.get_nodes())
    EXPECT_EQ(read_identity(node.disk, fmt::format("/nodes/{}", node.id)).cluster_id(), cluster.cluster_id);
  for (Server& coordinator : cluster.get_coordinators())
    EXPECT_EQ(read_identity(coordinator.disk, "/coordinator").cluster_id(), cluster.cluster_id);
}

SIMULATION_TEST(ClusterIdTest, ForeignNodesBringNeitherRunsNorDrainsNorNodes) {
  const ForeignData foreign;
  for (const bool is_store_lost : {false, true}) {
    IdentifiedCluster cluster({4, 4, 1});
    auto& nodes = cluster.get_nodes();
    const std::array own_files = {nodes[2].disk.files, nodes[3].disk.files};
    restart_cluster(cluster, [&] {
      for (const size_t index : {2, 3}) nodes[index].disk.files = foreign.node_files[index];
      if (is_store_lost) cluster.restore_metadata({});
    });
    cluster.recover_runs();
    cluster.expect_only_own_data();
    EXPECT_EQ(cluster.get_status().nodes.size(), 2);
    EXPECT_EQ(nodes[3].disk.files.size(), foreign.node_files[3].size());
    restart_cluster(cluster, [&] {
      for (const size_t index : {2, 3}) nodes[index].disk.files = own_files[index - 2];
    });
    EXPECT_THROW(open_run(cluster, kForeignRun), InputError);
  }
}

SIMULATION_TEST(ClusterIdTest, NoCoordinatorLeadsAForeignStore) {
  const ForeignData foreign;
  IdentifiedCluster cluster({3, 3, 2});
  for (const bool is_restarted : {false, true}) {
    const auto replace_store = [&] { cluster.restore_metadata(foreign.metadata); };
    is_restarted ? restart_cluster(cluster, replace_store) : replace_store();
    cluster.run_for(10s);
    for (const Server& coordinator : cluster.get_coordinators())
      EXPECT_FALSE(coordinator.get_coordinator().get_status().is_leader);
    EXPECT_TRUE(cluster.get_system().metadata.at("state") == foreign.metadata.at("state"));
  }
  cluster.restore_metadata({});
  cluster.run_for(10s);
  cluster.expect_only_own_data();
}

SIMULATION_TEST(ClusterIdTest, NewCoordinatorsOfAnEmptyStoreAdoptTheIdOfMostNodes) {
  const ForeignData foreign;
  IdentifiedCluster cluster({4, 4, 2});
  restart_cluster(cluster, [&] {
    cluster.get_nodes()[0].disk.files = foreign.node_files[0];
    for (Server& coordinator : cluster.get_coordinators()) coordinator.disk.files.clear();
    cluster.restore_metadata({});
    // The nodes report their IDs before any coordinator leads.
    ++cluster.get_system().metadata_outage_count;
  });
  --cluster.get_system().metadata_outage_count;
  cluster.run_until("the leader is confirmed", [&] { return cluster.get_status().is_confirmed; });
  cluster.expect_only_own_data();
}

SIMULATION_TEST(ClusterIdTest, ADirectoryWithoutAnIdNeedsAKnownNodeOrARecovery) {
  IdentifiedCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  Server& unknown_node = cluster.add_node("new-0");
  cluster.stop_server(unknown_node);
  restart_cluster(cluster, [&] {
    nodes[2].disk.remove_path("/nodes/2/identity");
    unknown_node.disk.replace_file("/nodes/3/tombstones", nodes[2].disk.read_file("/nodes/2/tombstones"));
  });
  EXPECT_EQ(read_identity(nodes[2].disk, "/nodes/2").cluster_id(), cluster.cluster_id);
  EXPECT_EQ(find_node_state(cluster, unknown_node.id), std::nullopt);
  cluster.recover_runs();
  EXPECT_EQ(find_node_state(cluster, unknown_node.id), NodeState::kLive);
  EXPECT_EQ(read_identity(unknown_node.disk, "/nodes/3").cluster_id(), cluster.cluster_id);
}

SIMULATION_TEST(ClusterIdTest, ARestartedNodeReportsItsIncarnation) {
  IdentifiedCluster cluster({3, 3, 1});
  restart_cluster(cluster, [] {});
  const Incarnation incarnation = get_incarnation(read_cluster_state(cluster).term());
  Server& node = cluster.get_nodes()[0];
  cluster.stop_server(node);
  std::optional<uint64_t> first_term;
  cluster.get_system().send_listener = [&](const Address& sender, const Address&, const Message& message) {
    const auto envelope = parse_message<wire::Envelope>(message.envelope);
    if (sender == node.address && envelope.has_heartbeat() && !first_term)
      first_term = envelope.heartbeat().term();
  };
  cluster.start_server(node);
  cluster.run_for(1s);
  cluster.get_system().send_listener = nullptr;
  EXPECT_EQ(first_term, make_generation(incarnation, 0));
}

SIMULATION_TEST(ClusterIdTest, ANodeAcceptsACommandWithoutAnIdOnlyFromItsCurrentLeader) {
  IdentifiedCluster cluster({3, 3, 1});
  const Server& node = cluster.get_nodes()[0];
  std::vector<uint64_t> answered_calls;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    answered_calls.push_back(parse_message<wire::Envelope>(message.envelope).call_id());
  };
  for (const uint64_t term_offset : {1, 0}) {
    wire::Envelope probe;
    probe.set_wire_version(kWireVersion);
    probe.set_sender(cluster.find_leader()->address);
    probe.set_receiver(node.address);
    probe.set_term(read_cluster_state(cluster).term() + term_offset);
    probe.set_call_id(100 + term_offset);
    probe.set_probe_address("");
    node.process->machine->handle_message({serialize_message(probe)});
  }
  cluster.get_system().send_listener = nullptr;
  EXPECT_THAT(answered_calls, ElementsAre(100));
}

SIMULATION_TEST(SecondStoreTest, ItsCoordinatorDoesNotDeposeAWorkingLeader) {
  IdentifiedCluster cluster({3, 3, 2});
  const auto metadata = cluster.get_system().metadata;
  restart_cluster(cluster, [] {});
  const uint64_t term = read_cluster_state(cluster).term();
  Server& standby = cluster.get_coordinators()[cluster.find_leader()->id == 0 ? 1 : 0];
  for (const auto& second_metadata : {metadata, {}}) {
    cluster.start_second_store(standby, second_metadata);
    cluster.run_for(20s);
    EXPECT_FALSE(standby.get_coordinator().get_status().is_leader);
    cluster.stop_second_store(standby, false);
  }
  EXPECT_TRUE(cluster.get_status().is_confirmed);
  EXPECT_EQ(read_cluster_state(cluster).term(), term);
}

SIMULATION_TEST(SecondStoreTest, NeitherSideOfAPartitionDeniesOrLosesTheRunsOfTheOther) {
  for (const bool does_second_store_prevail : {false, true}) {
    IdentifiedCluster cluster({5, 5, 2});
    Server& first = *cluster.find_leader();
    Server& second = cluster.get_coordinators()[first.id == 0 ? 1 : 0];
    cluster.block_links({first.address, "node-0", "node-1", "node-2"}, {second.address, "node-3", "node-4"});
    cluster.start_second_store(second, {});
    cluster.run_for(10s);
    const auto reference = make_short_run(0);
    for (const auto& [coordinator, run] : {std::pair(&first, RunId{5}), {&second, 6}}) {
      TestCluster::upload_world(*coordinator, *reference);
      cluster.get_checker().add_run(run, *reference);
      const auto answer = std::make_shared<std::optional<std::exception_ptr>>();
      coordinator->get_coordinator().submit_run(
          reference->make_request(run, cluster.options),
          [answer](const std::exception_ptr& error, RunId) { *answer = error; });
      cluster.run_until("the submission is answered", [&] { return answer->has_value(); });
      ASSERT_FALSE(**answer) << run;
    }
    EXPECT_THROW(open_run(cluster, 6), UnavailableError);
    cluster.get_system().blocked_links.clear();
    cluster.stop_second_store(second, does_second_store_prevail);
    cluster.run_for(15s);
    std::vector<RunId> finished_runs;
    for (const RunStatus& status : cluster.get_status().runs) {
      if (status.state == RunState::kFinished) finished_runs.push_back(status.run);
    }
    EXPECT_THAT(finished_runs, ElementsAre(kRun, 5, 6));
  }
}

SIMULATION_TEST(SecondStoreTest, ItsProposedIdYieldsToTheIdThatTheNodesHaveTaken) {
  TestCluster cluster({3, 3, 2});
  cluster.run_for(3s);
  Server& first = *cluster.find_leader();
  Server& second = cluster.get_coordinators()[first.id == 0 ? 1 : 0];
  // The second coordinator has heard of the nodes, and its store has a drain, so it offers its proposal.
  cluster.block_links({second.address}, {first.address, "node-0", "node-1", "node-2"});
  cluster.run_for(2s);
  cluster.start_second_store(second, edit_metadata(cluster, [](wire::ClusterState& state) {
                               state.set_proposed_cluster_id(2);
                               state.set_drain_version(1);
                             }));
  cluster.start_run();
  cluster.run_for(5s);
  const uint64_t cluster_id = read_cluster_state(cluster).cluster_id();
  ASSERT_NE(cluster_id, 0);
  ASSERT_EQ(decode_cluster_state(cluster.get_system().second_metadata.at(second.address)).leader_address(),
            second.address);
  cluster.stop_server(first);
  cluster.stop_second_store(second, true);
  cluster.get_system().blocked_links.clear();
  cluster.finish_run();
  EXPECT_EQ(read_cluster_state(cluster).cluster_id(), cluster_id);
}

SIMULATION_TEST(ClusterIdTest, NoConfirmedStatusLacksARunAfterALossOfTheStore) {
  IdentifiedCluster cluster({3, 3, 2});
  restore_metadata(cluster, {}, {}, 0s);
  cluster.run_until("the leader is confirmed", [&] { return cluster.get_status().is_confirmed; });
  cluster.expect_only_own_data();
}

SIMULATION_TEST(ClusterIdTest, TheStatusIsConfirmedWithinFiveSecondsOfALossOfTheStore) {
  for (const bool are_servers_restarted : {false, true}) {
    IdentifiedCluster cluster({3, 3, 2});
    if (are_servers_restarted) {
      restore_metadata(cluster, {}, {}, 0s);
    } else {
      cluster.restore_metadata({});
    }
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.get_status().is_confirmed) << "are_servers_restarted " << are_servers_restarted;
    cluster.expect_only_own_data();
  }
}

SIMULATION_TEST(ClusterIdTest, ALeaderWithoutAnIdConfirmsNoStatusBeforeTheNodesCouldRegister) {
  IdentifiedCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  cluster.stop_server(cluster.get_coordinators()[0]);
  cluster.get_coordinators()[0].disk.files.clear();
  restore_metadata(cluster, {}, {&nodes[0], &nodes[1], &nodes[2]}, 500ms);
  EXPECT_FALSE(cluster.get_status().is_confirmed);
  for (Server& node : nodes) cluster.start_server(node);
  cluster.run_until("the leader is confirmed", [&] { return cluster.get_status().is_confirmed; });
  cluster.expect_only_own_data();
}

SIMULATION_TEST(ClusterIdTest, NoConfirmedStatusLacksARunAfterARestoreWithinATerm) {
  IdentifiedCluster cluster({3, 3, 1});
  const auto metadata = cluster.get_system().metadata;
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, 5);
  cluster.forget_run(5);
  auto& nodes = cluster.get_nodes();
  restore_metadata(cluster, metadata, {&nodes[0], &nodes[1], &nodes[2]}, 0s);
  for (Server& node : nodes) cluster.start_server(node);
  cluster.run_until("the leader is confirmed", [&] { return cluster.get_status().is_confirmed; });
  EXPECT_TRUE(cluster.find_run_status(5));
}

SIMULATION_TEST(ClusterIdTest, NoConfirmedCountFallsAfterALossOfTheStore) {
  TestCluster cluster({3, 3, 2});
  cluster.options.ticks_per_second = 2;
  cluster.start_run();
  cluster.forget_run(kRun);
  const Tick tick_count = cluster.find_run_status(kRun).value().committed_tick_count;
  // A run then takes longer to load than the leader takes to list it.
  cluster.get_system().timing.disk = 100ms;
  restore_metadata(cluster, {}, {}, 0s);
  cluster.run_until("the leader is confirmed", [&] { return cluster.get_status().is_confirmed; });
  EXPECT_GE(cluster.find_run_status(kRun).value().committed_tick_count, tick_count);
}

SIMULATION_TEST(ClusterIdTest, AStandbyKeepsAnIdThatItHasOnlyReadInALostStore) {
  TestCluster cluster({3, 3, 2});
  cluster.options.ticks_per_second = 10;
  auto& nodes = cluster.get_nodes();
  // Until the first run, the nodes report the leader's term to the standby, and have no ID.
  cluster.run_until("a coordinator leads", [&] { return cluster.get_status().is_leader; });
  cluster.run_for(3s);
  for (Server* const node : {&nodes[1], &nodes[2]}) cluster.stop_server(*node);
  cluster.run_for(1s);
  ASSERT_EQ(request_drain(cluster, nodes[1].id), "");
  cluster.run_until("the store has an ID", [&] { return read_cluster_state(cluster).cluster_id() != 0; });
  const uint64_t cluster_id = read_cluster_state(cluster).cluster_id();
  Server& leader = *cluster.find_leader();
  cluster.stop_server(nodes[0]);
  cluster.run_for(300ms);
  cluster.stop_server(leader);
  cluster.restore_metadata({});
  for (Server* const node : {&nodes[1], &nodes[2]}) cluster.start_server(*node);
  cluster.run_for(5s);
  EXPECT_EQ(read_cluster_state(cluster).cluster_id(), cluster_id);
  cluster.start_server(nodes[0]);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status().nodes.size(), 3);
}

SIMULATION_TEST(ClusterIdTest, ALostDefinitionIsRestoredFromAManifest) {
  IdentifiedCluster cluster({3, 3, 1});
  auto metadata = cluster.get_system().metadata;
  metadata.erase(fmt::format("runs/{:016x}", kRun));
  restore_metadata(cluster, metadata);
  EXPECT_NO_THROW(open_run(cluster, kRun));
}

SIMULATION_TEST(ClusterIdTest, NoRunIsDeletedWhileOnlyOneOfManyHostsAnswers) {
  IdentifiedCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  restore_metadata(cluster, std::map(cluster.get_system().metadata), {&nodes[1], &nodes[2]});
  std::exception_ptr answer;
  cluster.find_leader()->get_coordinator().delete_run(
      kRun, [&](const std::exception_ptr& error) { answer = error; });
  ASSERT_TRUE(answer);
  EXPECT_THROW(std::rethrow_exception(answer), UnavailableError);
  cluster.start_server(nodes[1]);
  EXPECT_EQ(cluster.delete_run(kRun), "");
}

}  // namespace
}  // namespace throng
