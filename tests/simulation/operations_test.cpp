#include "model/model.h"
#include "protocol/common/messenger.h"
#include "simulation/cluster_state.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kSecondRun = 2;
constexpr RunId kThirdRun = 3;

SIMULATION_TEST(OperationsTest, AnAddedNodeTakesLoadWithoutARecovery) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.add_node("new-host");
  cluster.run_for(200ms);
  cluster.run_until(
      "the new node owns regions", [&] { return cluster.get_node_status(NodeId{2}).region_count > 0; }, 5s);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(OperationsTest, ADrainedNodeLeavesWithoutARecovery) {
  TestCluster cluster;
  cluster.start_run();
  Server& node = cluster.find_busiest_node();
  EXPECT_EQ(cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
    leader.set_draining(node.id, true, callback);
  }),
            "");
  EXPECT_EQ(cluster.get_node_status(node.id).state, NodeState::kDraining);
  cluster.run_until("the node is drained",
                    [&] { return cluster.get_node_status(node.id).state == NodeState::kDrained; });
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
  cluster.stop_server(node);
  cluster.check_disks(kRun, 2);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

SIMULATION_TEST(OperationsTest, AFinishedRunSurvivesTheReplacementOfEveryMachineInTurn) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.finish_run();
  for (std::deque<Server>* servers : {&cluster.get_nodes(), &cluster.get_coordinators()}) {
    for (Server& server : *servers) {
      cluster.stop_server(server);
      server.disk.files.clear();
      cluster.start_server(server);
      cluster.run_for(2s);
      cluster.run_until_replicated();
      cluster.check_disks(kRun, 2);
    }
  }
  cluster.finish_run();
}

SIMULATION_TEST(OperationsTest, OneOfTwoHostsIsNeverDrained) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.call_leader([](Coordinator& leader, const Callback<>& callback) {
    leader.set_draining(NodeId{0}, true, callback);
  });
  cluster.run_until_finished(kRun);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_node_status(NodeId{0}).state, NodeState::kDraining);
}

SIMULATION_TEST(OperationsTest, OneHostCommitsNothing) {
  TestCluster cluster({2, 2, 1});
  cluster.options.ticks_per_second = 0.1;
  cluster.start_run(1);
  cluster.stop_server(cluster.get_nodes()[1]);
  cluster.add_node("host-0");
  cluster.run_for(40s);
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count, 1);
  EXPECT_THAT(cluster.find_run_status(kRun)->waiting_reason, HasSubstr("two hosts"));
}

SIMULATION_TEST(OperationsTest, PacesARun) {
  TestCluster cluster;
  cluster.options.ticks_per_second = 10;
  cluster.start_run(1);
  cluster.run_for(10s);
  EXPECT_NEAR(cluster.find_run_status(kRun)->committed_tick_count, 100, 3);
}

SIMULATION_TEST(OperationsTest, RunsTheQueueInOrderAcrossAChangeOfLeader) {
  // Three nodes compute one run at a time.
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  const ReferenceRun& second = get_test_run(1, 1);
  cluster.submit_run(second, second.make_request(kSecondRun, cluster.options));
  cluster.run_for(1s);
  cluster.forget_run(kSecondRun);
  EXPECT_EQ(cluster.find_run_status(kSecondRun)->state, RunState::kQueued);
  cluster.stop_server(*cluster.find_leader());
  cluster.run_until_finished(kRun);
  EXPECT_LT(cluster.find_run_status(kSecondRun)->committed_tick_count, 10);
  cluster.submit_run(second, second.make_request(kSecondRun, cluster.options));
  cluster.finish_run(kSecondRun);
  cluster.finish_run(kRun);
}

SIMULATION_TEST(OperationsTest, ACancelledRunStopsAndStaysReadable) {
  TestCluster cluster;
  cluster.start_run();
  EXPECT_EQ(cluster.call_leader(
                [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kRun, callback); }),
            "");
  cluster.run_for(1s);
  const Tick tick_count = cluster.find_run_status(kRun)->committed_tick_count;
  cluster.stop_server(*cluster.find_leader());
  cluster.run_for(60s);
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kCancelled);
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count, tick_count);
  EXPECT_LT(tick_count, 60);
  cluster.read_tick(kRun, tick_count - 1);
}

