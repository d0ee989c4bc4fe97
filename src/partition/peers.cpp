#include "partition/peers.h"

#include <algorithm>
#include <set>

namespace throng {
namespace {

/// No source reaches `region`, and it reaches no target, from further away.
int32_t get_search_distance(const Region& region, const Reach& reach) {
  if (region.ranges.vehicle_read_box.is_empty()) {
    return kInteractionRangeMm + reach.max_displacement_mm + reach.max_wide_displacement_mm;
  }
  return std::max({kInteractionRangeMm, reach.wide_range_mm, get_approach_range(reach)}) +
         2 * reach.max_displacement_mm + reach.max_wide_displacement_mm;
}

/// The ascending indices of the regions of `map` near `region` that satisfy `is_linked`.
template <typename Predicate>
std::vector<uint32_t> find_linked_regions(const Region& region, const RegionMap& map, const Reach& reach,
                                          Predicate is_linked) {
  std::vector<uint32_t> indices;
  map.find_intersecting_regions(region.bounds.get_grown(get_search_distance(region, reach)), indices);
  std::erase_if(indices, [&](uint32_t index) { return !is_linked(map.get_regions()[index]); });
  return indices;
}

/// The other owners in `other_map` of a region for which `is_linked(own, other)` holds with a region of
/// `node` in `own_map`. It tests no further region of a known peer, because a node's event loop calls it and
/// long vehicle ranges link all pairs of small regions (journal/independent-check.md).
template <typename Predicate>
std::vector<NodeId> find_linked_owners(const RegionMap& own_map, const RegionMap& other_map,
                                       const Reach& reach, NodeId node, Predicate is_linked) {
  std::set<NodeId> unlinked_owners;
  for (const Region& other : other_map.get_regions()) unlinked_owners.insert(other.owner);
  unlinked_owners.erase(node);
  std::vector<NodeId> peers;
  for (const Region& own : own_map.get_regions()) {
    if (own.owner != node || unlinked_owners.empty()) continue;
    const auto is_new_link = [&](const Region& other) {
      return unlinked_owners.contains(other.owner) && is_linked(own, other);
    };
    for (const uint32_t index : find_linked_regions(own, other_map, reach, is_new_link)) {
      const NodeId peer = other_map.get_regions()[index].owner;
      if (unlinked_owners.erase(peer) != 0) peers.push_back(peer);
    }
  }
  std::ranges::sort(peers);
  return peers;
}

}  // namespace

Box3 get_reachable_box(const Region& region, RangeClass range_class, const Reach& reach) {
  if (range_class == RangeClass::kNarrow) return region.bounds.get_grown(reach.max_displacement_mm);
  const bool moves_far = range_class == RangeClass::kVehicle && region.ranges.has_lanes();
  return region.ranges.lane_bounds.get_grown(moves_far ? reach.max_wide_displacement_mm : 0);
}

ReadBoxes get_read_boxes(const Region& region, RangeClass range_class, const Reach& reach) {
  const RegionRanges& ranges = region.ranges;
  ReadBoxes boxes = {region.bounds.get_grown(kInteractionRangeMm)};
  if (range_class == RangeClass::kVehicle) return {boxes.near_box.get_union(ranges.vehicle_read_box)};
  if (ranges.vertical_read_box != kEverywhere) {
    boxes.vertical_box = boxes.near_box.get_intersection(ranges.vertical_read_box);
    boxes.near_box = region.bounds.get_widened(kInteractionRangeMm);
  }
  if (range_class == RangeClass::kWidePedestrian && ranges.has_lanes()) {
    boxes.lane_box = ranges.lane_bounds.get_grown(reach.wide_pedestrian_range_mm)
                         .get_intersection(ranges.pedestrian_read_box);
  }
  return boxes;
}

bool can_reach_region(const Region& source, const Region& target, const Reach& reach) {
  return std::ranges::any_of(kRangeClasses, [&](RangeClass range_class) {
    const Box3 origin = get_reachable_box(source, range_class, reach);
    return !origin.is_empty() && std::ranges::any_of(get_read_boxes(target, range_class, reach).list_boxes(),
                                                     [&](const Box3& box) { return box.intersects(origin); });
  });
}

std::vector<uint32_t> find_target_regions(const Region& source, const RegionMap& target_map,
                                          const Reach& reach) {
  return find_linked_regions(source, target_map, reach,
                             [&](const Region& target) { return can_reach_region(source, target, reach); });
}

std::vector<uint32_t> find_source_regions(const RegionMap& source_map, const Region& target,
                                          const Reach& reach) {
  return find_linked_regions(target, source_map, reach,
                             [&](const Region& source) { return can_reach_region(source, target, reach); });
}

Peers find_peers(const RegionMap& source_map, const RegionMap& target_map, const Reach& reach, NodeId node,
                 const std::function<decltype(can_reach_region)>& can_reach) {
  const auto can_send = [&](const Region& own, const Region& other) { return can_reach(own, other, reach); };
  const auto can_receive = [&](const Region& own, const Region& other) { return can_send(other, own); };
  return {find_linked_owners(source_map, target_map, reach, node, can_send),
          find_linked_owners(target_map, source_map, reach, node, can_receive)};
}

}  // namespace throng
