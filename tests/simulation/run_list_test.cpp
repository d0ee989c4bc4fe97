// Submissions, deletions, forks and the recovery of the run list, racing with failures.

#include "protocol/common/messenger.h"
#include "simulation/cluster_state.h"
#include "simulation/run_list_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr RunId kRun = TestCluster::kRun;

void remove_world_files(TestCluster& cluster, const ReferenceRun& reference) {
  const std::string hash = format_hash(reference.get_definition().world_hash);
  restart_cluster(cluster, [&] {
    visit_servers(cluster, [&](Server& server) {
      std::erase_if(server.disk.files,
                    [&](const auto& file) { return file.first.find(hash) != std::string::npos; });
    });
  });
}

SharedFile open_file(TestCluster& cluster, RunId run, RunFile kind) {
  SharedFile file;
  cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
    leader.open_run_file(run, kind, [&file, callback](const std::exception_ptr& error, SharedFile result) {
      file = std::move(result);
      callback(error);
    });
  });
  return file;
}

SIMULATION_TEST(RunListTest, AConfirmedSubmissionSurvivesTheLossOfTheLeaderAndOfAnyNode) {
  for (const size_t node : {0, 1, 2, 3}) {
    TestCluster cluster({4, 4, 2}, node);
    cluster.options.initial_node_count = 5;
    submit_and_wait(cluster, cluster.reference, kRun);
    cluster.stop_server(*cluster.find_leader(), true);
    cluster.stop_server(cluster.get_nodes()[node], true);
    visit_servers(cluster, [](Server& server) { server.disk.remove_path("/worlds"); });
    cluster.finish_run();
  }
}

SIMULATION_TEST(RunListTest, RefusesASubmissionThatTwoHostsCannotStoreOrWhoseWorldIsAbsent) {
  for (const auto& [host_count, expected_error] :
       {std::pair(1U, "two hosts"), {2U, "lacks the world file"}}) {
    TestCluster cluster({2, host_count, 1});
    cluster.run_for(2s);
    std::exception_ptr answer;
    cluster.find_leader()->get_coordinator().submit_run(
        cluster.reference.make_request(kRun, cluster.options),
        [&](const std::exception_ptr& error, RunId) { answer = error; });
    cluster.run_until("the leader refuses", [&] { return answer != nullptr; });
    EXPECT_THAT([&] { std::rethrow_exception(answer); },
                testing::ThrowsMessage<UnavailableError>(HasSubstr(expected_error)));
    EXPECT_THAT(cluster.get_status().runs, IsEmpty());
  }
}

SIMULATION_TEST(RunListTest, RefusesEventsThatTheModelCannotApply) {
  TestCluster cluster({2, 2, 1});
  TestCluster::upload_world(cluster.get_coordinators()[0], cluster.reference);
  RunRequest request = cluster.reference.make_request(kRun, cluster.options);
  request.definition.events = {{.tick = 1, .closable = 4}};
  EXPECT_THAT(cluster.submit_request(request), HasSubstr("the world has 4 closables"));
  request.definition.events = {{.tick = 9}, {.tick = 8}};
  EXPECT_THAT(cluster.submit_request(request), HasSubstr("tick 8 follows"));
}

SIMULATION_TEST(RunListTest, ADeletionAtAnyMomentOfASubmissionOfTheSameWorldLosesNothing) {
  const auto reference = make_short_run(0);
  for (Duration delay = 0ms; delay < 250ms; delay += 5ms) {
    TestCluster cluster({3, 3, 2});
    submit_and_wait(cluster, *reference, kRun);
    cluster.run_until_finished(kRun);
    cluster.submit_run(*reference, reference->make_request(2, cluster.options));
    cluster.run_for(delay);
    cluster.delete_run(kRun);
    ASSERT_TRUE(cluster.run_until_answered(2));
    cluster.stop_server(*cluster.find_leader());
    cluster.finish_run(2);
  }
}