SIMULATION_TEST(OperationsTest, DeletingARunRemovesItsFilesOnNodesThatReturnLaterToo) {
  TestCluster cluster;
  cluster.start_run();
  Server& node = cluster.find_busiest_node();
  cluster.stop_server(node);
  EXPECT_EQ(cluster.delete_run(kRun), "");
  EXPECT_FALSE(cluster.find_run_status(kRun));
  EXPECT_THAT(cluster.delete_run(kRun), HasSubstr("has no run"));
  cluster.run_for(2s);
  cluster.start_server(node);
  EXPECT_TRUE(cluster.has_files(kRun));
  cluster.run_for(2s);
  for (const Server& server : cluster.get_nodes())
    EXPECT_THAT(server.disk.files, testing::ElementsAre(testing::Key(testing::EndsWith("/identity")),
                                                        testing::Key(testing::EndsWith("/tombstones"))));
  for (const Server& server : cluster.get_coordinators())
    EXPECT_THAT(server.disk.files, testing::ElementsAre(testing::Key("/coordinator/identity")));
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kSecondRun, cluster.options));
  cluster.finish_run(kSecondRun);
}

SIMULATION_TEST(OperationsTest, ForksShareTheirAncestorsTicksAndOutliveThem) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run(150);
  const auto fork = make_closure_run(cluster.reference, 120);
  cluster.submit_run(*fork, fork->make_fork_request(kSecondRun, cluster.options, kRun, 120));
  cluster.run_until_committed(kSecondRun, 121);
  EXPECT_EQ(cluster.find_run_status(kSecondRun)->state, RunState::kQueued);
  EXPECT_EQ(cluster.delete_run(kRun), "");
  EXPECT_EQ(cluster.finish_run(kSecondRun).counters.recovery_count, 0);
  EXPECT_NE(fork->get_summary(200).state, cluster.reference.get_summary(200).state);

  const auto second_fork = make_closure_run(*fork, 60);
  cluster.submit_run(*second_fork,
                     second_fork->make_fork_request(kThirdRun, cluster.options, kSecondRun, 60));
  cluster.run_until_committed(kThirdRun, 61);
  EXPECT_EQ(cluster.delete_run(kSecondRun), "");
  cluster.stop_server(*cluster.find_leader());
  cluster.finish_run(kThirdRun);
  EXPECT_TRUE(cluster.has_files(kRun));
  EXPECT_EQ(cluster.delete_run(kThirdRun), "");
  cluster.run_for(2s);
  for (const RunId run : {kRun, kSecondRun, kThirdRun}) EXPECT_FALSE(cluster.has_files(run)) << run;
}

SIMULATION_TEST(OperationsTest, RetentionRemovesOnlyOldTicksBetweenTheRetainedOnes) {
  TestCluster cluster;
  cluster.options.retained_tick_count = 25;
  cluster.start_run();
  const Generation generation = cluster.find_run_status(kRun)->generation;
  const Tick tick_count = cluster.finish_run().committed_tick_count;
  std::set<Tick> stored_ticks;
  for (Server& node : cluster.get_nodes()) {
    const SegmentStore store(node.disk, get_segment_directory(fmt::format("/nodes/{}", node.id), kRun), kRun);
    for (Tick tick = 0; tick < tick_count; ++tick) {
      if (!store.read_frames(generation, tick, &RecordHeader::is_state).empty()) stored_ticks.insert(tick);
    }
  }
  for (Tick tick = 0; tick < tick_count; ++tick) {
    const bool is_retained = tick % 50 == 0 || tick + 25 >= tick_count;
    if (is_retained || tick < 120) {
      EXPECT_EQ(stored_ticks.contains(tick), is_retained) << tick;
    }
  }
  const auto fork = make_closure_run(cluster.reference, 50);
  cluster.submit_run(*fork, fork->make_fork_request(kSecondRun, cluster.options, kRun, 50));
  cluster.finish_run(kSecondRun);
}

SIMULATION_TEST(OperationsTest, AForkOfAThinnedTickRecomputesItWithoutARecovery) {
  TestCluster cluster;
  cluster.options.retained_tick_count = 25;
  cluster.start_run();
  cluster.finish_run();
  const auto fork = make_closure_run(cluster.reference, 57);
  cluster.submit_run(*fork, fork->make_fork_request(kSecondRun, cluster.options, kRun, 57));
  EXPECT_EQ(cluster.finish_run(kSecondRun).counters.recovery_count, 0);
  const auto second_fork = make_closure_run(*fork, 99);
  cluster.submit_run(*second_fork,
                     second_fork->make_fork_request(kThirdRun, cluster.options, kSecondRun, 99));
  cluster.finish_run(kThirdRun);
}

