#include "protocol/coordinator/term/node_allocator.h"

#include <gmock/gmock.h>

#include <random>

namespace throng {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsSubsetOf;
using testing::Pair;

class NodeAllocatorTest : public testing::Test {
 protected:
  void create_nodes(uint32_t node_count, uint32_t host_count) {
    nodes_.clear();
    for (NodeId id{}; id < node_count; ++id) nodes_.push_back({id, std::to_string(id % host_count), 2});
  }

  /// Returns the node count of each admitted run.
  std::map<RunId, size_t> allocate_nodes(Duration elapsed = {}) {
    allocator_.update_allocation(demands_, nodes_, elapsed);
    std::map<RunId, size_t> counts;
    for (const auto& [run, nodes] : allocator_.get_allocation()) counts[run] = nodes.size();
    return counts;
  }

  std::set<NodeId> get_nodes(RunId run) const { return allocator_.get_allocation().at(run); }

  NodeAllocator allocator_;
  std::vector<PlannerNode> nodes_;
  std::vector<RunDemand> demands_;
};

TEST_F(NodeAllocatorTest, RunsShareTheNodesUpToWhatEachCanUse) {
  create_nodes(64, 64);
  demands_ = {{1, "city", 5'000'000}};
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 64)));
  demands_.push_back({2, "city", 5'000'000});
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 32), Pair(2, 32)));
  const std::set<NodeId> previous_nodes = get_nodes(1);
  demands_.push_back({3, "hall", 40'000});
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 30), Pair(2, 30), Pair(3, 4)));
  EXPECT_THAT(get_nodes(1), IsSubsetOf(previous_nodes));
  demands_[2].agent_count = 100'000;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 27), Pair(2, 27), Pair(3, 10)));
  demands_.resize(1);
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 64)));
}

TEST_F(NodeAllocatorTest, ARunThatIsExcludedFromAZoneTakesItFromNoOtherRun) {
  create_nodes(12, 12);
  for (PlannerNode& node : nodes_) node.zone = node.id < 9 ? "a" : "b";
  demands_ = {{.run = 1, .excluded_nodes = {NodeId(9), NodeId(10), NodeId(11)}}, {2}, {3}};
  ASSERT_EQ(allocate_nodes().size(), 3);
  EXPECT_GE(get_nodes(1).size(), 2);
  for (const RunId run : {2, 3}) {
    EXPECT_LT(*get_nodes(run).begin(), 9);
    EXPECT_GE(*get_nodes(run).rbegin(), 9);
  }
}

TEST_F(NodeAllocatorTest, FailedNodeTakesNothingFromAnotherRun) {
  create_nodes(16, 16);
  demands_ = {{1, "city", 1'000'000}, {2, "city", 1'000'000}};
  allocate_nodes();
  const std::set<NodeId> other_nodes = get_nodes(2);
  std::erase_if(nodes_, [&](const PlannerNode& node) { return node.id == *get_nodes(1).begin(); });
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 7), Pair(2, 8)));
  EXPECT_EQ(get_nodes(2), other_nodes);
}

TEST_F(NodeAllocatorTest, RunThatLosesOneOfTwoNodesWaitsInsteadOfAnother) {
  create_nodes(4, 4);
  demands_ = {{1, "city", 1000}, {2, "city", 1000}};
  allocate_nodes();
  std::erase_if(nodes_, [&](const PlannerNode& node) { return node.id == *get_nodes(1).begin(); });
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(2, 3)));
}

TEST_F(NodeAllocatorTest, RunsExchangeNodesWhenAllFreeOnesAreOnOneHost) {
  create_nodes(2, 2);
  demands_ = {{1, "city", 1000}, {2, "city", 1000}};
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 2)));
  nodes_.insert(nodes_.end(), {{NodeId{2}, "added", 2}, {NodeId{3}, "added", 2}});
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 2), Pair(2, 2)));
}

TEST_F(NodeAllocatorTest, AnotherScenarioPreemptsALongRunAndTheSameOneDoesNot) {
  create_nodes(2, 2);
  demands_ = {{1, "city", 1000}, {2, "city", 1000}};
  allocate_nodes();
  EXPECT_THAT(allocate_nodes(60s), ElementsAre(Pair(1, 2)));
  demands_.push_back({3, "hall", 1000});
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(3, 2)));
  EXPECT_THAT(allocate_nodes(100s), ElementsAre(Pair(3, 2)));
  EXPECT_THAT(allocate_nodes(100s), ElementsAre(Pair(1, 2)));
}

