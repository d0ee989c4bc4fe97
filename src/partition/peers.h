#pragma once

#include <algorithm>
#include <vector>

#include "model/model.h"
#include "partition/region_map.h"

namespace throng {

/// The other nodes in one node's exchange, ascending. A is among B's senders exactly if B is among A's
/// receivers.
struct Peers {
  std::vector<NodeId> receivers;
  std::vector<NodeId> senders;
};

/// How far an entity of a region moves in one step.
constexpr int32_t get_max_displacement(bool is_near_lanes, const Reach& reach) {
  return std::max(reach.max_displacement_mm, is_near_lanes ? reach.max_wide_displacement_mm : 0);
}

/// Entities that are read from equally far away.
enum class RangeClass : uint8_t { kNarrow, kWidePedestrian, kVehicle };
inline constexpr size_t kRangeClassCount = 3;

inline RangeClass get_range_class(const Entity& entity) {
  if (!entity.is_wide()) return RangeClass::kNarrow;
  return entity.get_kind() == EntityKind::kPedestrian ? RangeClass::kWidePedestrian : RangeClass::kVehicle;
}

/// How far away a region reads an entity. No class is read from further away than kVehicle.
constexpr int32_t get_read_range(RangeClass range_class, bool is_reader_near_lanes, const Reach& reach) {
  if (range_class == RangeClass::kNarrow || !is_reader_near_lanes) return kInteractionRangeMm;
  return std::max(kInteractionRangeMm,
                  range_class == RangeClass::kVehicle ? reach.wide_range_mm : reach.wide_pedestrian_range_mm);
}

/// Whether an entity that `source` owns at one tick can be owned or read by `target` at the next.
bool can_reach_region(const Region& source, const Region& target, const Reach& reach);

/// The ascending indices of the regions of `target_map` that `source` can reach.
std::vector<uint32_t> find_target_regions(const Region& source, const RegionMap& target_map,
                                          const Reach& reach);

/// The ascending indices of the regions of `source_map` that can reach `target`.
std::vector<uint32_t> find_source_regions(const RegionMap& source_map, const Region& target,
                                          const Reach& reach);

/// The peers of `node` in the exchange of a tick under `target_map` that follows a tick under `source_map`.
Peers find_peers(const RegionMap& source_map, const RegionMap& target_map, const Reach& reach, NodeId node);

}  // namespace throng
