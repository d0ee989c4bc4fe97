#include "shard/entity_exchange.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "entity/simd_target.h"
#include "storage/entity_codec.h"
#include "support/entity_order.h"

namespace throng {
namespace {

constexpr Reach kReach = {.max_displacement_mm = 500,
                          .max_wide_displacement_mm = 4500,
                          .wide_range_mm = 70000,
                          .wide_pedestrian_range_mm = 30000};
constexpr int32_t kSideMm = 1 << 20;
constexpr Point3 kCenter = {kSideMm / 2, kSideMm / 2, 4096};
constexpr uint32_t kNodeCount = 7;

using Random = std::mt19937;

int32_t draw_offset(Random& random, int32_t limit) {
  return static_cast<int32_t>(random() % (2 * limit + 1)) - limit;
}

constexpr Box3 kWorld = {{0, 0, 0}, {kSideMm, kSideMm, 8192}};
constexpr Box3 kLane = {{0, kCenter.y + 6000, 0}, {kSideMm, kCenter.y + 12000, 2000}};
constexpr Box3 kConnector = make_point_box(kCenter).get_grown(3500);

RegionRanges compute_ranges(const Box3& bounds) {
  RegionRanges ranges = {.vertical_read_box = kConnector};
  if (const Box3 stepped_box = bounds.get_grown(kReach.max_displacement_mm); stepped_box.intersects(kLane)) {
    ranges.lane_bounds = stepped_box.get_intersection(kLane);
    ranges.vehicle_read_box = ranges.lane_bounds.get_grown(kReach.wide_range_mm);
  }
  return ranges;
}

bool is_vehicle(const Entity& entity) {
  return get_range_class(entity) == RangeClass::kVehicle;
}

/// Refines the cells that intersect `focus` down to 2 m.
void append_regions(const OctreeCell& cell, const Box3& focus, Random& random, std::vector<Region>& regions) {
  if (cell.get_side_mm() > 2048 && cell.box.intersects(focus)) {
    for (uint32_t rank = 0; rank < cell.get_child_count(); ++rank) {
      append_regions(cell.get_child(rank), focus, random, regions);
    }
  } else {
    regions.push_back(
        {cell.key, cell.box, compute_ranges(cell.box), static_cast<NodeId>(random() % kNodeCount)});
  }
}

/// A map whose finest cells touch the centre from one quadrant, so that leaves eight levels apart share a
/// corner.
RegionMapPointer make_corner_map(Random& random) {
  const Point3 corner = {kCenter.x - static_cast<int32_t>(random() % 2) * 8192,
                         kCenter.y - static_cast<int32_t>(random() % 2) * 8192, 0};
  std::vector<Region> regions;
  append_regions(make_root_cell(kWorld), {corner, {corner.x + 8192, corner.y + 8192, 8192}}, random, regions);
  return std::make_shared<const RegionMap>(kWorld, SplitRule{}, std::move(regions));
}

/// Vehicles stay on the lane.
void move_entity(Entity& entity, Random& random) {
  const Point3 from = entity.position;
  const int32_t limit = is_vehicle(entity) ? kReach.max_wide_displacement_mm : kReach.max_displacement_mm;
  entity.position = {from.x + draw_offset(random, limit), from.y + draw_offset(random, limit),
                     std::clamp(from.z + draw_offset(random, 500), 0, 8191)};
  if (!is_vehicle(entity)) {
    entity.flags = kLane.contains(entity.position) ? Entity::kWideFlag : 0;
  } else if (!kLane.contains(entity.position)) {
    entity.position = from;
  }
  entity.timer = random();
}

/// Batches have from one to `max_batch_size` regions.
RegionSet make_region_set(const RegionMapPointer& map, NodeId node, uint32_t max_batch_size, Random& random) {
  RegionSet set(map, node);
  for (uint32_t begin = 0; begin < set.regions.size(); begin = set.batches.back().end) {
    const size_t end = std::min<size_t>(begin + 1 + random() % max_batch_size, set.regions.size());
    set.batches.push_back({begin, static_cast<uint32_t>(end)});
  }
  return set;
}

struct JoinedEntityTransfers {
  std::vector<Entity> arrivals;
  std::vector<Entity> ghosts;
};

/// One node's data in one tick.
struct NodeExchange {
  NodeExchange(NodeId node, RegionSet source_set, RegionSet target_set)
      : sources(std::move(source_set)),
        targets(std::move(target_set)),
        exchange(node, kReach, sources, targets) {}

  void fill_transfers(size_t producer, EntityTransferBuilder& builder) {
    transfers[producer] = builder.take_transfers(exchange.get_producer(producer).link_count);
  }

  JoinedEntityTransfers join_transfers(std::span<const EntityExchange::Input> inputs) const {
    JoinedEntityTransfers joined;
    for (const EntityExchange::Input& input : inputs) {
      std::ranges::copy(transfers.at(input.producer)[input.link].arrivals.entities,
                        std::back_inserter(joined.arrivals));
      std::ranges::copy(transfers.at(input.producer)[input.link].ghosts.entities,
                        std::back_inserter(joined.ghosts));
    }
    return joined;
  }

