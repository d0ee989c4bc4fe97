#include "partition/peers.h"

#include <algorithm>
#include <set>
#include <unordered_map>

namespace throng {
namespace {

/// Intersects the bounds of every region that `source` reaches.
Box3 bound_targets(const Region& source, const Reach& reach, const ReadScope& scope) {
  const SourceBoxes boxes = get_source_boxes(source, reach);
  Box3 bounds = kEmptyBox;
  for (const RangeClass range_class : kRangeClasses) {
    if (const Box3& box = boxes[static_cast<size_t>(range_class)]; !box.is_empty())
      bounds = bounds.get_union(box.get_grown(get_max_read_distance(range_class, reach, scope)));
  }
  return bounds;
}

/// Intersects the bounds of every region that reaches `target`.
Box3 bound_sources(const TargetBoxes& target, const Reach& reach) {
  return target.bounds.get_grown(reach.max_displacement_mm + reach.max_wide_displacement_mm);
}

/// The ascending indices of the regions of `map` in `search_box` that satisfy `is_linked`.
template <typename Predicate>
std::vector<uint32_t> find_linked_regions(const RegionMap& map, const Box3& search_box, Predicate is_linked) {
  std::vector<uint32_t> indices;
  if (!search_box.is_empty()) map.find_intersecting_regions(search_box, indices);
  std::erase_if(indices, [&](uint32_t index) { return !is_linked(map.get_regions()[index]); });
  return indices;
}

/// The other owners in `other_map` of a region in `bound_others(own)` for which `is_linked(own, other)` holds
/// with a region of `node` in `own_map`. It tests no further region of a known peer, because a node's event
/// loop calls it and long vehicle ranges link all pairs of small regions (journal/independent-check.md).
template <typename BoundFunction, typename Predicate>
std::vector<NodeId> find_linked_owners(const RegionMap& own_map, const RegionMap& other_map, NodeId node,
                                       BoundFunction bound_others, Predicate is_linked) {
  std::set<NodeId> unlinked_owners;
  for (const Region& other : other_map.get_regions()) unlinked_owners.insert(other.owner);
  unlinked_owners.erase(node);
  std::vector<NodeId> peers;
  for (const Region& own : own_map.get_regions()) {
    if (own.owner != node || unlinked_owners.empty()) continue;
    const auto is_new_link = [&](const Region& other) {
      return unlinked_owners.contains(other.owner) && is_linked(own, other);
    };
    for (const uint32_t index : find_linked_regions(other_map, bound_others(own), is_new_link)) {
      const NodeId peer = other_map.get_regions()[index].owner;
      if (unlinked_owners.erase(peer) != 0) peers.push_back(peer);
    }
  }
  std::ranges::sort(peers);
  return peers;
}

}  // namespace

ReachTest make_reach_test() {
  return [target_boxes = std::unordered_map<const Region*, TargetBoxes>()](
             const Region& source, const Region& target, const Reach& reach, const ReadScope& scope) mutable {
    auto entry = target_boxes.find(&target);
    if (entry == target_boxes.end())
      entry = target_boxes.emplace(&target, get_target_boxes(target, reach, scope)).first;
    return entry->second.intersects(get_source_boxes(source, reach));
  };
}

std::vector<uint32_t> find_target_regions(const Region& source, const RegionMap& target_map,
                                          const Reach& reach, const ReadScope& scope,
                                          const ReachTest& can_reach) {
  return find_linked_regions(target_map, bound_targets(source, reach, scope),
                             [&](const Region& target) { return can_reach(source, target, reach, scope); });
}

std::vector<uint32_t> find_source_regions(const RegionMap& source_map, const TargetBoxes& target,
                                          const Reach& reach) {
  return find_linked_regions(source_map, bound_sources(target, reach), [&](const Region& source) {
    return target.intersects(get_source_boxes(source, reach));
  });
}

Peers find_peers(const RegionMap& source_map, const RegionMap& target_map, const Reach& reach,
                 const ReadScope& scope, NodeId node, const ReachTest& can_reach) {
  return {
      find_linked_owners(
          source_map, target_map, node, [&](const Region& own) { return bound_targets(own, reach, scope); },
          [&](const Region& own, const Region& other) { return can_reach(own, other, reach, scope); }),
      find_linked_owners(
          target_map, source_map, node,
          [&](const Region& own) { return bound_sources(get_target_boxes(own, reach, scope), reach); },
          [&](const Region& own, const Region& other) { return can_reach(other, own, reach, scope); })};
}

}  // namespace throng
