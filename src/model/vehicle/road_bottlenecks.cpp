#include "model/vehicle/road_bottlenecks.h"

#include <algorithm>
#include <map>
#include <set>

#include "model/vehicle/vehicle.h"

namespace throng {
namespace {

/// The capacity after a bottleneck is below this share of that before it.
constexpr uint64_t kMaxCapacityPercent = 80;
/// A shorter approach adds less lag than the age of the congestion table.
constexpr uint64_t kMinTravelMs = 15'000;

/// The parallel links of one carriageway between two junctions.
struct LinkGroup {
  std::vector<uint32_t> links;
  uint64_t capacity_per_hour = 0;
  /// Over the fastest turn into it, to its end.
  uint32_t travel_ms = UINT32_MAX;
  bool has_arrival = false;
  bool has_origin = false;
  /// Without U-turns and origins.
  std::set<const LinkGroup*> predecessors;
  std::set<const LinkGroup*> successors;
};

/// By carriageway and end junction.
using LinkGroups = std::map<std::pair<uint32_t, uint32_t>, LinkGroup>;

uint64_t compute_capacity_per_hour(const Lane& lane) {
  const int32_t headway_mm =
      std::max(kVehicleSpacingMm + lane.max_step_mm * kReactionTicks, lane.max_step_mm * kMinHeadwayTicks);
  return uint64_t{3600} * kTicksPerSecond * lane.max_step_mm / headway_mm;
}

void fill_link_groups(const RoadNetwork& network, LinkGroups& groups) {
  const auto get_group = [&](uint32_t link) -> LinkGroup& {
    return groups[{network.links[link].carriageway, network.links[link].end_junction}];
  };
  for (uint32_t index = 0; index < network.links.size(); ++index) {
    if (network.links[index].is_origin()) continue;
    get_group(index).links.push_back(index);
    get_group(index).capacity_per_hour += compute_capacity_per_hour(network.links[index].lane);
  }
  for (const Arrival& arrival : network.arrivals) get_group(arrival.link).has_arrival = true;
  for (const Turn& turn : network.turns) {
    if (turn.to_link == kNoIndex) continue;
    LinkGroup& group = get_group(turn.to_link);
    group.travel_ms = std::min(group.travel_ms, turn.cost_ms);
    const Link& from_link = network.links[turn.from_link];
    group.has_origin |= from_link.is_origin();
    if (from_link.is_origin() || (turn.carriageway ^ from_link.carriageway) == 1) continue;
    group.predecessors.insert(&get_group(turn.from_link));
    get_group(turn.from_link).successors.insert(&group);
  }
}

bool ends_at_bottleneck(const LinkGroup& group) {
  return !group.has_arrival && group.successors.size() == 1 &&
         (*group.successors.begin())->capacity_per_hour * 100 < group.capacity_per_hour * kMaxCapacityPercent;
}

/// The group whose vehicles are all, and the only ones, that drive into `group`; or null.
const LinkGroup* find_only_predecessor(const LinkGroup& group) {
  if (group.predecessors.size() != 1) return nullptr;
  const LinkGroup* predecessor = *group.predecessors.begin();
  return predecessor->successors.size() == 1 && !predecessor->has_arrival ? predecessor : nullptr;
}

}  // namespace

RoadBottlenecks::RoadBottlenecks(const RoadNetwork& network) : link_items(network.links.size(), kNoIndex) {
  LinkGroups groups;
  fill_link_groups(network, groups);
  for (const auto& [key, last_group] : groups) {
    if (!ends_at_bottleneck(last_group)) continue;
    RoadBottleneck item;
    bool has_origin = false;
    item.lane_count = last_group.links.size();
    item.capacity_per_hour = (*last_group.successors.begin())->capacity_per_hour;
    const LinkGroup* group = &last_group;
    do {
      item.links.insert(item.links.end(), group->links.begin(), group->links.end());
      item.travel_ms += group->travel_ms;
      has_origin |= group->has_origin;
      group = find_only_predecessor(*group);
    } while (group != nullptr && !ends_at_bottleneck(*group));
    // A vehicle that is born on the streets does not have all of their vehicles ahead of it.
    if (has_origin || item.travel_ms < kMinTravelMs) continue;
    for (const uint32_t link : item.links) link_items[link] = items.size();
    items.push_back(std::move(item));
  }
}

}  // namespace throng
