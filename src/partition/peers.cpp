#include "partition/peers.h"

#include <algorithm>

namespace throng {
namespace {

/// No source reaches a target from further away; `is_near_lanes` describes either of them.
int32_t get_search_distance(bool is_near_lanes, const Reach& reach) {
  return get_read_range(RangeClass::kVehicle, is_near_lanes, reach) + get_max_displacement(true, reach);
}

void sort_distinct_peers(std::vector<NodeId>& nodes, NodeId own_node) {
  std::erase(nodes, own_node);
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
}

/// The ascending indices of the regions of `map` near `region` that satisfy `is_linked`.
template <typename Predicate>
std::vector<uint32_t> find_linked_regions(const Region& region, const RegionMap& map, const Reach& reach,
                                          Predicate is_linked) {
  std::vector<uint32_t> indices;
  map.find_intersecting_regions(region.bounds.get_grown(get_search_distance(region.is_near_lanes, reach)),
                                indices);
  std::erase_if(indices, [&](uint32_t index) { return !is_linked(map.get_regions()[index]); });
  return indices;
}

}  // namespace

bool can_reach_region(const Region& source, const Region& target, const Reach& reach) {
  const int32_t distance =
      get_max_displacement(source.is_near_lanes, reach) +
      get_read_range(RangeClass::kVehicle, source.is_near_lanes && target.is_near_lanes, reach);
  return source.bounds.get_grown(distance).intersects(target.bounds);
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

Peers find_peers(const RegionMap& source_map, const RegionMap& target_map, const Reach& reach, NodeId node) {
  Peers peers;
  for (const Region& source : source_map.get_regions()) {
    if (source.owner != node) continue;
    for (const uint32_t index : find_target_regions(source, target_map, reach)) {
      peers.receivers.push_back(target_map.get_regions()[index].owner);
    }
  }
  for (const Region& target : target_map.get_regions()) {
    if (target.owner != node) continue;
    for (const uint32_t index : find_source_regions(source_map, target, reach)) {
      peers.senders.push_back(source_map.get_regions()[index].owner);
    }
  }
  sort_distinct_peers(peers.receivers, node);
  sort_distinct_peers(peers.senders, node);
  return peers;
}

}  // namespace throng
