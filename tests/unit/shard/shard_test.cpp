#include "shard/shard.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "compiler/compiler.h"
#include "importer/city/city.h"
#include "reference/reference_simulation.h"
#include "shard/layout.h"
#include "storage/chain.h"
#include "support/box_domain.h"
#include "support/shard_cluster.h"

namespace throng {
namespace {

/// Two floors joined by stairs, a source, a closure, an exit that fills, and a road that crosses the ground
/// floor and leaves it.
constexpr const char* kScenario = R"yaml(
seed: 7
duration: 600
levels:
  - {id: ground, elevation: 0, walkable: "POLYGON ((0 0, 60 0, 60 40, 0 40, 0 0), (44 24, 48 24, 48 28, 44 28, 44 24))"}
  - {id: upper, elevation: 4, walkable: "POLYGON ((0 0, 28 0, 28 10, 30 10, 30 13, 28 13, 28 20, 0 20, 0 0))"}
connectors:
  - id: stair
    kind: stairs
    from: {level: upper, edge: [[30, 10], [30, 13]]}
    to: {level: ground, edge: [[38, 10], [38, 13]]}
exits:
  - {id: east, level: ground, area: "POLYGON ((59 18, 60 18, 60 22, 59 22, 59 18))"}
  - {id: north, level: ground, area: "POLYGON ((30 39, 36 39, 36 40, 30 40, 30 39))"}
  - {id: shelter, level: ground, capacity: 40, area: "MULTIPOLYGON (((0 0, 1 0, 1 6, 0 6, 0 0)), ((0 22, 1 22, 1 24, 0 24, 0 22)))"}
groups:
  - {id: above, level: upper, area: "POLYGON ((15 1, 27 1, 27 19, 15 19, 15 1))", count: 150}
  - {id: below, level: ground, area: "POLYGON ((1 1, 28 1, 28 28, 1 28, 1 1))", count: 500}
sources:
  - {id: train, level: ground, area: "POLYGON ((40 1, 58 1, 58 8, 40 8, 40 1))", count: 200, start: 1, end: 15}
roads:
  - {id: street, level: ground, line: "LINESTRING (-150 33, 30 33, 200 33)", lanes: 1, speed_limit: 13.9}
vehicles:
  - {id: eastbound, count: 8, from: [-150, 33], to: [200, 33], start: 0, end: 20}
  - {id: westbound, count: 8, from: [120, 33], to: [-150, 33], start: 0, end: 20}
events:
  - {time: 12, close: east}
)yaml";

class ShardTest : public testing::Test {
 protected:
  struct StoredRegion {
    std::vector<Entity> entities;
    Region region;
  };

  static const Model& get_model() {
    static const Model model = [] {
      ThreadPool pool(2);
      const auto world = make_world(compile_world(parse_scenario(kScenario), pool));
      RunDefinition definition = make_run_definition(*world);
      definition.model_version = kModelVersion;
      return Model(world, definition);
    }();
    return model;
  }

  /// Applies the records of the cluster's tick to `stored_`, as the two holders of each chain would.
  void store_records(const ShardCluster& cluster) {
    std::map<CellKey, StoredRegion> previous = std::exchange(stored_, {});
    for (NodeId node{}; node < cluster.get_nodes().size(); ++node) {
      for (const auto& [replica, records] : cluster.get_nodes()[node].output.frames) {
        for (const Record& record : records) {
          if (record.header.kind == RecordKind::kDensity) continue;
          const Region& region = *cluster.get_map()->find_region(record.header.region);
          ASSERT_EQ(std::pair(region.owner, region.replica), std::pair(node, replica));
          StoredRegion& stored = stored_[region.key] = std::move(previous[region.key]);
          ASSERT_TRUE(record.header.kind == RecordKind::kSnapshot || stored.region == region);
          stored.region = region;
          // This checks the record's digest.
          stored.entities = decode_chain(std::vector{Frame{{}, {record}}}, std::move(stored.entities));
          for (const Entity& entity : stored.entities) ASSERT_TRUE(region.bounds.contains(entity.position));
        }
      }
    }
    ASSERT_EQ(stored_.size(), cluster.get_map()->get_regions().size());
  }