SIMULATION_TEST(RunListTest, ALateDeletionSparesTheWorldOfALaterRun) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, kRun);
  cluster.finish_run();
  std::vector<std::pair<Address, Message>> sweeps;
  cluster.get_system().send_listener = [&](const Address&, const Address& target, const Message& message) {
    if (parse_message<wire::Envelope>(message.envelope).has_sweep_request())
      sweeps.emplace_back(target, message);
  };
  cluster.delete_run(kRun);
  cluster.get_system().send_listener = nullptr;
  submit_and_wait(cluster, *reference, 2);
  cluster.finish_run(2);
  ASSERT_GE(sweeps.size(), 3);
  for (const auto& [target, message] : sweeps)
    cluster.get_system().processes.at(target)->machine->handle_message(message);
  cluster.run_for(100ms);
  cluster.check_disks(2, 2);
}

SIMULATION_TEST(RunListTest, ReadsARunWithoutItsWorldFile) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  cluster.finish_run();
  remove_world_files(cluster, cluster.reference);
  cluster.read_tick(kRun, 100);
  EXPECT_TRUE(std::ranges::equal(open_file(cluster, kRun, RunFile::kCatalog)->bytes,
                                 cluster.reference.get_world()->get_catalog_bytes()));
  cluster.run_for(60s);
  EXPECT_EQ(cluster.find_run_status(kRun)->state, RunState::kFinished);
  EXPECT_EQ(cluster.get_status().under_replicated_record_count, 1);
}

SIMULATION_TEST(RunListTest, ARunWithoutItsWorldFileYieldsFailsAndContinuesAfterAnUpload) {
  TestCluster cluster({3, 3, 2});
  cluster.start_run();
  const auto other = make_short_run(0);
  submit_and_wait(cluster, *other, 2);
  remove_world_files(cluster, cluster.reference);
  cluster.run_until_finished(2);
  cluster.run_until(
      "the run fails", [&] { return cluster.find_run_status(kRun)->state == RunState::kFailed; }, 40s);
  EXPECT_THAT(cluster.find_run_status(kRun)->error, HasSubstr("world file"));
  cluster.read_tick(kRun, 20);
  cluster.stop_server(*cluster.find_leader());
  cluster.run_for(5s);
  for (Server& coordinator : cluster.get_coordinators())
    TestCluster::upload_world(coordinator, cluster.reference);
  cluster.finish_run();
}

SIMULATION_TEST(RunListTest, AnIdStaysDeletedAfterItsEntryIsDropped) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, kRun);
  cluster.finish_run();
  cluster.stop_server(cluster.get_nodes()[0]);
  cluster.delete_run(kRun);
  for (RunId run = 2; run < 50; ++run) {
    submit_and_wait(cluster, *reference, run);
    cluster.delete_run(run);
  }
  restart_cluster(cluster, [] {});
  EXPECT_LT(decode_cluster_state(cluster.get_system().metadata).ByteSizeLong(), 4000);
  EXPECT_FALSE(cluster.has_files(kRun));
  TestCluster::upload_world(*cluster.find_leader(), *reference);
  EXPECT_THAT(cluster.submit_request(make_short_run(0, 7)->make_request(kRun, cluster.options)),
              HasSubstr("was deleted"));
}

SIMULATION_TEST(RunListTest, RecordsOfAnotherDefinitionAreNeverServed) {
  TestCluster cluster({3, 3, 1});
  const auto first = make_short_run(0);
  const auto second = make_short_run(0, 7);
  ASSERT_NE(first->get_summary(10).state, second->get_summary(10).state);
  submit_and_wait(cluster, *first, kRun);
  cluster.finish_run();
  cluster.forget_run(kRun);
  lose_metadata_store(cluster);
  EXPECT_THAT(cluster.submit_request(second->make_request(kRun, cluster.options)),
              HasSubstr("another definition"));

  TestCluster::upload_world(*cluster.find_leader(), *second);
  cluster.has_damaged_disks = true;
  restart_cluster(cluster, [&] {
    for (Server& node : cluster.get_nodes())
      std::erase_if(node.disk.files, [](const auto& file) { return file.first.ends_with("manifest"); });
    cluster.restore_metadata({});
  });
  submit_and_wait(cluster, *second, kRun);
  cluster.finish_run();
  cluster.read_tick(kRun, 10);
}

