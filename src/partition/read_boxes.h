#pragma once

#include <array>

#include "model/core/reach.h"
#include "partition/region_map.h"
#include "world/entity.h"

// The boxes in which a region has, steps and reads entities (docs/partitioning.md#the-exchange).

namespace throng {

/// Entities that are read from equally far away. kVehicle is all traffic: also spawn points and signals.
enum class RangeClass : uint8_t { kNarrow, kWidePedestrian, kVehicle };
inline constexpr std::array kRangeClasses = {RangeClass::kNarrow, RangeClass::kWidePedestrian,
                                             RangeClass::kVehicle};
inline constexpr size_t kRangeClassCount = kRangeClasses.size();

inline RangeClass get_range_class(const Entity& entity) {
  if (!entity.is_wide()) return RangeClass::kNarrow;
  return entity.get_kind() == EntityKind::kPedestrian ? RangeClass::kWidePedestrian : RangeClass::kVehicle;
}

/// Bounds the distance between a wide pedestrian and the position, one tick earlier, of a vehicle that reads
/// it, or of that vehicle's spawn point.
constexpr int32_t get_approach_range(const Reach& reach) {
  return reach.wide_pedestrian_range_mm + reach.max_wide_displacement_mm;
}

/// The steps for which the entities of a tick must suffice.
struct ReadScope {
  /// The steps that include the halo. One more follows them, of the region alone.
  Tick halo_step_count = 0;
  /// Whether traffic decides in the first step; it never does in a later one.
  bool has_decision = true;
};

/// What an exchange under `map` delivers at most.
inline ReadScope get_exchange_scope(const RegionMap& map, bool has_decision = true) {
  return {map.get_intervals().round_ticks - 1, has_decision};
}

/// Contain the entities that one step includes. Either may be kEmptyBox.
struct SteppedBoxes {
  /// For kNarrow and kWidePedestrian.
  Box3 pedestrian_box = kEmptyBox;
  Box3 traffic_box = kEmptyBox;

  bool is_empty() const { return pedestrian_box.is_empty() && traffic_box.is_empty(); }
  /// The parts in which `region` can have such entities.
  SteppedBoxes clip_to_region(const Region& region) const;
  SteppedBoxes get_union(const SteppedBoxes& other) const {
    return {pedestrian_box.get_union(other.pedestrian_box), traffic_box.get_union(other.traffic_box)};
  }
};

/// What the owner of `region` must step while `halo_step_count` halo steps remain, this one included.
SteppedBoxes get_stepped_boxes(const Region& region, const Reach& reach, Tick halo_step_count);

/// By RangeClass: contains the entities that come out of a step. Each may be empty.
using SourceBoxes = std::array<Box3, kRangeClassCount>;
inline constexpr SourceBoxes kAnySource = {kEverywhere, kEverywhere, kEverywhere};

SourceBoxes get_source_boxes(const Region& region, const Reach& reach);
SourceBoxes get_source_boxes(const SteppedBoxes& stepped, const Reach& reach);

/// What a target steps and reads of one RangeClass. Each box may be empty.
struct ReadBoxes {
  /// Within `near_box`.
  Box3 owned_box;
  Box3 near_box;
  /// Around the connectors to other floors.
  Box3 vertical_box = kEmptyBox;
  /// The pedestrians that only its traffic reads.
  Box3 lane_box = kEmptyBox;

  std::array<Box3, 3> list_boxes() const { return {near_box, vertical_box, lane_box}; }
};

struct TargetBoxes {
  std::array<ReadBoxes, kRangeClassCount> classes;
  /// Contains, one tick earlier, the traffic that reads the lane box.
  Box3 lane_reader_box = kEmptyBox;
  /// Contains all read boxes.
  Box3 bounds = kEmptyBox;

  const ReadBoxes& get_boxes(RangeClass range_class) const {
    return classes[static_cast<size_t>(range_class)];
  }
  /// Whether it can own or read an entity of `source`.
  bool intersects(const SourceBoxes& source) const;
};

TargetBoxes get_target_boxes(const Region& region, const Reach& reach, const ReadScope& scope);

/// For one step of only the `stepped` part of `region`.
TargetBoxes get_halo_target_boxes(const Region& region, const SteppedBoxes& stepped, const Reach& reach,
                                  bool has_decision);

/// No region reads an entity of `range_class` from further away than this.
int32_t get_max_read_distance(RangeClass range_class, const Reach& reach, const ReadScope& scope);

}  // namespace throng
