#include "partition/planner.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>

#include "partition/failure_domains.h"
#include "partition/peers.h"
#include "partition/region_tree.h"
#include "support/box_domain.h"

namespace throng {
namespace {

constexpr Box3 kWorld = {{0, 0, 0}, {1 << 24, 1 << 24, 1}};
constexpr Tick kMapDelayTicks = 20;

constexpr Box3 make_square(int32_t x_m, int32_t y_m, int32_t side_m) {
  return {{x_m * 1000, y_m * 1000, 0}, {(x_m + side_m) * 1000, (y_m + side_m) * 1000, 1}};
}

/// Drives a planner with the reports that nodes would send for a population of uniform blocks.
class PlannerTest : public testing::Test {
 protected:
  void start_planner(uint32_t node_count, PlannerOptions options = {}, uint32_t nodes_per_host = 1) {
    domain_->walkable_boxes = {kWorld};
    domain_->population = blocks_;
    nodes_ = make_planner_nodes(node_count, nodes_per_host);
    planner_ = std::make_unique<Planner>(domain_, options);
    map_ = planner_->plan_initial_map(nodes_);
    check_map(*map_);
  }

  uint32_t count_entities(const Box3& box) const {
    double count = 0;
    for (const auto& [block, block_count, has_spawn_points] : blocks_) {
      const Box3 part = block.get_intersection(box);
      const auto get_area = [](const Box3& area) {
        return 1.0 * (area.max.x - area.min.x) * (area.max.y - area.min.y);
      };
      if (!part.is_empty()) count += block_count * get_area(part) / get_area(block);
    }
    return std::lround(count);
  }

  void append_proposal(const OctreeCell& cell, std::vector<CellCount>& cells) const {
    const uint32_t count = count_entities(cell.box);
    if (map_->get_split_rule().should_split(cell, count)) {
      for (uint32_t rank = 0; rank < cell.get_child_count(); ++rank)
        append_proposal(cell.get_child(rank), cells);
    } else if (count > 0) {
      cells.push_back({cell.key, count});
    }
  }

  std::map<NodeId, LoadReport> make_reports() {
    std::map<NodeId, LoadReport> reports;
    std::map<NodeId, double> min_sizes;
    std::map<NodeId, double> times;
    for (const Region& region : map_->get_regions()) {
      const uint32_t count = count_entities(region.bounds);
      RegionLoad load = {region.key, count, 0, StepWork{count, 0, 0, 150ULL * count}.get_cost()};
      const OctreeCell cell = make_root_cell(kWorld).get_descendant(region.key);
      if (map_->get_split_rule().should_split(cell, count)) append_proposal(cell, load.proposed_cells);
      LoadReport& report = reports.try_emplace(region.owner, LoadReport{region.owner, tick_}).first->second;
      report.completed_cost += kMinReportIntervalTicks * load.cost;
      report.entity_count += count;
      times[region.owner] +=
          kMinReportIntervalTicks * static_cast<double>(load.cost) * get_time_factor_(region.bounds);
      min_sizes[region.owner] += count * get_min_range_size_(region.bounds);
      report.regions.push_back(load);
    }
    for (auto& [node, report] : reports) {
      report.round_ticks = map_->get_intervals().round_ticks;
      // The square root of the entity count times the mean of the entities' minimums.
      report.received_ghost_count = std::llround(std::sqrt(min_sizes[node]));
      report.busy_time_us = std::llround(times[node] / 1000 * get_slowdown_(node));
    }
    return reports;
  }

  void check_map(const RegionMap& map) const {
    std::map<NodeId, std::string> hosts;
    for (const PlannerNode& node : nodes_) hosts[node.id] = node.host;
    double area = 0;
    for (const Region& region : map.get_regions()) {
      ASSERT_NE(hosts.at(region.owner), hosts.at(region.replica));
      area += std::pow(0.25, get_key_depth(region.key));
    }
    ASSERT_EQ(area, 1);
  }

  void run_ticks(Tick tick_count) {
    for (const Tick end = tick_ + tick_count; tick_ < end;) {
      tick_ += kMinReportIntervalTicks;
      if (!pending_maps_.empty() && pending_maps_.front().first <= tick_) {
        const RegionMapChanges changes = count_map_changes(*map_, *pending_maps_.front().second);
        split_count_ += changes.split_count;
        merge_count_ += changes.merge_count;
        ++map_count_;
        map_ = decode_region_map(encode_region_map(*pending_maps_.front().second, *map_), *map_);
        ASSERT_TRUE(*map_ == *pending_maps_.front().second);
        pending_maps_.pop_front();
      }
      for (const auto& [node, report] : make_reports()) {
        planner_->add_load_report(decode_load_report(encode_load_report(report)));
      }
      if (const RegionMapPointer map = planner_->plan_next_map(nodes_, tick_, kMapDelayTicks)) {
        check_map(*map);
        pending_maps_.emplace_back(tick_ + kMapDelayTicks, map);
      }
    }
  }