SIMULATION_TEST(RunListTest, ThinningSparesTheTicksOfAQueuedFork) {
  TestCluster cluster({3, 3, 2});
  cluster.options.retained_tick_count = 25;
  cluster.options.ticks_per_second = 10;
  cluster.start_run(70);
  const auto fork = make_closure_run(cluster.reference, 65);
  cluster.submit_run(*fork, fork->make_fork_request(2, cluster.options, kRun, 65));
  cluster.run_until_committed(kRun, 200);
  ASSERT_EQ(cluster.find_run_status(2)->state, RunState::kQueued);
  cluster.check_disks(2, 2);
  EXPECT_EQ(cluster.finish_run(2).counters.recovery_count, 0);
}

SIMULATION_TEST(RunListTest, NeitherARenewalNorACommitWritesTheOtherRuns) {
  TestCluster cluster({3, 3, 1});
  cluster.options.ticks_per_second = 5;
  cluster.start_run();
  const auto measure_written_bytes = [&] {
    cluster.get_system().metadata_write_bytes = 0;
    cluster.run_for(2s);
    return cluster.get_system().metadata_write_bytes;
  };
  const uint64_t byte_count = measure_written_bytes();
  const auto reference = make_short_run(0);
  cluster.options.min_node_count = 4;
  for (RunId run = 2; run < 30; ++run) submit_and_wait(cluster, *reference, run);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.find_run_status(kRun)->state, RunState::kRunning);
  EXPECT_LT(measure_written_bytes(), byte_count * 3 / 2);
}

SIMULATION_TEST(RunListTest, ARunWhoseKeyWasDeletedAsDamagedIsListedAgainInOrder) {
  TestCluster cluster({3, 3, 2});
  const auto reference = make_short_run(0);
  for (const RunId run : {7, 6, 5}) submit_and_wait(cluster, *reference, run);
  for (const RunId run : {7, 6, 5}) cluster.finish_run(run);
  cluster.forget_run(6);
  restart_cluster(cluster,
                  [&] { ASSERT_EQ(cluster.get_system().metadata.erase("state/runs/0000000000000006"), 1); });
  restart_cluster(cluster, [] {});
  std::vector<RunId> runs;
  for (const RunStatus& status : cluster.get_status().runs) runs.push_back(status.run);
  EXPECT_THAT(runs, testing::ElementsAre(7, 6, 5));
}

SIMULATION_TEST(RunListTest, TheStateDoesNotGrowWithTheAncestorsOfAFork) {
  TestCluster cluster({3, 3, 1});
  const auto reference = make_short_run(0);
  submit_and_wait(cluster, *reference, kRun);
  constexpr RunId kLastRun = 80;
  size_t state_size = 0;
  for (RunId run = 2; run <= kLastRun; ++run) {
    cluster.run_until_finished(run - 1);
    cluster.submit_run(*reference, reference->make_fork_request(run, cluster.options, run - 1, 5));
    ASSERT_TRUE(cluster.run_until_answered(run));
    cluster.run_until_committed(run, 1);
    cluster.delete_run(run - 1);
    if (run == kLastRun / 2) state_size = decode_cluster_state(cluster.get_system().metadata).ByteSizeLong();
  }
  EXPECT_LT(decode_cluster_state(cluster.get_system().metadata).ByteSizeLong(), state_size + 200);
  restart_cluster(cluster, [] {});
  cluster.finish_run(kLastRun);
  EXPECT_TRUE(cluster.has_files(kRun));
  cluster.delete_run(kLastRun);
  cluster.run_for(2s);
  for (RunId run = 1; run <= kLastRun; ++run) EXPECT_FALSE(cluster.has_files(run)) << run;
}