TEST_F(NodeAllocatorTest, RunsThatExceedTheMemoryTogetherTakeTurns) {
  create_nodes(8, 8);
  demands_ = {{1, "city", 30'000'000}, {2, "city", 30'000'000}};
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 8)));
}

TEST_F(NodeAllocatorTest, RunsGetTheNodesThatHoldTheirTicks) {
  create_nodes(6, 6);
  demands_ = {{1, "city", 1'000'000, {NodeId{1}, NodeId{3}, NodeId{5}}},
              {2, "city", 1'000'000, {NodeId{0}, NodeId{2}, NodeId{4}}}};
  allocate_nodes();
  EXPECT_THAT(get_nodes(1), ElementsAre(1, 3, 5));
}

TEST_F(NodeAllocatorTest, ARunGivesItsVariantTheNodesThatDoNotMakeItFaster) {
  create_nodes(64, 64);
  demands_ = {{1, "city", 5'000'000}, {2, "city", 5'000'000}};
  allocate_nodes();
  demands_[0].useful_node_count = 28;
  demands_[1].useful_node_count = 100;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 30), Pair(2, 34)));
  const std::set<NodeId> nodes = get_nodes(1);
  demands_[0].held_nodes.assign(nodes.begin(), std::next(nodes.begin(), 2));
  demands_[0].useful_node_count = 2;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 3), Pair(2, 61)));
  EXPECT_THAT(demands_[0].held_nodes, IsSubsetOf(get_nodes(1)));
  demands_[0].useful_node_count = 100;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 32), Pair(2, 32)));
}

TEST_F(NodeAllocatorTest, ARunThatIsBehindItsGroupOrHasMoreAgentsGetsMoreOfItsNodes) {
  create_nodes(64, 64);
  demands_ = {{1, "metro", 2'000'000}, {2, "metro", 2'000'000}};
  for (RunDemand& demand : demands_) demand.useful_node_count = 100;
  demands_[0].committed_tick_count = 900;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 32), Pair(2, 32)));
  demands_[0].committed_tick_count = 4000;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 22), Pair(2, 42)));
  demands_[0].agent_count = 200'000;
  demands_[0].committed_tick_count = 30'000;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 8), Pair(2, 56)));
  demands_[0].group = "city";
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 32), Pair(2, 32)));
}

TEST_F(NodeAllocatorTest, AHigherPriorityGetsAllNodesThatItCanUse) {
  create_nodes(16, 16);
  demands_ = {{1, "city", 1'000'000}};
  allocate_nodes();
  demands_.push_back({.run = 2, .group = "city", .agent_count = 1'000'000, .priority = 1});
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(2, 16)));
  // No time slice ends it.
  demands_.push_back({3, "hall", 1000});
  EXPECT_THAT(allocate_nodes(1h), ElementsAre(Pair(2, 16)));
  demands_[1].useful_node_count = 9;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 4), Pair(2, 10), Pair(3, 2)));
}

TEST_F(NodeAllocatorTest, RecomputationsGetAnEighthOfTheNodesAndThoseThatNoRunCanUse) {
  create_nodes(32, 32);
  for (RunId run = 1; run <= 6; ++run)
    demands_.push_back({.run = run, .agent_count = 1'000'000, .priority = 9, .is_recomputation = true});
  demands_.push_back({7, "city", 1'000'000});
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 2), Pair(2, 2), Pair(7, 28)));
  EXPECT_THAT(allocate_nodes(1h), ElementsAre(Pair(1, 2), Pair(2, 2), Pair(7, 28)));
  demands_.back().useful_node_count = 7;
  EXPECT_THAT(allocate_nodes(), testing::AllOf(testing::Contains(Pair(6, 4)), testing::Contains(Pair(7, 8))));
  create_nodes(3, 3);
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(7, 3)));
}

