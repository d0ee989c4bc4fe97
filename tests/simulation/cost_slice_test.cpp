#include <gtest/gtest-spi.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <numeric>
#include <sstream>

#include "model/model.h"
#include "protocol/common/messenger.h"
#include "protocol/node/slices/solver_assignment.h"
#include "simulation/cluster_fixture.h"
#include "support/district_scenario.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kMissMessage = "for lack of a cost slice";
constexpr const char* kTimeoutMessage = "searching routes locally";

ReferenceRun compile_reference_run(const std::string& scenario_text) {
  const auto world = compile_test_world(scenario_text);
  RunDefinition definition = make_run_definition(*world);
  definition.model_version = kModelVersion;
  return {world, std::move(definition)};
}

/// Crowds queue at the gates of three distant districts. A gate and a shelter close meanwhile.
const ReferenceRun& get_district_run() {
  static const ReferenceRun run = [] {
    std::string text =
        format_district_geometry() +
        "duration: 42\nevents: [{time: 22, close: gate-0}, {time: 30, close: shelter-2}]\nsources:\n";
    for (int district = 0; district < kDistrictCount; ++district) {
      const int x = get_district_x(district);
      text += fmt::format(
          "  - {{id: crowd-{0}, area: {1}, count: 40, start: 0, end: 12, exits: [shelter-{0}]}}\n", district,
          format_rectangle(x + 180, 80, x + 188, 86));
    }
    return compile_reference_run(text);
  }();
  return run;
}

/// Each of 12 crowds in one hall queues for its own exit, so every node needs slices from every other.
const ReferenceRun& get_hall_run() {
  static const ReferenceRun run = [] {
    std::string exits;
    std::string groups;
    for (int index = 0; index < 12; ++index) {
      const int x = 20 * index;
      exits += fmt::format("  - {{id: exit-{}, area: {}, flow_limit: 0.1}}\n", index,
                           format_rectangle(x + 9, 0, x + 10, 1));
      groups += fmt::format("  - {{id: crowd-{0}, area: {1}, count: 15, exits: [exit-{0}]}}\n", index,
                            format_rectangle(x + 5, 2, x + 15, 10));
    }
    return compile_reference_run(
        fmt::format("duration: 35\nlevels: [{{id: hall, walkable: {}}}]\nexits:\n{}groups:\n{}",
                    format_rectangle(0, 0, 240, 12), exits, groups));
  }();
  return run;
}

/// Nodes that share their searches, with the cluster's log and its requests for slices.
class SharingCluster : public TestCluster {
 public:
  explicit SharingCluster(uint64_t seed = 0)
      : TestCluster({.node_count = 6, .host_count = 6, .min_shared_anchor_count = 0}, seed) {
    options.split_threshold = 20;
    spdlog::default_logger()->sinks().push_back(std::make_shared<spdlog::sinks::ostream_sink_st>(log_));
    spdlog::default_logger()->set_level(spdlog::level::info);
    get_system().send_listener = [this](const Address& sender, const Address& target,
                                        const Message& message) {
      const auto envelope = parse_message<wire::Envelope>(message.envelope);
      if (envelope.has_peer_entities() || envelope.has_store_frames_run())
        tick_links.emplace(std::minmax(sender, target));
      if (!envelope.has_slice_request()) return;
      ++request_counts[envelope.slice_request().table_first_tick()];
      request_links.emplace(sender, target);
      last_solver = target;
    };
  }
  ~SharingCluster() { spdlog::default_logger()->sinks().pop_back(); }

  void start_district_run(Tick tick_count) {
    submit_run(get_district_run(), get_district_run().make_request(kRun, options));
    run_until_committed(kRun, tick_count);
  }

  /// Blocks the links to solvers that carry no entities or records.
  void start_run_with_unreachable_solvers() {
    start_district_run(100);
    tick_links.clear();
    request_links.clear();
    run_until_committed(kRun, 180);
    for (const auto& [requester, solver] : request_links) {
      if (!tick_links.contains(std::minmax(requester, solver))) block_links({requester}, {solver});
    }
  }

  Server& find_last_solver() { return *std::ranges::find(get_nodes(), last_solver, &Server::address); }
  std::string get_log() const { return log_.str(); }

  /// By the first tick of the table.
  std::map<Tick, uint32_t> request_counts;
  /// Requesters and their solvers.
  std::set<std::pair<Address, Address>> request_links;
  /// The pairs that have exchanged entities or records, each in ascending order.
  std::set<std::pair<Address, Address>> tick_links;
  Address last_solver;

 private:
  std::ostringstream log_;
};

SIMULATION_TEST(CostSliceTest, NoStepSearchesWhileTollsAndClosuresChange) {
  SharingCluster cluster;
  cluster.start_district_run(1);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
  for (const Tick tick : {0, 200, 250, 300, 350})
    EXPECT_GT(cluster.request_counts[tick], 0) << "tick " << tick;
  EXPECT_THAT(cluster.get_log(), Not(HasSubstr(kMissMessage)));
  EXPECT_THAT(cluster.get_log(), Not(HasSubstr(kTimeoutMessage)));
}

SIMULATION_TEST(CostSliceTest, AnotherNodeReplacesAFailedSolverWithoutATimeout) {
  for (const bool is_power_loss : {false, true}) {
    SharingCluster cluster;
    cluster.start_district_run(130);
    const Tick last_table_tick = cluster.request_counts.rbegin()->first;
    cluster.run_until("a request", [&] { return cluster.request_counts.rbegin()->first > last_table_tick; });
    cluster.stop_server(cluster.find_last_solver(), is_power_loss);
    EXPECT_EQ(cluster.finish_run().counters.recovery_count, 1);
    EXPECT_THAT(cluster.get_log(), Not(HasSubstr(kTimeoutMessage)));
    EXPECT_LT(cluster.get_longest_commit_gap(), 1500ms);
  }
}

