// The records that the leader handles for a recovery, a takeover or a fork do not grow with the run's ticks.

#include "protocol/common/inventory_codec.h"
#include "protocol/common/messenger.h"
#include "protocol/coordinator/archive/load_budget.h"
#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::Field;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Not;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kFork = RunId(2);
constexpr Tick kLateTick = 1200;

class LongRunCluster : public TestCluster {
 public:
  explicit LongRunCluster(Tick retained_tick_count = 25)
      : TestCluster({.node_count = 4, .host_count = 4, .max_rollback_tick_count = 60}) {
    get_system().timing.compute = 2ms;
    options.ticks_per_second = 20;
    options.retained_tick_count = retained_tick_count;
    submit_run(*run, run->make_request(kRun, options));
  }

  /// Fills the members below from the messages of `observed_run`, until one of its generations starts.
  void record_messages(RunId observed_run) {
    get_system().send_listener = [this, observed_run](const Address& from, const Address& to,
                                                      const Message& message) {
      if (start_tick) return;
      const auto envelope = parse_message<wire::Envelope>(message.envelope);
      const wire::InventoryRequest& request = envelope.inventory_request();
      const auto& lineage = envelope.has_prepare() ? envelope.prepare().lineage() : request.lineage();
      if (!lineage.empty() && lineage[0] == observed_run) calls_.emplace(from, envelope.call_id());
      if (request.has_history_keys()) fetched_histories.insert(RunId(request.history_run()));
      if (envelope.has_start_generation()) start_tick = parse_message<wire::Start>(*message.payload).tick();
      if (!envelope.has_response() || !calls_.contains({to, envelope.call_id()}) || !message.payload) return;
      // The spans are the first field of both wire::Prepared and wire::Inventory.
      std::ranges::copy(parse_spans(parse_message<wire::Inventory>(*message.payload).spans()),
                        std::back_inserter(listed_spans));
    };
  }

  void run_until_started() {
    run_until("a generation starts", [this] { return start_tick.has_value(); });
  }

  /// As finish_run, without the reads, for which `run` lacks the entities.
  void finish_unread_run(RunId finished_run = kRun) {
    run_until_finished(finished_run);
    run_until_replicated();
    check_disks(finished_run, 2);
  }

  const std::unique_ptr<ReferenceRun> run = make_square_run(40, 1500, 1500);
  std::vector<RecordSpan> listed_spans;
  std::set<RunId> fetched_histories;
  /// The tick that the generation restores.
  std::optional<Tick> start_tick;

 private:
  std::set<std::pair<Address, uint64_t>> calls_;
};

SIMULATION_TEST(LongRunTest, ARollbackListsOnlyRecentTicks) {
  LongRunCluster cluster;
  cluster.run_until_committed(kRun, kLateTick + 20);
  cluster.record_messages(kRun);
  for (const NodeId node : cluster.list_holders(kRun)) cluster.stop_server(cluster.get_nodes()[node]);
  cluster.run_until_started();
  EXPECT_LE(cluster.start_tick, kLateTick);
  EXPECT_THAT(cluster.listed_spans, Not(IsEmpty()));
  EXPECT_THAT(cluster.listed_spans, Each(Field(&RecordSpan::last_tick, Ge(kLateTick - 250))));
  cluster.finish_unread_run();
}

SIMULATION_TEST(LongRunTest, ARollbackFindsACompleteTickLongBeforeTheCheckpoint) {
  constexpr Tick kEarlyTickCount = 400;
  LongRunCluster cluster(0);
  cluster.run_until_committed(kRun, kEarlyTickCount);
  std::vector<SimulatedDisk::Files> early_files;
  for (const Server& node : cluster.get_nodes()) early_files.push_back(node.disk.files);
  cluster.run_until_committed(kRun, kLateTick);
  const auto is_state = [](const auto& file) {
    return std::filesystem::path(file.first).filename().string().starts_with("state");
  };
  cluster.has_damaged_disks = true;
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    std::erase_if(node.disk.files, is_state);
    std::ranges::copy_if(early_files[node.id], std::inserter(node.disk.files, node.disk.files.end()),
                         is_state);
  }
  cluster.record_messages(kRun);
  for (Server& node : cluster.get_nodes()) cluster.start_server(node);
  cluster.run_until_started();
  EXPECT_GE(cluster.start_tick, kEarlyTickCount - 1);
  EXPECT_LT(cluster.start_tick, kEarlyTickCount + 100);
  cluster.finish_unread_run();
}

SIMULATION_TEST(LongRunTest, ATakeoverListsOnlyTheLastTick) {
  LongRunCluster cluster;
  cluster.run_until_committed(kRun, kLateTick);
  cluster.stop_server(*cluster.find_leader());
  cluster.record_messages(kRun);
  cluster.run_until_started();
  EXPECT_THAT(cluster.listed_spans, Not(IsEmpty()));
  EXPECT_THAT(cluster.listed_spans, Each(Field(&RecordSpan::first_tick, cluster.start_tick.value())));
  cluster.finish_unread_run();
}