SIMULATION_TEST(RunListTest, ALeaderWithAFullDiskCommitsAndYieldsToAStandby) {
  TestCluster cluster({3, 3, 3});
  cluster.options.ticks_per_second = 10;
  cluster.run_for(1s);
  Server& first_leader = *cluster.find_leader();
  Server& full = cluster.get_coordinators()[(first_leader.id + 1) % 3];
  Server& healthy = cluster.get_coordinators()[(first_leader.id + 2) % 3];
  full.disk.is_full = true;
  cluster.stop_server(healthy);
  cluster.start_run();
  cluster.stop_server(first_leader);
  cluster.run_until_committed(kRun, 80);
  ASSERT_EQ(cluster.find_leader(), &full);
  cluster.read_tick(kRun, 70);
  EXPECT_TRUE(open_file(cluster, kRun, RunFile::kCatalog));
  cluster.start_server(healthy);
  cluster.run_until("the standby leads", [&] { return cluster.find_leader() == &healthy; }, 10s);
  cluster.finish_run();
}

SIMULATION_TEST(RunListTest, RestoresTheFilesThatAreRemovedFromARunningNode) {
  for (const Tick tick_count : {60U, TestCluster().reference.get_tick_count()}) {
    TestCluster cluster({2, 2, 1});
    cluster.start_run(tick_count);
    cluster.get_nodes()[0].disk.files.clear();
    cluster.run_for(1200ms);
    cluster.finish_run();
    cluster.stop_server(cluster.get_nodes()[1]);
    for (const Tick tick : {0, 59, 200}) cluster.read_tick(kRun, tick);
  }
}

SIMULATION_TEST(RunListTest, ARestartedNodeSyncsTheRecordsThatItLists) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  restart_cluster(cluster, [&] {
    for (auto& [path, file] : cluster.get_nodes()[0].disk.files) {
      if (path.ends_with(".segment")) file.synced_size = 0;
    }
  });
  cluster.run_until_replicated();
  cluster.get_nodes()[0].disk.lose_power(cluster.get_system().random);
  cluster.check_disks(kRun, 2);
}

SIMULATION_TEST(RunListTest, AConfirmedStatusHasEveryTickThatTheDisksMark) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  const Tick tick_count = cluster.finish_run().committed_tick_count;
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.run_for(2s);
  // As after a crash between the fsync of the last mark and the write of its count.
  cluster.get_system().metadata = edit_metadata(cluster, [&](wire::ClusterState& state) {
    state.mutable_runs(0)->set_marked_tick_count(tick_count - 1);
  });
  visit_servers(cluster, [&](Server& server) { cluster.start_server(server); });
  cluster.run_until("the status is confirmed", [&] { return cluster.get_status().is_confirmed; });
  EXPECT_EQ(cluster.find_run_status(kRun)->committed_tick_count, tick_count);
}

SIMULATION_TEST(RunListTest, RecoversTheRunListFromTheNodes) {
  enum : RunId { kDeletedParent = 11, kFork = 9, kDeleted = 7, kCancelled = 5, kRunning = 3 };
  TestCluster cluster({4, 4, 2});
  const auto parent = make_short_run(0);
  const auto fork = make_closure_run(*parent, 5);
  submit_and_wait(cluster, *parent, kDeletedParent);
  submit_and_wait(cluster, *parent, kDeleted);
  cluster.finish_run(kDeleted);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kDeletedParent, 5));
  cluster.finish_run(kFork);
  cluster.stop_server(cluster.get_nodes()[0]);
  for (const RunId run : {kDeletedParent, kDeleted}) cluster.delete_run(run);
  for (const RunId run : {kCancelled, kRunning}) submit_and_wait(cluster, cluster.reference, run);
  cluster.run_until_committed(kCancelled, 20);
  cluster.call_leader(
      [](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(kCancelled, callback); });
  cluster.run_until_committed(kRunning, 100);
  const Tick cancelled_count = cluster.find_run_status(kCancelled)->committed_tick_count;
  for (const RunId run : {kFork, kCancelled, kRunning}) cluster.forget_run(run);
  std::optional<Tick> restored_tick;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    if (parse_message<wire::Envelope>(message.envelope).has_start_generation())
      restored_tick = restored_tick.value_or(parse_message<wire::Start>(*message.payload).tick());
  };
  lose_metadata_store(cluster);
  // Node 0 has missed the deletion of kDeleted, which it learns from the other nodes.
  const auto has_id = [](RunId run) { return testing::Field(&RunStatus::run, run); };
  EXPECT_THAT(cluster.get_status().runs, ElementsAre(has_id(kFork), has_id(kCancelled), has_id(kRunning)));

  const RunRecovery recovery = cluster.recover_runs();
  EXPECT_THAT(recovery.added_runs, IsEmpty());
  EXPECT_THAT(recovery.warnings, IsEmpty());
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kDeletedParent, 5));
  submit_and_wait(cluster, cluster.reference, kRunning);
  cluster.finish_run(kFork);
  cluster.finish_run(kRunning);
  EXPECT_GE(restored_tick, 99);
  EXPECT_EQ(cluster.find_run_status(kCancelled)->state, RunState::kCancelled);
  EXPECT_EQ(cluster.find_run_status(kCancelled)->committed_tick_count, cancelled_count);
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 0);
  EXPECT_FALSE(cluster.has_files(kDeleted));
}