  void check_tick(const ShardCluster& cluster) {
    ASSERT_EQ(cluster.get_tick(), reference_.get_summary().tick);
    StateSummary state;
    StepTally tally;
    for (const ShardCluster::Node& node : cluster.get_nodes()) {
      state += node.output.state;
      tally += node.output.tally;
    }
    ASSERT_TRUE(state == reference_.get_summary().state) << "tick " << cluster.get_tick();
    ASSERT_TRUE(tally == reference_.get_summary().tally) << "tick " << cluster.get_tick();
    ASSERT_NO_FATAL_FAILURE(store_records(cluster));
    StateSummary stored_state;
    for (const auto& [key, stored] : stored_) stored_state += summarize_entities(stored.entities);
    ASSERT_TRUE(stored_state == state);
  }

  void advance_reference() {
    reference_.advance_tick();
    summaries_.push_back(reference_.get_summary());
  }

  /// For a restart from the reference's tick.
  EncodedTables read_tables() const {
    return read_needed_tables(reference_.get_summary().tick,
                              [this](Tick tick) { return summaries_.at(tick); });
  }

  void check_ticks(ShardCluster& cluster, Tick tick_count) {
    for (Tick tick = 0; tick < tick_count && !HasFatalFailure() && !reference_.is_finished(); ++tick) {
      const RegionMapPointer map = cluster.get_map();
      cluster.advance_tick();
      advance_reference();
      check_tick(cluster);
      const RegionMapChanges changes = count_map_changes(*map, *cluster.get_map());
      changes_.split_count += changes.split_count;
      changes_.merge_count += changes.merge_count;
    }
  }

  void check_run(ShardCluster::Options options, Tick tick_count) {
    ShardCluster cluster(get_model(), pool_, std::move(options));
    cluster.start_run();
    check_tick(cluster);
    check_ticks(cluster, tick_count);
  }