SIMULATION_TEST(LongRunTest, AForkListsOnlyItsSharedTicksAndFetchesNoHistory) {
  constexpr Tick kForkTick = 100;
  LongRunCluster cluster(0);
  cluster.finish_unread_run();
  cluster.record_messages(kFork);
  const auto fork = make_closure_run(*cluster.run, kForkTick);
  cluster.options.ticks_per_second = 0;
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, kForkTick));
  cluster.run_until_started();
  EXPECT_EQ(cluster.start_tick, kForkTick);
  EXPECT_THAT(cluster.listed_spans, Not(IsEmpty()));
  EXPECT_THAT(cluster.listed_spans, Each(Field(&RecordSpan::first_tick, Le(kForkTick))));
  EXPECT_THAT(cluster.fetched_histories, IsEmpty());
  cluster.finish_unread_run(kFork);
}

SIMULATION_TEST(LongRunTest, AnAuditListsNoSpanPerRetainedTick) {
  LongRunCluster cluster;
  cluster.finish_unread_run();
  cluster.run_for(2min);
  cluster.record_messages(kRun);
  cluster.add_node("new-host");
  cluster.run_for(10s);
  const auto is_joined = [&](const RecordSpan& span) {
    return span.last_tick - span.first_tick >= 100 && span.last_tick < kLateTick;
  };
  EXPECT_GT(std::ranges::count_if(cluster.listed_spans, is_joined), 0);
}

SIMULATION_TEST(LongRunTest, ASlowAuditDelaysNoOtherRun) {
  TestCluster cluster({.coordinator_count = 1});
  cluster.start_run();
  cluster.finish_run();
  SimulatedProcess& leader = *cluster.find_leader()->process;
  leader.blocked_executors = {Executor::kLargeRead};
  cluster.add_node("new-host");
  cluster.run_until("the audit starts",
                    [&] { return leader.get_compute_task(Executor::kLargeRead).has_value(); });
  cluster.submit_run(cluster.reference, cluster.reference.make_request(kFork, cluster.options));
  cluster.run_until_committed(kFork, 30);
  EXPECT_TRUE(leader.get_compute_task(Executor::kLargeRead).has_value());
}

SIMULATION_TEST(LongRunTest, ANewLeaderFetchesABoundedNumberOfHistoriesAtOnce) {
  constexpr size_t kRunCount = LoadBudget::kMaxLoadCount + 4;
  TestCluster cluster({.node_count = 2, .host_count = 2, .coordinator_count = 1});
  const auto reference = make_square_run(2, 2);
  for (size_t index = 1; index <= kRunCount; ++index) {
    cluster.submit_run(*reference, reference->make_request(RunId(index), cluster.options));
    cluster.run_until_finished(RunId(index));
  }
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  std::set<uint64_t> fetched_runs;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    const auto request = parse_message<wire::Envelope>(message.envelope).inventory_request();
    if (!request.has_history_keys()) return;
    fetched_runs.insert(request.history_run());
    // The executor that assembles the histories.
    coordinator.process->blocked_executors = {Executor::kRead};
  };
  cluster.start_server(coordinator);
  cluster.run_for(10s);
  cluster.get_system().send_listener = nullptr;
  EXPECT_EQ(fetched_runs.size(), LoadBudget::kMaxLoadCount);
  coordinator.process->blocked_executors.clear();
  for (size_t index = 1; index <= kRunCount; ++index) cluster.run_until_finished(RunId(index));
  cluster.run_until_replicated();
}

SIMULATION_TEST(LongRunTest, LongHistoriesLoadOneAtATimeBesideShortOnes) {
  TestCluster cluster;
  LoadBudget budget(*cluster.get_coordinators()[0].process);
  std::vector<Tick> started_loads;
  std::vector<LoadBudget::Reservation> reservations;
  for (const Tick count : {864'000, 90'000, 4'000'000, 600})
    reservations.push_back(budget.reserve_ticks(count, [&, count] { started_loads.push_back(count); }));
  cluster.run_for(1s);
  EXPECT_THAT(started_loads, testing::ElementsAre(864'000, 600));
  reservations[0].reset();
  reservations[1].reset();
  cluster.run_for(1s);
  EXPECT_THAT(started_loads, testing::ElementsAre(864'000, 600, 4'000'000));
}

SIMULATION_TEST(LongRunTest, ConsecutiveLostRetainedTicksTakeOneGeneration) {
  LongRunCluster cluster;
  cluster.finish_unread_run();
  cluster.run_for(2min);
  const uint64_t recovery_count = cluster.find_run_status(kRun)->counters.recovery_count;
  cluster.has_damaged_disks = true;
  for (Server& node : cluster.get_nodes()) {
    cluster.stop_server(node);
    std::erase_if(node.disk.files, [](const auto& file) {
      return std::filesystem::path(file.first).filename().string().starts_with("retained");
    });
    cluster.start_server(node);
  }
  cluster.run_for(10s);
  cluster.finish_unread_run();
  EXPECT_EQ(cluster.find_run_status(kRun)->counters.recovery_count, recovery_count + 1);
}

}  // namespace
}  // namespace throng