TEST_F(NodeAllocatorTest, EveryAllocationUsesEachNodeOnceAndGivesEachRunTwoHosts) {
  std::mt19937 random(1);
  for (RunId round = 1; round < 3000; ++round) {
    const uint32_t host_count = 2 + (round - 1) / 100 % 7;
    if (round % 10 == 1) create_nodes(host_count + random() % 20, host_count);
    if (nodes_.size() > host_count)
      nodes_.erase(nodes_.begin() + host_count + random() % (nodes_.size() - host_count));
    if (demands_.size() > random() % 12) demands_.erase(demands_.begin() + random() % demands_.size());
    demands_.push_back({round, std::to_string(random() % 3), uint64_t{1} << random() % 22});
    demands_.back().priority = random() % 3 / 2;
    demands_.back().useful_node_count = random() % 2 * (2 + random() % 9);
    demands_.back().is_recomputation = random() % 5 == 0;
    allocate_nodes(std::chrono::seconds(random() % 3));
    std::multiset<NodeId> allocated_nodes;
    for (const auto& [run, nodes] : allocator_.get_allocation()) {
      std::set<uint32_t> hosts;
      for (const NodeId node : nodes) hosts.insert(node % host_count);
      ASSERT_GE(hosts.size(), 2) << "round " << round;
      allocated_nodes.insert(nodes.begin(), nodes.end());
    }
    ASSERT_EQ(allocated_nodes.size(), nodes_.size()) << "round " << round;
    for (const PlannerNode& node : nodes_) ASSERT_EQ(allocated_nodes.count(node.id), 1) << "round " << round;
  }
}

TEST_F(NodeAllocatorTest, ARecomputationKeepsItsQuotaBesideAFullQueue) {
  create_nodes(4, 4);
  demands_ = {{.run = 1, .is_recomputation = true}, {2}, {3}, {4}};
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 2), Pair(2, 2)));
  create_nodes(8, 8);
  demands_[1].agent_count = 1'000'000;
  demands_[1].priority = 1;
  EXPECT_THAT(allocate_nodes(), ElementsAre(Pair(1, 2), Pair(2, 6)));
}

/// Each run holds one node on each of two hosts, and moves when two of its hosts have nodes that no other
/// holds.
TEST_F(NodeAllocatorTest, NoRunsWaitForEachOthersNodes) {
  std::mt19937 random(1);
  uint32_t host_count = 0;
  uint32_t node_count = 0;
  const auto move_run = [&](RunDemand& demand) {
    std::map<uint32_t, NodeId> nodes_by_host;
    for (const NodeId node : get_nodes(demand.run)) {
      const auto is_other_holder = [&](const RunDemand& other) {
        return other.run != demand.run && std::ranges::count(other.held_nodes, node) > 0;
      };
      if (std::ranges::none_of(demands_, is_other_holder)) nodes_by_host.emplace(node % host_count, node);
    }
    if (nodes_by_host.size() < 2) return false;
    demand.held_nodes = {nodes_by_host.begin()->second, nodes_by_host.rbegin()->second};
    return true;
  };
  for (int round = 0; round < 20'000; ++round) {
    SCOPED_TRACE(round);
    if (round % 20 == 0) {
      host_count = 3 + random() % 3;
      node_count = host_count + 2 + random() % 5;
      demands_ = {{1}, {2}, {3}, {4}};
      demands_.resize(2 + random() % 3);
    }
    for (RunDemand& demand : demands_) {
      demand.agent_count = uint64_t{1} << random() % 18;
      demand.excluded_nodes.clear();
      if (random() % 4 == 0) demand.excluded_nodes = {NodeId(random() % node_count)};
      // The exclusion of a held node ends the run's generation.
      if (std::ranges::any_of(demand.held_nodes,
                              [&](NodeId node) { return demand.excluded_nodes.contains(node); }))
        demand.held_nodes.clear();
    }
    create_nodes(node_count, host_count);
    for (uint32_t count = random() % 3; count > 0; --count)
      nodes_.erase(nodes_.begin() + random() % nodes_.size());
    for (size_t update = 0; update < demands_.size(); ++update) {
      const std::map<RunId, size_t> counts = allocate_nodes();
      for (RunDemand& demand : demands_) {
        if (!counts.contains(demand.run)) demand.held_nodes.clear();
      }
    }
    const std::map<RunId, size_t> counts = allocate_nodes();
    std::set<RunId> moved_runs;
    for (size_t step = 0; step < demands_.size(); ++step) {
      for (RunDemand& demand : demands_) {
        if (counts.contains(demand.run) && move_run(demand)) moved_runs.insert(demand.run);
      }
    }
    for (const auto& [run, count] : counts)
      ASSERT_TRUE(count == 0 || moved_runs.contains(run)) << "run " << run;
  }
}

}  // namespace
}  // namespace throng