  ThreadPool pool_{1};
  ReferenceSimulation reference_{get_model(), pool_};
  std::vector<TickSummary> summaries_{reference_.get_summary()};
  std::map<CellKey, StoredRegion> stored_;
  RegionMapChanges changes_;
};

class ShardConfigurationTest : public ShardTest,
                               public testing::WithParamInterface<std::tuple<uint32_t, uint32_t, uint32_t>> {
};

TEST_P(ShardConfigurationTest, EqualsTheReference) {
  const auto [node_count, thread_count, split_threshold] = GetParam();
  check_run({{split_threshold}, make_planner_nodes(node_count, 1, thread_count), 7}, 300);
}

INSTANTIATE_TEST_SUITE_P(NodesThreadsThreshold, ShardConfigurationTest,
                         testing::Values(std::tuple(2, 1, 0), std::tuple(2, 3, 100), std::tuple(5, 2, 30),
                                         std::tuple(16, 1, 60), std::tuple(40, 1, 2)));

TEST_F(ShardTest, EqualsTheReferenceWithANewMapOnEveryTick) {
  check_run({{.split_threshold = 80, .is_change_forced = true}, make_planner_nodes(6, 2)}, 400);
  EXPECT_GT(changes_.split_count, 100);
  EXPECT_GT(changes_.merge_count, 100);
}

class ShardRoundTest : public ShardTest,
                       public testing::WithParamInterface<std::tuple<Tick, uint32_t, uint32_t, uint32_t>> {};

TEST_P(ShardRoundTest, EqualsTheReference) {
  const auto [round_ticks, node_count, thread_count, split_threshold] = GetParam();
  check_run({{.split_threshold = split_threshold, .round_ticks = round_ticks},
             make_planner_nodes(node_count, 1, thread_count),
             7},
            300);
}

INSTANTIATE_TEST_SUITE_P(RoundNodesThreadsThreshold, ShardRoundTest,
                         testing::Values(std::tuple(2, 12, 1, 20), std::tuple(5, 5, 2, 30),
                                         std::tuple(10, 2, 3, 100), std::tuple(10, 6, 1, 60),
                                         std::tuple(kDrawnRoundTicks, 6, 1, 40)));

TEST_F(ShardTest, SplitsAndMergesAgainInARunToTheEnd) {
  check_run({{50}, make_planner_nodes(4), 20}, 6000);
  EXPECT_EQ(reference_.get_summary().state.agent_count, 0);
  EXPECT_GT(changes_.split_count, 5);
  EXPECT_GT(changes_.merge_count, 5);
}

TEST_F(ShardTest, RestartsFromStoredRecordsOnAnotherNodeCountAtEveryTick) {
  check_run({{40}, make_planner_nodes(3)}, 60);
  for (uint32_t restart = 0; restart < 150 && !HasFatalFailure(); ++restart) {
    const uint32_t node_count = 2 + restart * 3 % 7;
    Layout layout;
    std::vector<std::vector<LoadedRegion>> loaded(node_count);
    for (const auto& [key, stored] : stored_) {
      const auto loader = static_cast<NodeId>(mix_bits(key + restart) % node_count);
      layout.regions.push_back({key, get_key_depth(key), stored.region.bounds, loader});
      loaded[loader].push_back({key, stored.entities});
    }
    const PlannerOptions options = {.split_threshold = 40, .round_ticks = kRoundTickCounts[restart / 20 % 4]};
    ShardCluster cluster(get_model(), pool_, {options, make_planner_nodes(node_count)}, read_tables());
    cluster.restore_run(reference_.get_summary().tick, restore_region_map(layout, *make_domain(get_model())),
                        loaded);
    check_ticks(cluster, restart % 10 == 0 ? 11 : 1);
  }
}

TEST_F(ShardTest, ARecentMapDoesNotChangeARestoredOne) {
  const auto domain = make_domain(get_model());
  const RegionMapPointer stored = Planner(domain, {40}).plan_initial_map(make_planner_nodes(3));
  const RegionMapPointer recent = Planner(domain, {100}).plan_initial_map(make_planner_nodes(2));
  const Layout layout = {.regions = list_placements(*stored)};
  EXPECT_TRUE(restore_region_map(layout, *domain, recent.get())->get_regions() == stored->get_regions());
}

TEST_F(ShardTest, RestartsFromTheTilesOfAReferenceRun) {
  for (int tick = 0; tick < 100; ++tick) advance_reference();
  Layout layout;
  std::vector<std::vector<LoadedRegion>> loaded(4);
  for (size_t tile = 0; tile < reference_.get_tiles().size(); ++tile) {
    layout.regions.push_back({tile, 0, reference_.get_tile_box(tile), NodeId{3}});
    loaded[3].push_back({tile, reference_.get_tiles()[tile].entities});
  }
  ShardCluster cluster(get_model(), pool_, {{40}, make_planner_nodes(4)}, read_tables());
  cluster.restore_run(100, restore_region_map(layout, *make_domain(get_model())), loaded);
  EXPECT_GT(cluster.get_map()->get_regions().size(), 10);
  check_ticks(cluster, 30);
}

/// Shards that have all ticks open at once, and receive their messages in a random order.
class OpenTicksTest : public ShardTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint32_t kNodeCount = 4;
  static constexpr Tick kTickCount = 120;

  /// Takes the maps from a cluster in lockstep.
  void open_ticks(const PlannerOptions& options) {
    ShardCluster cluster(get_model(), pool_, {options, make_planner_nodes(kNodeCount)});
    cluster.start_run();
    for (NodeId node{}; node < kNodeCount; ++node)
      shards_.emplace_back(get_model(), pools_.emplace_back(GetParam()), node)
          .begin_initial_tick(cluster.get_map());
    for (Tick tick = 1; tick < kTickCount; ++tick) {
      cluster.advance_tick();
      for (Shard& shard : shards_) shard.begin_next_tick(cluster.get_map(), cluster.get_table());
    }
  }

  void compute_node(NodeId node) {
    shards_[node].wait_for_progress();
    const ShardProgress progress = shards_[node].take_progress();
    for (const PeerMessage& message : progress.outgoing)
      undelivered_.emplace_back(message.peer, PeerMessage{message.tick, node, message.payload});
    for (const ShardOutput& output : progress.outputs) {
      ASSERT_EQ(output.tick, finished_counts_[node]++);
      ASSERT_LT(output.tick, progress.sent_tick_count);
      states_[output.tick] += output.state;
    }
  }

  void check_states() {
    std::mt19937 random(1);
    while (!undelivered_.empty() || std::ranges::any_of(shards_, &Shard::is_active)) {
      compute_node(NodeId(random() % kNodeCount));
      if (undelivered_.empty() || random() % 2 == 0) continue;
      const auto entry = undelivered_.begin() + random() % undelivered_.size();
      for (int copy = 0; copy < 2; ++copy) shards_[entry->first].add_message(entry->second);
      undelivered_.erase(entry);
    }
    for (Tick tick = 0; tick < kTickCount; ++tick, reference_.advance_tick())
      ASSERT_TRUE(states_[tick] == reference_.get_summary().state) << "tick " << tick;
  }

