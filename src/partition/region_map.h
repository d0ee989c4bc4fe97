#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "spatial/octree.h"

namespace throng {

/// What lanes and floors change about the entities that a region has and reads (partition/read_boxes.h).
struct RegionRanges {
  /// Contains its vehicles, and its wide pedestrians before and after a step.
  Box3 lane_bounds = kEmptyBox;
  /// Contains the traffic that it reads beyond kInteractionRangeMm at a decision.
  Box3 vehicle_read_box = kEmptyBox;
  /// Contains the pedestrians above or below its bounds that it reads within kInteractionRangeMm.
  Box3 vertical_read_box = kEverywhere;
  /// Contains the pedestrians that its vehicles read. It is tighter than Reach::wide_pedestrian_range_mm away
  /// from the world's fastest road and longest narrow section.
  Box3 pedestrian_read_box = kEverywhere;
  /// Contains the traffic that it needs beyond kInteractionRangeMm between decisions: what its pedestrians
  /// read, and what can read one of them at the next tick.
  Box3 claim_read_box = kEmptyBox;
  /// In the longest round, these contain the traffic that the pedestrians of its halo read, and the traffic
  /// and the pedestrians that the traffic of its halo reads at a decision.
  Box3 round_claim_read_box = kEmptyBox;
  Box3 round_vehicle_read_box = kEmptyBox;
  Box3 round_pedestrian_read_box = kEmptyBox;

  bool has_lanes() const { return !lane_bounds.is_empty(); }
  bool operator==(const RegionRanges&) const = default;
};

/// A leaf of the octree: the unit of work, placement and storage.
struct Region {
  CellKey key = kRootKey;
  /// The part of the cell in which entities can be. The region owns the entities whose position it contains.
  Box3 bounds;
  RegionRanges ranges;
  NodeId owner{};
  /// Stores the second copy of the region's records; on another host than `owner`.
  NodeId replica{};

  bool operator==(const Region&) const = default;
};

/// When the owner of a region proposes to split it.
struct SplitRule {
  /// Regions with a greater weight split.
  uint32_t threshold = 0;
  /// No split produces a narrower cell.
  int32_t min_side_mm = 2048;

  /// A region's agents, plus its spawn points: in full where many agents are born, but so lightly in an empty
  /// region that only tens of thousands of them split it.
  uint32_t compute_weight(uint64_t agent_count, uint64_t spawn_point_count) const;

  bool can_split(const OctreeCell& cell) const {
    return cell.get_side_mm() / 2 >= min_side_mm && get_key_depth(cell.key) < kMaxCellDepth;
  }
  bool should_split(const OctreeCell& cell, uint64_t weight) const {
    return weight > threshold && can_split(cell);
  }
  bool operator==(const SplitRule&) const = default;
};

/// The lengths of a round. Each divides the interval of the traffic's decisions, so every decision follows an
/// exchange.
inline constexpr std::array<Tick, 4> kRoundTickCounts = {1, 2, 5, 10};
inline constexpr Tick kMaxRoundTicks = kRoundTickCounts.back();
inline constexpr Tick kMinReportIntervalTicks = 5;

/// When the nodes communicate under a map.
struct MapIntervals {
  /// They exchange entities at the multiples of this tick count, and at the map's first tick.
  Tick round_ticks = 1;
  /// They report their load at the multiples of this one.
  Tick report_ticks = kMinReportIntervalTicks;

  bool operator==(const MapIntervals&) const = default;
};

/// An immutable partition of the world. Cells in which no entity can be are omitted. The epoch and the first
/// tick of a map are its user's concern.
class RegionMap {
 public:
  /// A map without regions: the base against which a whole map is encoded.
  RegionMap() = default;
  /// `regions` are sorted by key and disjoint; `world_bounds` defines the root cell.
  RegionMap(const Box3& world_bounds, SplitRule split_rule, std::vector<Region> regions,
            MapIntervals intervals = {});

  const Box3& get_world_bounds() const { return world_bounds_; }
  const SplitRule& get_split_rule() const { return split_rule_; }
  const MapIntervals& get_intervals() const { return intervals_; }
  const std::vector<Region>& get_regions() const { return regions_; }

  /// The region with `key`, or null.
  const Region* find_region(CellKey key) const;

  /// Appends the ascending indices of the regions whose bounds intersect `box`.
  void find_intersecting_regions(const Box3& box, std::vector<uint32_t>& indices) const;

  bool operator==(const RegionMap& other) const {
    return world_bounds_ == other.world_bounds_ && split_rule_ == other.split_rule_ &&
           intervals_ == other.intervals_ && regions_ == other.regions_;
  }

 private:
  Box3 world_bounds_;
  SplitRule split_rule_;
  MapIntervals intervals_;
  std::vector<Region> regions_;
  /// The nodes of a BoxTree over the footprints of the regions.
  std::vector<Box2> tree_nodes_;
};

using RegionMapPointer = std::shared_ptr<const RegionMap>;

/// Encodes `map` as its difference from `base`.
Bytes encode_region_map(const RegionMap& map, const RegionMap& base = {});

/// `base` is the one given to the encoder. Throws CorruptDataError, also for another base.
RegionMapPointer decode_region_map(ByteSpan bytes, const RegionMap& base = {});

struct RegionMapChanges {
  /// Cells that were divided, or undivided; a split by several levels counts each cell on the way.
  uint64_t split_count = 0;
  uint64_t merge_count = 0;
};

RegionMapChanges count_map_changes(const RegionMap& before, const RegionMap& after);

}  // namespace throng