SIMULATION_TEST(CostSliceTest, ANodeSearchesLocallyWhileItCannotReachItsSolver) {
  SharingCluster cluster;
  // The halo of a longer round makes more nodes peers, and a dead link between peers needs a recovery.
  cluster.options.round_ticks = 1;
  cluster.start_run_with_unreachable_solvers();
  ASSERT_FALSE(cluster.get_system().blocked_links.empty());
  cluster.run_until("a step searches locally",
                    [&] { return cluster.get_log().find(kMissMessage) != std::string::npos; });
  // The ticks of that search and of the next table commit while the links are blocked.
  const Tick computed_tick_count =
      std::ranges::max(cluster.get_status().nodes, {}, &NodeStatus::computed_tick_count).computed_tick_count;
  cluster.run_until_committed(TestCluster::kRun, computed_tick_count + 60);
  // A stream that stays blocked breaks, which ends the generation.
  cluster.get_system().blocked_links.clear();
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
}

// A later map makes peers of two nodes whose calls for slices have failed.
SIMULATION_TEST(KnownIssueTest, ALastingDeadLinkToASolverCausesNoRecovery) {
  uint64_t recovery_count = 0;
  // Not every order of events leads to such a map.
  for (uint64_t seed = 0; seed < 30 && recovery_count == 0; ++seed) {
    SharingCluster cluster(seed);
    cluster.start_run_with_unreachable_solvers();
    recovery_count += cluster.run_until_finished(TestCluster::kRun).counters.recovery_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recovery_count, 0), "recovery_count");
}

SIMULATION_TEST(CostSliceTest, AHungSolverDelaysAStepOnlyUntilTheTimeout) {
  SharingCluster cluster;
  cluster.start_district_run(130);
  const size_t commit_count = cluster.get_commit_times().size();
  cluster.find_last_solver().process->blocked_executors.insert(Executor::kSearches);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
  EXPECT_THAT(cluster.get_log(), HasSubstr(kTimeoutMessage));
  EXPECT_LT(cluster.get_longest_commit_gap(commit_count), 2s);
}

SIMULATION_TEST(CostSliceTest, AStepHardlyWaitsForOneLateSolverOfMany) {
  SharingCluster cluster;
  cluster.submit_run(get_hall_run(), get_hall_run().make_request(TestCluster::kRun, cluster.options));
  cluster.run_until_committed(TestCluster::kRun, 130);
  const size_t commit_count = cluster.get_commit_times().size();
  cluster.find_last_solver().process->blocked_executors.insert(Executor::kSearches);
  EXPECT_EQ(cluster.finish_run().counters.recovery_count, 0);
  EXPECT_THAT(cluster.get_log(), HasSubstr(kMissMessage));
  EXPECT_LT(cluster.get_longest_commit_gap(commit_count), 500ms);
}

SIMULATION_TEST(CostSliceTest, AForkWithAnotherClosureGetsNoSlicesOfItsParent) {
  SharingCluster cluster;
  cluster.start_district_run(1);
  cluster.finish_run();
  constexpr RunId kFork = 2;
  constexpr Tick kForkTick = 260;
  RunDefinition definition = get_district_run().get_definition();
  add_closure(definition, *get_district_run().get_world(), "gate-1", kForkTick);
  const ReferenceRun fork(get_district_run().get_world(), std::move(definition));
  cluster.request_counts.clear();
  cluster.submit_run(fork, fork.make_fork_request(kFork, cluster.options, TestCluster::kRun, kForkTick));
  cluster.finish_run(kFork);
  EXPECT_GT(cluster.request_counts[250], 0);
  EXPECT_THAT(cluster.get_log(), Not(HasSubstr(kMissMessage)));
}

std::vector<NodeId> list_first_nodes(uint32_t count) {
  std::vector<NodeId> nodes;
  for (uint32_t node = 0; node < count; ++node) nodes.push_back(NodeId(node));
  return nodes;
}

TEST(SolverAssignmentTest, IsBalancedAndMovesFewDestinationsWhenANodeLeaves) {
  const std::vector<uint32_t> replica_counts(242, 1);
  const std::vector<NodeId> nodes = list_first_nodes(64);
  const std::vector<NodeId> before = assign_solvers(nodes, replica_counts, NodeId(0));
  EXPECT_EQ(assign_solvers(nodes, replica_counts, NodeId(17)), before);
  for (const NodeId node : nodes) EXPECT_LE(std::ranges::count(before, node), 4);
  const std::vector<NodeId> after = assign_solvers(list_first_nodes(63), replica_counts, NodeId(0));
  EXPECT_LT(
      std::inner_product(before.begin(), before.end(), after.begin(), 0, std::plus(), std::not_equal_to()),
      40);
}

TEST(SolverAssignmentTest, DividesTheRequestersOfADestinationAmongItsReplicas) {
  const std::vector<NodeId> nodes = list_first_nodes(400);
  std::map<NodeId, int> requester_counts;
  for (const NodeId node : nodes) ++requester_counts[assign_solvers(nodes, std::array{4U}, node).at(0)];
  EXPECT_THAT(requester_counts,
              testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::_, 100))));
}

}  // namespace
}  // namespace throng
