#include "compiler/roads/road_short_links.h"

#include <algorithm>
#include <map>
#include <set>

namespace throng {
namespace {

/// Bounds the growth of a turn. Admitted vehicles ignore closures, and the ghost range covers a junction.
constexpr int32_t kMaxExtensionMm = 100'000;
/// A link with a lower result of estimate_flow_share is limiting.
constexpr double kMinFlowShare = 0.83;

/// Equal for parallel links.
using GroupKey = std::pair<uint32_t, uint32_t>;

GroupKey get_group_key(const Link& link) {
  return {link.carriageway, link.end_junction};
}

bool is_u_turn(const RoadNetwork& network, const Turn& turn) {
  return turn.to_link != kNoIndex && (turn.carriageway ^ network.links[turn.from_link].carriageway) == 1;
}

/// The distance over which vehicles hold a slot of `link` before they reach it. Merging vehicles do so on
/// both approaches.
int32_t compute_reservation_distance_mm(const RoadNetwork& network, uint32_t link) {
  std::map<uint32_t, int32_t> carriageway_lengths_mm;
  for (const IncomingTurn& incoming : network.get_incoming_turns(link)) {
    const Turn& turn = network.turns[incoming.turn];
    if (turn.junction == kNoIndex || is_u_turn(network, turn)) continue;
    int32_t& length_mm =
        carriageway_lengths_mm.try_emplace(network.links[turn.from_link].carriageway, turn.lane.length_mm)
            .first->second;
    length_mm = std::min(length_mm, turn.lane.length_mm);
  }
  if (carriageway_lengths_mm.empty()) return 0;
  return std::ranges::max(carriageway_lengths_mm | std::views::values) +
         (carriageway_lengths_mm.size() > 1 ? 2 : 1) * network.links[link].get_approach_mm();
}

/// The share of a lane's capacity that the slots of `link` allow when each is held over `distance_mm`, which
/// vehicles drive at `step_mm`.
double estimate_flow_share(const Link& link, int32_t distance_mm, int32_t step_mm) {
  const int32_t slot_count = link.lane.length_mm / kVehicleSpacingMm + 1;
  const double headway_mm = kVehicleSpacingMm + step_mm * kReactionTicks;
  return slot_count * headway_mm / (distance_mm + kVehicleSpacingMm);
}

/// The shortest turn from `link` that is no U-turn; null unless all of those lead to one street.
const Turn* find_only_continuation(const RoadNetwork& network, const Link& link) {
  const Turn* shortest = nullptr;
  for (const Turn& turn : network.turns.subspan(link.first_turn, link.turn_count)) {
    if (is_u_turn(network, turn)) continue;
    if (turn.to_link == kNoIndex || (shortest != nullptr && turn.carriageway != shortest->carriageway))
      return nullptr;
    if (shortest == nullptr || turn.lane.length_mm < shortest->lane.length_mm) shortest = &turn;
  }
  return shortest;
}

/// Whether a lane beside `link` has no link, so that one turn leads from the street before it to that after
/// it.
bool has_parallel_turn(const RoadNetwork& network, uint32_t link) {
  const Turn* continuation = find_only_continuation(network, network.links[link]);
  if (continuation == nullptr) return false;
  for (const IncomingTurn& entry : network.get_incoming_turns(link)) {
    const Link& from_link = network.links[entry.from_link];
    if (from_link.is_origin() || is_u_turn(network, network.turns[entry.turn])) continue;
    const int32_t length_mm = network.turns[entry.turn].lane.length_mm + network.links[link].lane.length_mm +
                              continuation->lane.length_mm;
    for (const IncomingTurn& other : network.get_incoming_turns(continuation->to_link)) {
      if (other.from_link != link &&
          get_group_key(network.links[other.from_link]) == get_group_key(from_link) &&
          std::abs(network.turns[other.turn].lane.length_mm - length_mm) <= 2 * kVehicleSpacingMm)
        return true;
    }
  }
  return false;
}

}  // namespace

std::vector<uint32_t> list_limiting_links(const RoadNetwork& network) {
  std::set<GroupKey> excluded_groups;
  for (const Link& link : network.links) {
    if (!link.is_short()) excluded_groups.insert(get_group_key(link));
  }
  // A vehicle in a junction could not wait before a closed exit.
  for (const Arrival& arrival : network.arrivals)
    excluded_groups.insert(get_group_key(network.links[arrival.link]));
  std::set<GroupKey> limiting_groups;
  for (uint32_t first = 0; first < network.links.size(); ++first) {
    int32_t distance_mm = compute_reservation_distance_mm(network, first);
    const int32_t max_distance_mm = distance_mm + kMaxExtensionMm;
    int32_t step_mm = network.links[first].lane.max_step_mm;
    if (estimate_flow_share(network.links[first], distance_mm, step_mm) >= kMinFlowShare &&
        !has_parallel_turn(network, first))
      continue;
    for (std::vector<uint32_t> chain = {first};;) {
      const Link& link = network.links[chain.back()];
      const Turn* turn = find_only_continuation(network, link);
      if (turn == nullptr || excluded_groups.contains(get_group_key(link))) break;
      distance_mm += link.lane.length_mm + turn->lane.length_mm;
      if (distance_mm > max_distance_mm) break;
      for (const LaneSegment& segment : network.get_path(turn->lane))
        step_mm = std::min(step_mm, segment.max_step_mm);
      if (estimate_flow_share(network.links[turn->to_link], distance_mm, step_mm) >= 1) {
        for (const uint32_t index : chain) limiting_groups.insert(get_group_key(network.links[index]));
        break;
      }
      chain.push_back(turn->to_link);
    }
  }
  std::vector<uint32_t> limiting_links;
  for (uint32_t link = 0; link < network.links.size(); ++link) {
    if (limiting_groups.contains(get_group_key(network.links[link]))) limiting_links.push_back(link);
  }
  return limiting_links;
}

}  // namespace throng