  /// The longest step time over the mean of the nodes that have regions.
  double measure_imbalance() {
    double longest = 0;
    double total = 0;
    for (const auto& [node, report] : make_reports()) {
      longest = std::max(longest, static_cast<double>(report.busy_time_us));
      total += static_cast<double>(report.busy_time_us);
    }
    return longest * static_cast<double>(nodes_.size()) / total;
  }

  void run_ticks_without_ghost_heavy_nodes(Tick tick_count) {
    for (const Tick end = tick_ + tick_count; tick_ < end; run_ticks(kMinReportIntervalTicks))
      ASSERT_EQ(planner_->get_balance().ghost_heavy_node_count, 0) << "tick " << tick_;
  }

  uint32_t get_max_depth() const {
    uint32_t depth = 0;
    for (const Region& region : map_->get_regions()) depth = std::max(depth, get_key_depth(region.key));
    return depth;
  }

  /// The fraction of the entities whose owner differs in `map`, which has the current map's keys.
  double measure_moved_fraction(const RegionMap& map) const {
    double moved_count = 0;
    for (const Region& region : map.get_regions()) {
      if (map_->find_region(region.key)->owner != region.owner) moved_count += count_entities(region.bounds);
    }
    return moved_count / count_entities(kWorld);
  }

  std::shared_ptr<BoxDomain> domain_ = std::make_shared<BoxDomain>();
  std::vector<InitialBlock> blocks_ = {{make_square(1000, 1000, 900), 700'000},
                                       {make_square(5000, 300, 400), 300'000}};
  std::function<double(NodeId)> get_slowdown_ = [](NodeId) { return 1.0; };
  /// The time per counted cost at a location.
  std::function<double(const Box3&)> get_time_factor_ = [](const Box3&) { return 1.0; };
  /// The entity count at which a range at a location has as many ghosts.
  std::function<double(const Box3&)> get_min_range_size_ = [](const Box3&) { return 0; };
  std::vector<PlannerNode> nodes_;
  std::unique_ptr<Planner> planner_;
  RegionMapPointer map_;
  std::deque<std::pair<Tick, RegionMapPointer>> pending_maps_;
  Tick tick_ = 0;
  uint64_t split_count_ = 0;
  uint64_t merge_count_ = 0;
  uint64_t map_count_ = 0;
};

TEST_F(PlannerTest, SmallVenueIsOneRegionWithoutPeers) {
  blocks_ = {{make_square(0, 0, 30), 1000}};
  start_planner(4);
  run_ticks(300);
  ASSERT_EQ(map_->get_regions().size(), 1);
  EXPECT_EQ(map_count_, 0);
  EXPECT_TRUE(find_peers(*map_, *map_, {500}, {}, map_->get_regions()[0].owner).senders.empty());
}

TEST_F(PlannerTest, EachZoneKeepsOnePartOfTheCurveAndReplicatesToAnother) {
  start_planner(60);
  const auto get_zone = [](NodeId node) { return fmt::format("zone-{}", node % 3); };
  const auto check_zones = [&](size_t zone_count) {
    run_ticks(200);
    std::vector<std::string> zones;
    std::map<NodeId, std::set<NodeId>> owners_by_replica;
    for (const Region& region : map_->get_regions()) {
      ASSERT_NE(get_zone(region.owner), get_zone(region.replica));
      if (zones.empty() || zones.back() != get_zone(region.owner)) zones.push_back(get_zone(region.owner));
      owners_by_replica[region.replica].insert(region.owner);
    }
    EXPECT_EQ(zones.size(), zone_count);
    for (const auto& [replica, owners] : owners_by_replica) EXPECT_LE(owners.size(), 2);
    EXPECT_LT(measure_imbalance(), 1.3);
  };
  for (PlannerNode& node : nodes_) node.zone = get_zone(node.id);
  check_zones(3);
  blocks_.push_back({make_square(12000, 12000, 250), 400'000});
  check_zones(3);
  const std::vector<PlannerNode> all_nodes = nodes_;
  std::erase_if(nodes_, [](const PlannerNode& node) { return node.zone == "zone-1"; });
  check_zones(2);
  nodes_ = all_nodes;
  check_zones(3);
  const uint64_t map_count = map_count_;
  run_ticks(300);
  EXPECT_EQ(map_count_, map_count);
}

TEST(FailureDomainsTest, ZonesNeedATenthOfTheNodesOutsideTheLargest) {
  std::vector<PlannerNode> nodes = make_planner_nodes(11, 1);
  EXPECT_FALSE(FailureDomains(nodes).has_zones());
  for (PlannerNode& node : nodes) node.zone = "a";
  EXPECT_FALSE(FailureDomains(nodes).has_zones());
  nodes[0].zone = "b";
  EXPECT_FALSE(FailureDomains(nodes).has_zones());
  nodes.pop_back();
  EXPECT_TRUE(FailureDomains(nodes).has_zones());
}

TEST(FailureDomainsTest, ANodeThatIsNotListedSharesTheDomainOfItsHost) {
  std::vector<PlannerNode> nodes = make_planner_nodes(3);
  nodes[0].zone = nodes[1].zone = "a";
  const FailureDomains domains(nodes);
  ASSERT_TRUE(domains.has_zones());
  EXPECT_EQ(domains.get_domain(nodes[2].host, "a"), domains.get_domain(nodes[2].host, ""));
  EXPECT_EQ(domains.get_domain("other-host", "a"), domains.get_domain(nodes[0].host, "a"));
}

TEST_F(PlannerTest, ConstantLoadIsBalancedAndKeepsItsMap) {
  start_planner(100);
  EXPECT_LT(measure_imbalance(), 1.2);
  run_ticks(500);
  EXPECT_EQ(map_count_, 0);
}

TEST_F(PlannerTest, IsolatedStadiumSplitsEightLevelsInOneMapAndMergesAgain) {
  start_planner(100);
  const size_t region_count = map_->get_regions().size();
  blocks_.push_back({make_square(12000, 12000, 250), 240'000});
  run_ticks(kMapDelayTicks + kMinReportIntervalTicks);
  ASSERT_EQ(map_count_, 1);
  std::vector<uint32_t> indices;
  map_->find_intersecting_regions(make_square(12100, 12100, 1), indices);
  EXPECT_GE(get_key_depth(map_->get_regions()[indices[0]].key), 1 + 8);
  EXPECT_LT(measure_imbalance(), 1.25);

  blocks_.pop_back();
  run_ticks(kMinMergeDelayTicks + 100);
  EXPECT_EQ(map_->get_regions().size(), region_count);
  EXPECT_EQ(merge_count_, split_count_);
  EXPECT_LT(measure_imbalance(), 1.25);
}

TEST_F(PlannerTest, CrowdAtOnePointStopsAtTheMinimumSide) {
  start_planner(8, {.split_threshold = 5000});
  blocks_.push_back({{{9'000'000, 9'000'000, 0}, {9'000'001, 9'000'001, 1}}, 50'000});
  run_ticks(200);
  EXPECT_EQ(make_root_cell(kWorld).get_side_mm() >> get_max_depth(), 2048);
  const uint64_t map_count = map_count_;
  run_ticks(200);
  EXPECT_EQ(map_count_, map_count);
}

TEST_F(PlannerTest, TrainsStopCausingSplitsAfterTheSecond) {
  for (const Tick period : {150, 300, 600, 900}) {
    blocks_.resize(2);
    start_planner(16, {.split_threshold = 1000});
    pending_maps_.clear();
    blocks_.push_back({make_square(9000, 9000, 60), 0});
    for (int train = 0; train < 6; ++train) {
      if (train == 2) split_count_ = merge_count_ = 0;
      blocks_.back().count = 3000;
      run_ticks(50);
      blocks_.back().count = 0;
      run_ticks(period - 50);
    }
    EXPECT_EQ(split_count_ + merge_count_, 0) << "period " << period;
  }
}

TEST_F(PlannerTest, SlowNodeIsRelievedAndLaterRestored) {
  start_planner(50);
  run_ticks(100);
  get_slowdown_ = [](NodeId node) { return node == 7 ? 10.0 : 1.0; };
  run_ticks(2 * kMinReportIntervalTicks + kMapDelayTicks);
  EXPECT_LT(measure_imbalance(), 1.25);
  get_slowdown_ = [](NodeId) { return 1.0; };
  run_ticks(1000);
  EXPECT_LT(measure_imbalance(), 1.2);
}

TEST_F(PlannerTest, PlacementFollowsUnequalSpeeds) {
  get_slowdown_ = [](NodeId node) { return node % 2 == 0 ? 2.0 : 1.0; };
  start_planner(16);
  run_ticks(200);
  EXPECT_LT(measure_imbalance(), 1.2);
}

TEST_F(PlannerTest, ANewOwnerOfALocationThatIsSlowerThanItsCountsIsNotOverloaded) {
  get_time_factor_ = [](const Box3& box) { return box.min.x > 4'000'000 ? 2.0 : 1.0; };
  start_planner(24);
  run_ticks(600);
  const NodeId owner = std::ranges::find_if(map_->get_regions(), [&](const Region& region) {
                         return get_time_factor_(region.bounds) > 1 && count_entities(region.bounds) > 0;
                       })->owner;
  std::ranges::find(nodes_, owner, &PlannerNode::id)->id = NodeId(nodes_.size());
  run_ticks(kMinReportIntervalTicks + kMapDelayTicks);
  ASSERT_TRUE(make_reports().contains(NodeId(nodes_.size())));
  EXPECT_LT(measure_imbalance(), 1.3);
}

TEST_F(PlannerTest, NodesOfOneHostShareTheirSpeedUnlessOneIsVerySlow) {
  get_slowdown_ = [](NodeId node) { return node % 10 < 3 ? 2.0 : 1.0; };
  start_planner(50, {}, 10);
  run_ticks(200);
  get_slowdown_ = [](NodeId) { return 1.0; };
  EXPECT_LT(measure_imbalance(), 1.2);
  get_slowdown_ = [](NodeId node) { return node == 7 ? 10.0 : 1.0; };
  run_ticks(4 * kMinReportIntervalTicks + kMapDelayTicks);
  EXPECT_LT(measure_imbalance(), 1.25);
}

TEST_F(PlannerTest, ThrottledNodeThatLooksFastWithLittleWorkIsTriedEverMoreRarely) {
  start_planner(50);
  run_ticks(100);
  const auto count_regions = [&] { return std::ranges::count(map_->get_regions(), 7U, &Region::owner); };
  get_slowdown_ = [&](NodeId node) { return node == 7 && count_regions() > 2 ? 10.0 : 1.0; };
  std::vector<Tick> idle_tick_counts;
  for (int trial = 0; trial < 2; ++trial) {
    for (const Tick start = tick_; count_regions() > 0; run_ticks(kMinReportIntervalTicks))
      ASSERT_LT(tick_, start + 300);
    const Tick start = tick_;
    while (count_regions() == 0 && tick_ < start + 5000) run_ticks(kMinReportIntervalTicks);
    idle_tick_counts.push_back(tick_ - start);
  }
  EXPECT_GT(idle_tick_counts[0], 400);
  EXPECT_GT(idle_tick_counts[1], 2000);
  EXPECT_LT(idle_tick_counts[1], 5000);
}

TEST_F(PlannerTest, RangesGrowOnlyWhereTheyHaveMoreGhostsThanEntities) {
  get_min_range_size_ = [](const Box3& bounds) {
    return bounds.intersects(make_square(5000, 300, 90)) ? 14'000 : 3000;
  };
  start_planner(100);
  run_ticks(10);
  EXPECT_GT(planner_->get_balance().ghost_heavy_node_count, 1);
  EXPECT_EQ(planner_->get_balance().ghost_heavy_ticks, 10);
  run_ticks(90);
  const uint64_t map_count = map_count_;
  run_ticks_without_ghost_heavy_nodes(1500);
  EXPECT_LE(map_count_, map_count + 2);
  EXPECT_LT(planner_->get_balance().p95_load, 1.25);
  EXPECT_GT(planner_->get_balance().max_load, 1.1);
  EXPECT_EQ(planner_->get_balance().idle_node_count, 0);
}

TEST_F(PlannerTest, LargerHotSpotsKeepTheBalanceOfTheActiveNodesAndIdleEachHostEvenly) {
  for (const int32_t side_m : {130, 170, 300}) {
    get_min_range_size_ = [side_m](const Box3& bounds) {
      return bounds.intersects(make_square(5000, 300, side_m)) ? 14'000 : 3000;
    };
    pending_maps_.clear();
    start_planner(100, {}, 10);
    run_ticks(100);
    map_count_ = 0;
    for (int sample = 0; sample < 100; ++sample) {
      run_ticks(10);
      ASSERT_LE(planner_->get_balance().ghost_heavy_ticks, 40) << side_m;
    }
    EXPECT_LT(planner_->get_balance().p95_load, 1.25) << side_m;
    // Idle nodes return one by one as the estimates decay; the interval would allow 100 maps.
    EXPECT_LE(map_count_, 33) << side_m;
  }
  std::map<uint32_t, int> active_counts;
  for (const auto& [node, report] : make_reports()) ++active_counts[node / 10];
  EXPECT_GT(planner_->get_balance().idle_node_count, 20);
  for (const auto& [host, count] : active_counts) EXPECT_NEAR(count, active_counts[0], 1);
}

TEST_F(PlannerTest, FewerNodesAreUsedWhileEveryRangeIsTooSmallForItsGhosts) {
  get_min_range_size_ = [](const Box3&) { return 60'000; };
  start_planner(40);
  run_ticks(100);
  const uint64_t map_count = map_count_;
  run_ticks_without_ghost_heavy_nodes(1000);
  EXPECT_LE(map_count_, map_count + 2);
  EXPECT_GE(make_reports().size(), 12);
  get_min_range_size_ = [](const Box3&) { return 0; };
  run_ticks(2500);
  EXPECT_EQ(make_reports().size(), 40);
}

TEST_F(PlannerTest, CrowdOfFewerRegionsThanNodesHasNoGhostHeavyNode) {
  blocks_ = {{make_square(1000, 1000, 60), 12'000}};
  get_min_range_size_ = [](const Box3&) { return 1500; };
  start_planner(200);
  run_ticks(200);
  run_ticks_without_ghost_heavy_nodes(1000);
  EXPECT_GE(make_reports().size(), 4);
}

TEST_F(PlannerTest, SlowNodeIsRelievedAlthoughItsShareIsTooSmallForItsGhosts) {
  get_min_range_size_ = [](const Box3&) { return 40'000; };
  start_planner(16);
  run_ticks(100);
  get_slowdown_ = [](NodeId node) { return node == 7 ? 10.0 : 1.0; };
  run_ticks(2 * kMinReportIntervalTicks + kMapDelayTicks);
  EXPECT_LT(measure_imbalance(), 1.3);
  run_ticks_without_ghost_heavy_nodes(500);
}

TEST_F(PlannerTest, IdleNodeTakesOverFromTheLastActiveNode) {
  get_min_range_size_ = [](const Box3&) { return 4'000'000; };
  start_planner(3);
  run_ticks(400);
  ASSERT_EQ(make_reports().size(), 1);
  std::erase_if(nodes_,
                [&](const PlannerNode& node) { return node.id == map_->get_regions().front().owner; });
  check_map(*planner_->plan_recovery_map(*map_, nodes_));
}

TEST_F(PlannerTest, TimingNoiseAndPausesCauseFewMaps) {
  std::mt19937 random(1);
  get_slowdown_ = [&](NodeId) {
    return random() % 200 == 0 ? 30.0 : 0.9 + 0.002 * static_cast<double>(random() % 100);
  };
  start_planner(50);
  run_ticks(2000);
  EXPECT_LE(map_count_, 10);
  EXPECT_EQ(split_count_ + merge_count_, 0);
}

TEST_F(PlannerTest, LosingOrAddingANodeMovesLittle) {
  start_planner(100, {}, 10);
  run_ticks(20);
  nodes_.erase(nodes_.begin() + 40);
  const RegionMapPointer recovered = planner_->plan_recovery_map(*map_, nodes_);
  check_map(*recovered);
  EXPECT_LT(measure_moved_fraction(*recovered), 0.1);
  map_ = recovered;
  EXPECT_LT(measure_imbalance(), 1.25);

  Planner successor(domain_, {});
  EXPECT_LT(measure_moved_fraction(*successor.plan_recovery_map(*map_, nodes_)), 0.1);

  nodes_ = make_planner_nodes(200, 10);
  run_ticks(100);
  EXPECT_LT(measure_imbalance(), 1.25);
}

TEST_F(PlannerTest, ContendedNodesAreNeitherOwnersNorReplicasWhileTwoOtherHostsRemain) {
  start_planner(4);
  for (const size_t contended_count : {1, 2, 3}) {
    nodes_[contended_count].is_contended = true;
    run_ticks(50);
    std::set<NodeId> used_nodes;
    for (const Region& region : map_->get_regions()) used_nodes.insert({region.owner, region.replica});
    EXPECT_EQ(used_nodes.size(), contended_count < 3 ? 4 - contended_count : 4);
    EXPECT_EQ(used_nodes.contains(NodeId{1}), contended_count == 3);
  }
}

TEST_F(PlannerTest, ReplicasFormFewEvenCopysets) {
  start_planner(90, {}, 10);
  std::set<std::pair<NodeId, NodeId>> copysets;
  std::map<NodeId, std::set<NodeId>> owners_by_replica;
  for (const Region& region : map_->get_regions()) {
    copysets.insert(std::minmax(region.owner, region.replica));
    owners_by_replica[region.replica].insert(region.owner);
  }
  EXPECT_LE(copysets.size(), 60);
  for (const auto& [replica, owners] : owners_by_replica) EXPECT_EQ(owners.size(), 1);
}

TEST_F(PlannerTest, RejectsOneHostAndInvertedThresholds) {
  EXPECT_THROW(start_planner(3, {}, 3), UnavailableError);
  EXPECT_THROW(start_planner(3, {.split_threshold = 10, .merge_threshold = 10}), InputError);
}

TEST_F(PlannerTest, MapEncodingRejectsAnotherBaseAndTruncation) {
  start_planner(10);
  const RegionMapPointer base = map_;
  nodes_.pop_back();
  const Bytes diff = encode_region_map(*planner_->plan_next_map(nodes_, 0, 0), *base);
  EXPECT_LT(diff.size(), encode_region_map(*base).size() / 5);
  EXPECT_THROW(decode_region_map(diff), CorruptDataError);
  for (size_t size = 0; size < diff.size(); ++size) {
    EXPECT_THROW(decode_region_map(std::span(diff).first(size), *base), CorruptDataError);
  }
  for (size_t offset = 0; offset < sizeof(Box3) + sizeof(SplitRule); ++offset) {
    Bytes damaged = diff;
    damaged[offset] ^= 0x80;
    EXPECT_THROW(decode_region_map(damaged, *base), CorruptDataError) << "offset " << offset;
  }
}

TEST(Planner, SeparateIslandsAreNotPeers) {
  const auto domain = std::make_shared<BoxDomain>();
  for (const Box3& box : {make_square(0, 0, 60), make_square(70, 0, 55)}) {
    domain->walkable_boxes.push_back(box);
    domain->population.push_back({box, 5000});
  }
  const RegionMapPointer map = Planner(domain, {6000}).plan_initial_map(make_planner_nodes(2));
  ASSERT_EQ(map->get_regions().size(), 2);
  EXPECT_NE(map->get_regions()[0].owner, map->get_regions()[1].owner);
  EXPECT_TRUE(find_peers(*map, *map, {500}, {}, NodeId{0}).senders.empty());
}

TEST(Planner, IdleSpawnPointsSplitARegionOnlyInTensOfThousands) {
  const auto domain = std::make_shared<BoxDomain>();
  domain->walkable_boxes = {make_square(0, 0, 300)};
  const auto count_regions = [&](uint32_t spawn_point_count) {
    domain->population = {{make_square(0, 0, 300), spawn_point_count, true}};
    return Planner(domain, {1000}).plan_initial_map(make_planner_nodes(2))->get_regions().size();
  };
  EXPECT_EQ(count_regions(30'000), 1);
  EXPECT_GT(count_regions(100'000), 1);
  domain->population = {{make_square(0, 0, 300), 30'000, true}};
  EXPECT_GE(Planner(domain, {1000}).plan_initial_map(make_planner_nodes(1000))->get_regions().size(), 8);
  EXPECT_EQ(SplitRule{1000}.compute_weight(10'000, 30'000), 40'000);
}

TEST(LoadReport, ProposalSplitsUntilEveryCellIsUnderTheThreshold) {
  std::mt19937 random(2);
  std::vector<Point3> positions(5000);
  for (Point3& position : positions)
    position = {static_cast<int32_t>(random() % 50000), static_cast<int32_t>(random() % 30000), 0};
  const OctreeCell root = make_root_cell(kWorld);
  size_t total_count = 0;
  for (const auto& [key, count] : propose_split(root, {200}, positions)) {
    const Box3 box = root.get_descendant(key).box;
    EXPECT_EQ(std::ranges::count_if(positions, [&](const Point3& point) { return box.contains(point); }),
              count);
    EXPECT_LE(count, 200);
    total_count += count;
  }
  EXPECT_EQ(total_count, positions.size());
}

}  // namespace
}  // namespace throng