  std::deque<ThreadPool> pools_;
  std::deque<Shard> shards_;
  /// Each with its receiver.
  std::vector<std::pair<NodeId, PeerMessage>> undelivered_;
  std::array<Tick, kNodeCount> finished_counts_{};
  std::array<StateSummary, kTickCount> states_;
};

TEST_P(OpenTicksTest, EqualTheReference) {
  open_ticks({10});
  check_states();
}

TEST_P(OpenTicksTest, EqualTheReferenceWithANewMapOnEveryTick) {
  open_ticks({.split_threshold = 40, .is_change_forced = true});
  check_states();
}

TEST_P(OpenTicksTest, EqualTheReferenceInRoundsOfAnyLength) {
  open_ticks({.split_threshold = 40, .round_ticks = kDrawnRoundTicks});
  check_states();
}

TEST_P(OpenTicksTest, KeepAMessageThatOvertakesThatOfThePreviousTick) {
  open_ticks({10});
  // Node 0 gets no message until the others can compute nothing more, and then gets the last one first.
  std::vector<PeerMessage> delayed_messages;
  while (std::ranges::any_of(shards_, &Shard::is_active)) {
    for (NodeId node{}; node < kNodeCount; ++node) compute_node(node);
    for (const auto& [receiver, message] : std::exchange(undelivered_, {}))
      receiver == 0 ? delayed_messages.push_back(message) : shards_[receiver].add_message(message);
  }
  std::ranges::sort(delayed_messages, std::greater(), &PeerMessage::tick);
  ASSERT_GT(delayed_messages.at(0).tick, 0);
  for (const PeerMessage& message : delayed_messages) {
    shards_[0].add_message(message);
    while (shards_[0].is_active()) compute_node(NodeId{0});
  }
  check_states();
}

TEST_P(OpenTicksTest, FinishNoTickWithoutItsMessages) {
  open_ticks({10});
  while (shards_[0].is_active()) compute_node(NodeId{0});
  EXPECT_EQ(finished_counts_[0], 0);
  EXPECT_FALSE(shards_[0].list_awaited_senders(0).empty());
  check_states();
  EXPECT_TRUE(shards_[0].list_awaited_senders(kTickCount - 1).empty());
}

INSTANTIATE_TEST_SUITE_P(Threads, OpenTicksTest, testing::Values(1, 3));

void check_benchmark_city(const std::vector<PlannerNode>& nodes, const PlannerOptions& options = {}) {
  ThreadPool pool(4);
  const auto world = make_world(compile_world(generate_city({60'000, 20'000, 5}), pool));
  // Separate models, so that neither run reads what the other has cached.
  const Model cluster_model(world, make_run_definition(*world));
  const Model reference_model(world, make_run_definition(*world));
  ShardCluster cluster(cluster_model, pool, {options, nodes, options.is_change_forced ? 0U : 10U});
  ReferenceSimulation reference(reference_model, pool);
  for (cluster.start_run(); cluster.get_tick() < 200; cluster.advance_tick(), reference.advance_tick()) {
    ASSERT_TRUE(cluster.sum_states() == reference.get_summary().state) << "tick " << cluster.get_tick();
  }
}

TEST(ShardCluster, EqualsTheReferenceInTheBenchmarkCityOnManyThreads) {
  check_benchmark_city(make_planner_nodes(24));
}

TEST(ShardCluster, EqualsTheReferenceInTheBenchmarkCityInRounds) {
  check_benchmark_city(make_planner_nodes(8), {.round_ticks = kMaxRoundTicks});
}

TEST(ShardCluster, EqualsTheReferenceWhenLargeRegionsChangeTheirOwner) {
  check_benchmark_city(make_planner_nodes(3, 1, 2), {.split_threshold = 4000, .is_change_forced = true});
}

TEST(ShardCluster, EqualsTheReferenceOnLargeNodesWithANewMapOnEveryTick) {
  check_benchmark_city(make_planner_nodes(2, 1, 4), {.split_threshold = 400, .is_change_forced = true});
}

}  // namespace
}  // namespace throng
