// Submissions and recoveries of runs that the nodes know and the metadata store has lost.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

/// Submits `request` once, and throws the refusal. The run must never be listed meanwhile.
void submit_refused_request(TestCluster& cluster, const RunRequest& request) {
  const auto answer = std::make_shared<std::exception_ptr>();
  cluster.find_leader()->get_coordinator().submit_run(
      request, [answer](const std::exception_ptr& error, RunId) { *answer = error; });
  cluster.run_until("the leader refuses", [&] { return *answer != nullptr; });
  const auto state = decode_cluster_state(cluster.get_system().metadata);
  for (const wire::RunEntry& entry : state.runs()) EXPECT_NE(entry.lineage(0), request.run);
  std::rethrow_exception(*answer);
}

SIMULATION_TEST(UnlistedRunsTest, ARepeatedForkOfADeletedParentIsNeverRefusedForGood) {
  OrphanCluster cluster;
  const RunRequest request = cluster.fork->make_fork_request(kFork, cluster.options, kRun, 100);
  // The older store lists the parent, which the nodes' tombstones then delete.
  for (const auto& metadata : {{}, cluster.metadata_before_fork}) {
    for (const Duration duration : {0s, 10s}) {
      restore_metadata(cluster, metadata, {}, duration);
      EXPECT_EQ(cluster.submit_request(request), "");
      EXPECT_EQ(cluster.find_run_status(kFork).value().state, RunState::kFinished);
    }
  }
}

SIMULATION_TEST(UnlistedRunsTest, ARepeatedSubmissionDoesNotListADeletedRun) {
  OrphanCluster cluster;
  for (const Duration duration : {0s, 10s}) {
    restore_metadata(cluster, {}, {}, duration);
    EXPECT_THROW(submit_refused_request(cluster, cluster.reference.make_request(kRun, cluster.options)),
                 InputError);
  }
}

SIMULATION_TEST(UnlistedRunsTest, ADeletedIdIsRefusedAlthoughItsManifestHoldersAreNew) {
  for (const bool is_recovered : {false, true}) {
    TestCluster cluster({3, 3, 1});
    const auto reference = make_short_run(0);
    submit_and_wait(cluster, *reference, kRun);
    cluster.finish_run();
    cluster.delete_run(kRun);
    cluster.run_until("the records are removed", [&] { return !cluster.has_files(kRun); });
    for (const char* host : {"new-0", "new-1", "new-2"}) cluster.add_node(host);
    restore_metadata(cluster, {});
    if (is_recovered) cluster.recover_runs();
    for (const NodeId node : {NodeId{0}, NodeId{1}, NodeId{2}}) {
      if (is_recovered) cluster.stop_server(cluster.get_nodes()[node]);
      request_drain(cluster, node);
    }
    TestCluster::upload_world(*cluster.find_leader(), *reference);
    EXPECT_THAT(cluster.submit_request(reference->make_request(kRun, cluster.options)),
                HasSubstr("was deleted"));
  }
}