  RegionSet sources;
  RegionSet targets;
  EntityExchange exchange;
  /// By producer.
  std::map<size_t, std::vector<EntityTransfer>> transfers;
};

/// Runs the exchanges of all nodes on entities that walk at random, appear and disappear.
class EntityExchangeTest : public testing::Test {
 protected:
  EntityExchangeTest() {
    for (; next_id_ < 3000; ++next_id_) {
      const int32_t spread = next_id_ % 3 == 0 ? 90000 : 12000;
      entities_.push_back(
          {next_id_,
           {kCenter.x + draw_offset(random_, spread), kCenter.y + draw_offset(random_, spread),
            kCenter.z + draw_offset(random_, 4000)}});
    }
    for (const int32_t offset_mm : {-80000, -45000, 2000, 60000}) {
      entities_.push_back({.id = next_id_++,
                           .position = {kCenter.x + offset_mm, kLane.min.y, 0},
                           .flags = static_cast<uint8_t>(EntityKind::kVehicle) | Entity::kWideFlag});
    }
  }

  /// Steps the entities of `region`, and returns those that stay in its successor.
  std::vector<Entity> route_region(const Region& region, size_t source, std::vector<Entity>& next_entities) {
    std::vector<Entity> entities;
    std::ranges::copy_if(entities_, std::back_inserter(entities),
                         [&](const Entity& entity) { return region.bounds.contains(entity.position); });
    std::vector<Point3> vehicles;
    for (const Entity& entity : entities_) {
      if (is_vehicle(entity) && region.ranges.vehicle_read_box.contains(entity.position))
        vehicles.push_back(entity.position);
    }
    std::vector<uint32_t> removed_indices;
    std::vector<Entity> births;
    for (uint32_t index = 0; index < entities.size(); ++index) {
      move_entity(entities[index], random_);
      if (random_() % 50 == 0) {
        removed_indices.push_back(index);
        births.push_back(entities[index]);
        births.back().id = next_id_++;
      }
      next_entities.push_back(!removed_indices.empty() && removed_indices.back() == index ? births.back()
                                                                                          : entities[index]);
    }
    std::vector<uint32_t> departed_indices;
    nodes_[region.owner].exchange.route_source(
        source, {builder_.retain_entities(entities), removed_indices, births, vehicles}, builder_,
        departed_indices);
    remove_entities(entities, departed_indices);
    return entities;
  }

  void deliver_messages(const RegionMap& source_map, const RegionMap& target_map) {
    for (NodeId node{}; node < kNodeCount; ++node) {
      const Peers& peers = nodes_[node].exchange.get_peers();
      const Peers expected_peers = find_peers(source_map, target_map, kReach, {}, node);
      ASSERT_EQ(peers.receivers, expected_peers.receivers);
      ASSERT_EQ(peers.senders, expected_peers.senders);
      for (size_t index = 0; index < peers.receivers.size(); ++index) {
        JoinedEntityTransfers message =
            nodes_[node].join_transfers(nodes_[node].exchange.get_receiver_inputs(index));
        std::ranges::copy(message.arrivals, std::back_inserter(message.ghosts));
        NodeExchange& receiver = nodes_[peers.receivers[index]];
        const std::vector<NodeId>& senders = receiver.exchange.get_peers().senders;
        const size_t sender = std::ranges::find(senders, node) - senders.begin();
        ASSERT_LT(sender, senders.size());
        receiver.exchange.route_foreign_entities(sender, message.ghosts, builder_);
        receiver.fill_transfers(receiver.sources.batches.size() + sender, builder_);
      }
    }
  }

  /// `owned` has the entities that stayed in `regions`.
  void check_batch(std::span<const Region> regions, size_t batch, std::vector<Entity> owned) {
    const NodeExchange& node = nodes_[regions.front().owner];
    const auto [arrivals, ghosts] = node.join_transfers(node.exchange.get_batch_inputs(batch));
    owned.insert(owned.end(), arrivals.begin(), arrivals.end());
    const auto is_owned = [&](const Entity& entity) {
      return std::ranges::any_of(
          regions, [&](const Region& region) { return region.bounds.contains(entity.position); });
    };
    const auto has_vehicle_within = [&](int32_t range_mm, const Entity& entity, const auto& is_included) {
      const Box3 box = make_point_box(entity.position).get_grown(range_mm);
      return entity.is_wide() && std::ranges::any_of(entities_, [&](const Entity& other) {
               return is_vehicle(other) && box.contains(other.position) && is_included(other);
             });
    };
    std::vector<Entity> expected_owned;
    std::vector<Entity> unmatched_ghosts = sort_by_id(ghosts);
    for (const Entity& entity : entities_) {
      const auto is_near = [&](const Region& region) {
        const bool reads_vertically = is_vehicle(entity) || kConnector.contains(entity.position);
        return (reads_vertically ? region.bounds.get_grown(kInteractionRangeMm)
                                 : region.bounds.get_widened(kInteractionRangeMm))
            .contains(entity.position);
      };
      const int32_t range_mm = is_vehicle(entity) ? kReach.wide_range_mm : kReach.wide_pedestrian_range_mm;
      if (is_owned(entity)) {
        expected_owned.push_back(entity);
      } else if (std::ranges::any_of(regions, is_near) || has_vehicle_within(range_mm, entity, is_owned)) {
        ASSERT_EQ(std::erase(unmatched_ghosts, entity), 1) << "entity " << entity.id;
      }
    }
    EXPECT_TRUE(sort_by_id(owned) == expected_owned) << "region " << regions.front().key;
    // A surplus ghost is wide, and a pedestrian only if a vehicle of any batch is almost in range.
    for (const Entity& ghost : unmatched_ghosts) {
      EXPECT_FALSE(is_owned(ghost));
      EXPECT_TRUE(has_vehicle_within(get_approach_range(kReach) + kReach.max_wide_displacement_mm, ghost,
                                     [](const Entity&) { return true; }))
          << "entity " << ghost.id;
    }
  }