SIMULATION_TEST(OperationsTest, ALeaderServesButDoesNotContinueARunOfAnotherModelVersion) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.run_for(2s);
  cluster.get_system().metadata = edit_metadata(cluster, [&](wire::ClusterState& state) {
    state.mutable_runs(0)->set_model_version(kModelVersion + 1);
  });
  cluster.start_server(coordinator);
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kSecondRun, cluster.options));
  cluster.finish_run(kSecondRun);
  const RunStatus status = *cluster.find_run_status(kRun);
  EXPECT_LT(status.committed_tick_count, 60);
  EXPECT_THAT(status.waiting_reason, HasSubstr("model version"));
  cluster.read_tick(kRun, 20);
}

SIMULATION_TEST(OperationsTest, ANodeRefusesAnotherModelVersionAndIgnoresAnotherWireVersion) {
  for (const bool has_same_wire_version : {true, false}) {
    TestCluster cluster({3, 3, 1});
    RunDefinition definition = cluster.reference.get_definition();
    ++definition.model_version;
    wire::Envelope envelope;
    envelope.set_sender("other");
    envelope.set_receiver(cluster.get_nodes()[0].address);
    envelope.mutable_prepare()->add_lineage(kRun);
    envelope.mutable_prepare()->set_definition(serialize_run_definition(definition));
    envelope.set_wire_version(kWireVersion + (has_same_wire_version ? 0 : 1));
    std::string error;
    cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
      error = parse_message<wire::Envelope>(message.envelope).response().error();
    };
    cluster.get_nodes()[0].process->machine->handle_message({serialize_message(envelope)});
    EXPECT_EQ(error.find("model version") != std::string::npos, has_same_wire_version) << error;
  }
}

SIMULATION_TEST(OperationsTest, AnAnsweredCallLeavesNoTimer) {
  TestCluster cluster;
  cluster.start_run();
  cluster.finish_run();
  const size_t event_count = cluster.get_system().events.count_pending_events();
  for (int count = 0; count < 300; ++count) cluster.read_tick(kRun, 20);
  EXPECT_LT(cluster.get_system().events.count_pending_events(), event_count + 100);
}

SIMULATION_TEST(OperationsTest, RefusesInvalidRequests) {
  TestCluster cluster;
  cluster.start_run();
  cluster.run_until_finished(kRun);
  const RunRequest valid = cluster.reference.make_request(kSecondRun, cluster.options);
  const std::vector<std::pair<const char*, std::function<void(RunRequest&)>>> cases = {
      {"model version", [](RunRequest& request) { ++request.definition.model_version; }},
      {"ticks_per_second", [](RunRequest& request) { request.options.ticks_per_second = -1; }},
      {"merge_threshold", [](RunRequest& request) { request.options.merge_threshold = 6; }},
      {"has no run", [](RunRequest& request) { request.fork = ForkOrigin{{kThirdRun}, 0}; }},
      {"at most",
       [](RunRequest& request) { request.definition.added_closures.assign(1000, std::string(1000, 'x')); }},
      {"another definition",
       [](RunRequest& request) {
         request.run = kRun;
         ++request.definition.seed;
       }},
      {"needs a parent", [](RunRequest& request) { request.fork = ForkOrigin(); }},
      {"differs from its parent",
       [&](RunRequest& request) {
         request = make_closure_run(cluster.reference, 10)
                       ->make_fork_request(kSecondRun, cluster.options, kRun, 11);
       }},
      {"past the parent",
       [](RunRequest& request) {
         request.definition.last_tick = 1000;
         request.fork = ForkOrigin{{kRun}, 900};
       }},
  };
  for (const auto& [expected_error, change] : cases) {
    RunRequest request = valid;
    change(request);
    EXPECT_THAT(cluster.submit_request(request), HasSubstr(expected_error));
  }
  EXPECT_EQ(cluster.submit_request(cluster.reference.make_request(kRun, cluster.options)), "");
  EXPECT_EQ(cluster.get_status().runs.size(), 1);
}

}  // namespace
}  // namespace throng