SIMULATION_TEST(UnlistedRunsTest, AParentIsUnlistedAlthoughItsForkIsListed) {
  TestCluster cluster({6, 6, 1});
  cluster.start_run();
  cluster.finish_run();
  const auto fork = make_closure_run(cluster.reference, 100);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, 100));
  cluster.finish_run(kFork);
  for (const RunId run : {kRun, kFork}) cluster.forget_run(run);
  // As after a recovery during which the parent's manifest holders were down.
  auto metadata =
      edit_metadata(cluster, [](wire::ClusterState& state) { state.mutable_runs()->DeleteSubrange(0, 1); });
  restore_metadata(cluster, metadata, list_manifest_holders(cluster, kRun));
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 1);
  EXPECT_THROW(open_run(cluster, kRun), UnavailableError);
  restore_metadata(cluster, metadata);
  EXPECT_NO_THROW(open_run(cluster, kRun));
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveryAwaitsTheFirstRegistration) {
  TestCluster cluster({3, 3, 1});
  auto& nodes = cluster.get_nodes();
  restore_metadata(cluster, {}, {&nodes[0], &nodes[1], &nodes[2]});
  const auto answer = std::make_shared<std::optional<std::exception_ptr>>();
  cluster.find_leader()->get_coordinator().recover_runs(
      {}, [answer](const std::exception_ptr& error, const RunRecovery&) { *answer = error; });
  for (Server& node : nodes) cluster.start_server(node);
  cluster.run_until("the leader answers", [&] { return answer->has_value(); });
  EXPECT_TRUE(*answer == std::exception_ptr());
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveryRepeatsCallsThatTheMetadataStoreDoesNotAnswer) {
  OrphanCluster cluster;
  SimulatedSystem& system = cluster.get_system();
  std::set<std::string> failed_keys;
  system.is_metadata_call_lost = [&](const std::string& key) {
    return key != "state" && failed_keys.insert(key).second;
  };
  restore_metadata(cluster, {}, {}, 0s);
  const auto answer = std::make_shared<std::optional<std::exception_ptr>>();
  cluster.find_leader()->get_coordinator().recover_runs(
      {}, [&cluster, answer](const std::exception_ptr& error, const RunRecovery&) {
        EXPECT_TRUE(cluster.find_run_status(kFork));
        *answer = error;
      });
  cluster.run_until("the leader answers", [&] { return answer->has_value(); });
  system.is_metadata_call_lost = nullptr;
  EXPECT_TRUE(*answer == std::exception_ptr());
  EXPECT_THAT(failed_keys, ElementsAre(fmt::format("runs/{:016x}", kFork)));
  for (const std::string& key : failed_keys) EXPECT_TRUE(system.metadata.contains(key));
}

/// Three nodes whose runs 7, 5 and 8 the metadata store has just lost.
struct UnlistedCluster : TestCluster {
  UnlistedCluster() : TestCluster({3, 3, 1}) {
    for (const RunId run : {7, 5, 8}) {
      submit_and_wait(*this, *short_run, run);
      forget_run(run);
    }
    throng::restore_metadata(*this, {}, {}, 0s);
  }

  std::vector<RunId> list_run_ids() {
    std::vector<RunId> runs;
    for (const RunStatus& status : get_status().runs) runs.push_back(status.run);
    return runs;
  }

  const std::unique_ptr<ReferenceRun> short_run = make_short_run(0);
};

SIMULATION_TEST(UnlistedRunsTest, ARunThatIsResubmittedBeforeTheRecoveryKeepsItsPosition) {
  UnlistedCluster cluster;
  submit_and_wait(cluster, *cluster.short_run, 6);
  for (const RunId run : {8, 7})
    EXPECT_EQ(cluster.submit_request(cluster.short_run->make_request(run, cluster.options)), "");
  cluster.recover_runs();
  EXPECT_THAT(cluster.list_run_ids(), ElementsAre(7, 5, 8, 6));
}

SIMULATION_TEST(UnlistedRunsTest, RecoveredRunsPrecedeLaterSubmissions) {
  UnlistedCluster cluster;
  submit_and_wait(cluster, *cluster.short_run, 6);
  cluster.recover_runs();
  EXPECT_THAT(cluster.list_run_ids(), ElementsAre(7, 5, 8, 6));
}

SIMULATION_TEST(UnlistedRunsTest, RecoveredRunsPrecedeASubmissionDuringTheRecovery) {
  UnlistedCluster cluster;
  SimulatedSystem& system = cluster.get_system();
  block_listing(cluster, 5);
  cluster.find_leader()->get_coordinator().recover_runs({},
                                                        [](const std::exception_ptr&, const RunRecovery&) {});
  cluster.run_until("the first run is listed", [&] { return !cluster.list_run_ids().empty(); });
  submit_and_wait(cluster, *cluster.short_run, 6);
  ASSERT_THAT(cluster.list_run_ids(), ElementsAre(7, 6));
  system.is_metadata_call_lost = nullptr;
  cluster.run_for(10s);
  EXPECT_THAT(cluster.list_run_ids(), ElementsAre(7, 5, 8, 6));
}