  void check_tick(const RegionMapPointer& source_map, const RegionMapPointer& target_map,
                  uint32_t max_batch_size) {
    nodes_.clear();
    std::vector<Entity> next_entities;
    std::map<CellKey, std::vector<Entity>> retained;
    for (NodeId id{}; id < kNodeCount; ++id) {
      RegionSet sources = make_region_set(source_map, id, max_batch_size, random_);
      NodeExchange& node = nodes_.emplace_back(id, std::move(sources),
                                               make_region_set(target_map, id, max_batch_size, random_));
      for (size_t producer = 0; const RegionBatch& batch : node.sources.batches) {
        for (uint32_t source = batch.begin; source < batch.end; ++source) {
          const Region& region = node.sources.regions[source];
          retained[region.key] = route_region(region, source, next_entities);
        }
        node.fill_transfers(producer++, builder_);
      }
    }
    entities_ = sort_by_id(next_entities);
    deliver_messages(*source_map, *target_map);
    for (const NodeExchange& node : nodes_) {
      for (size_t batch = 0; const auto [begin, end, entity_count] : node.targets.batches) {
        const auto regions = std::span(node.targets.regions).subspan(begin, end - begin);
        std::vector<Entity> owned;
        for (const Region& region : regions)
          std::ranges::copy(retained[region.key], std::back_inserter(owned));
        check_batch(regions, batch++, owned);
      }
    }
  }

  Random random_{1};
  std::deque<NodeExchange> nodes_;
  EntityTransferBuilder builder_;
  EntityId next_id_ = 0;
  std::vector<Entity> entities_;
};

TEST_F(EntityExchangeTest, EqualsBruteForceAtCornersEightLevelsApart) {
  const RegionMapPointer map = make_corner_map(random_);
  std::vector<uint32_t> indices;
  map->find_intersecting_regions(make_point_box(kCenter).get_grown(1), indices);
  const auto get_depth = [&](uint32_t index) { return get_key_depth(map->get_regions()[index].key); };
  const auto [shallowest, deepest] = std::ranges::minmax(indices, {}, get_depth);
  ASSERT_EQ(get_depth(deepest) - get_depth(shallowest), 8);
  for (int tick = 0; tick < 20; ++tick) check_tick(map, map, tick < 10 ? 1 : 6);
}

TEST_F(EntityExchangeTest, EqualsBruteForceWhileTheMapChanges) {
  RegionMapPointer map = make_corner_map(random_);
  const std::vector<std::string> simd_targets = list_simd_targets();
  for (int tick = 0; tick < 40; ++tick) {
    select_simd_target(simd_targets[tick % simd_targets.size()]);
    const RegionMapPointer next_map = tick % 4 == 3 ? map : make_corner_map(random_);
    check_tick(map, next_map, 1 + tick % 7);
    map = next_map;
  }
  select_simd_target("");
}

TEST(EntityExchange, RejectsEntitiesThatBreakTheReach) {
  const Box3 bounds = {{0, 0, 0}, {10000, 10000, 1}};
  RegionSet set(
      std::make_shared<const RegionMap>(bounds, SplitRule{}, std::vector<Region>{{kRootKey, bounds}}),
      NodeId{0});
  set.divide_into_batches({}, 1);
  const EntityExchange exchange(NodeId{0}, kReach, set, set);
  EntityTransferBuilder transfers;
  const auto expect_error = [&](const Entity& entity, const char* text) {
    std::vector<uint32_t> departed_indices;
    EXPECT_THAT([&] { exchange.route_source(0, {std::span(&entity, 1)}, transfers, departed_indices); },
                testing::ThrowsMessage<Error>(testing::HasSubstr(text)));
  };
  expect_error({.position = {10500, 0, 0}}, "maximum displacement");
  expect_error({.position = {10499, 0, 0}}, "outside the walkable space");
  expect_error({.position = {5000, 5000, 0}, .flags = Entity::kWideFlag}, "not near lanes");
}

}  // namespace
}  // namespace throng