/// Finishes a fork of the running run, and makes `change`. Then the metadata store returns to before the
/// fork.
void expect_shared_ticks_to_survive(TestCluster& cluster, const std::function<void()>& change) {
  constexpr RunId kFork = 2;
  constexpr Tick kForkTick = 65;
  cluster.options.ticks_per_second = 10;
  cluster.start_run(kForkTick + 1);
  const auto metadata = cluster.get_system().metadata;
  RunDefinition definition = cluster.reference.get_definition();
  definition.last_tick = kForkTick + 2;
  const ReferenceRun fork(cluster.reference.get_world(), definition);
  cluster.submit_run(fork, fork.make_fork_request(kFork, cluster.options, kRun, kForkTick));
  cluster.run_until_finished(kFork);
  change();
  cluster.forget_run(kFork);
  restart_cluster(cluster, [&] { cluster.restore_metadata(metadata); });
  EXPECT_TRUE(cluster.find_run_status(kFork));
  cluster.check_disks(kFork, 2);
}

SIMULATION_TEST(RunListTest, AnUnlistedForkKeepsTheRecordsOfItsDeletedParent) {
  TestCluster cluster({4, 4, 1});
  expect_shared_ticks_to_survive(cluster, [&] { cluster.delete_run(kRun); });
}

SIMULATION_TEST(RunListTest, AnUnlistedForkKeepsTheRecordsThatItsParentHasThinned) {
  TestCluster cluster({4, 4, 1});
  cluster.options.retained_tick_count = 25;
  expect_shared_ticks_to_survive(cluster, [&] { cluster.run_until_finished(kRun); });
}

SIMULATION_TEST(RunListTest, ARunThatTheNodesHoldIsUnavailableAndNotUnknown) {
  TestCluster cluster({3, 3, 1});
  cluster.start_run();
  cluster.forget_run(kRun);
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.run_for(2s);
  cluster.restore_metadata({});
  cluster.start_server(cluster.get_coordinators()[0]);
  cluster.run_until("a coordinator leads", [&] { return cluster.get_status().is_leader; });
  std::exception_ptr answer;
  cluster.find_leader()->get_coordinator().delete_run(
      kRun, [&](const std::exception_ptr& error) { answer = error; });
  cluster.run_for(2s);
  for (Server& node : cluster.get_nodes()) cluster.start_server(node);
  cluster.run_until("the leader refuses", [&] { return answer != nullptr; });
  EXPECT_THAT([&] { std::rethrow_exception(answer); }, testing::Throws<UnavailableError>());
  EXPECT_THAT(cluster.delete_run(2), HasSubstr("has no run"));
  for (Server& node : cluster.get_nodes()) cluster.stop_server(node);
  cluster.restore_metadata({});
  cluster.run_for(5s);
  EXPECT_THROW(open_run(cluster, kRun), UnavailableError);
}

}  // namespace
}  // namespace throng