/// Whether the deletion of `deletion_count` earlier runs changes the manifest that the next leader writes. A
/// node that is down keeps the previous one, so their indices must remain comparable.
bool do_deletions_change_manifest(RunId deletion_count) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  const RunId last_run = deletion_count + 1;
  for (RunId run = 1; run <= last_run; ++run) submit_and_wait(cluster, *reference, run);
  const auto read_manifest = [&] {
    restart_cluster(cluster, [] {});
    return cluster.get_nodes()[0].disk.read_file(fmt::format("/nodes/0/runs/{:016x}/manifest", last_run));
  };
  const Bytes previous_manifest = read_manifest();
  for (RunId run = 1; run < last_run; ++run) cluster.delete_run(run);
  cluster.run_for(5s);
  return read_manifest() != previous_manifest;
}

SIMULATION_TEST(UnlistedRunsTest, ADeletionChangesNoManifestOfALaterRun) {
  EXPECT_FALSE(do_deletions_change_manifest(1));
}

SIMULATION_TEST(KnownIssueTest, ManyDeletionsChangeNoManifestOfALaterRun) {
  const bool is_changed = do_deletions_change_manifest(34);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_changed), "is_changed");
}

SIMULATION_TEST(UnlistedRunsTest, RunsWithoutASubmissionTimeKeepTheirOrderWhenDeletedEntriesAreDropped) {
  UnlistedCluster cluster;
  cluster.recover_runs();
  for (RunId run = 100; run < 140; ++run) {
    submit_and_wait(cluster, *cluster.short_run, run);
    cluster.delete_run(run);
  }
  cluster.run_for(5s);
  // As e060ed5 stored them: with all deleted entries, and without times.
  auto metadata = edit_metadata(cluster, [](wire::ClusterState& state) {
    const auto entries = std::exchange(*state.mutable_runs(), {});
    for (RunId run = 100; run < 140; ++run) {
      wire::RunEntry& entry = *state.add_runs();
      entry.add_lineage(run);
      entry.set_is_deleted(true);
    }
    state.mutable_runs()->Add(entries.begin(), entries.begin() + 3);
  });
  for (const RunId run : {7, 5, 8}) {
    std::string& value = metadata.at(fmt::format("runs/{:016x}", run));
    auto spec = parse_message<wire::RunSpec>(view_as_bytes(value));
    spec.clear_submit_unix_time_us();
    value = spec.SerializeAsString();
  }
  // The last run loads only after the leader has dropped some deleted entries.
  SimulatedSystem& system = cluster.get_system();
  block_listing(cluster, 8);
  restore_metadata(cluster, metadata);
  system.is_metadata_call_lost = nullptr;
  cluster.run_for(10s);
  restore_metadata(cluster, {});
  cluster.recover_runs();
  EXPECT_THAT(cluster.list_run_ids(), ElementsAre(7, 5, 8));
}

SIMULATION_TEST(UnlistedRunsTest, ARecoveryReplacesAnInferredDefinitionByTheStoredOne) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0, 77);
  submit_and_wait(cluster, *reference, kRun);
  cluster.finish_run();
  cluster.forget_run(kRun);
  // As after a recovery during which the manifest holders were down.
  auto metadata =
      edit_metadata(cluster, [](wire::ClusterState& state) { state.mutable_runs(0)->set_model_version(0); });
  std::string& key_value = metadata.at(fmt::format("runs/{:016x}", kRun));
  auto spec = parse_message<wire::RunSpec>(view_as_bytes(key_value));
  spec.set_definition(
      serialize_run_definition({.world_hash = reference->get_definition().world_hash, .last_tick = 10}));
  key_value = spec.SerializeAsString();
  restore_metadata(cluster, metadata);

  cluster.recover_runs();
  RunDefinition definition;
  cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
    leader.open_run(kRun, [&definition, callback](const std::exception_ptr& error, const RunView& view) {
      definition = view.definition;
      callback(error);
    });
  });
  EXPECT_EQ(definition, reference->get_definition());
}

}  // namespace
}  // namespace throng
