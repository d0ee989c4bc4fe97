#include "model/vehicle/door_closures.h"

#include <algorithm>
#include <set>

namespace throng {
namespace {

bool is_door_closed(uint32_t door, const RoadClosures& closures) {
  return std::ranges::binary_search(closures.roads, door);
}

}  // namespace

uint32_t find_link_part(const RoadNetwork& network, uint32_t link, int32_t offset_mm,
                        const RoadClosures& closures) {
  for (const DoorStop& stop : network.find_door_stops(link)) {
    if (offset_mm <= network.links[stop.approach_link].lane.length_mm && is_door_closed(stop.door, closures))
      return stop.approach_link;
  }
  return network.get_whole_link(link);
}

DoorClosures::DoorClosures(const RoadDetours& detours, std::span<const RoadClosures> states) {
  std::set<uint32_t> doors;
  for (const DoorStop& stop : detours.get_network(0).door_stops) doors.insert(stop.door);
  for (const ArrivalDoor& entry : detours.get_network(0).arrival_doors) doors.insert(entry.door);
  for (uint32_t state = 0; state < states.size(); ++state) {
    std::vector<uint32_t> closed_doors;
    std::ranges::set_intersection(states[state].roads, doors, std::back_inserter(closed_doors));
    const auto [entry, is_new] = variants_.try_emplace({&detours.get_network(state), closed_doors});
    Variant& variant = entry->second;
    state_variants_.push_back(&variant);
    if (!is_new) continue;
    variant.network = detours.get_network(state);
    if (closed_doors.empty()) continue;
    variant.divide_links({closed_doors, {}});
    variant.move_arrivals({closed_doors, {}});
  }
}

void DoorClosures::Variant::divide_links(const RoadClosures& closures) {
  links.assign(network.links.begin(), network.links.end());
  turns.assign(network.turns.begin(), network.turns.end());
  for (const DoorStop& stop : network.door_stops) {
    if (is_door_closed(stop.door, closures)) links[stop.approach_link].component = links[stop.link].component;
  }
  for (Turn& turn : turns) {
    if (turn.to_link == kNoIndex) continue;
    const auto compute_link_ms = [&] {
      const Lane& lane = links[turn.to_link].lane;
      return lane.compute_travel_ms(lane.length_mm - turn.entry_offset_mm);
    };
    turn.cost_ms -= compute_link_ms();
    turn.to_link = find_link_part(network, turn.to_link, turn.entry_offset_mm, closures);
    turn.cost_ms += compute_link_ms();
  }
  std::vector<std::vector<IncomingTurn>> link_incoming_turns(links.size());
  for (uint32_t link = 0; link < links.size(); ++link) {
    const bool is_unused = network.get_whole_link(link) != link &&
                           find_link_part(network, link, links[link].lane.length_mm, closures) != link;
    if (is_unused) continue;
    for (uint32_t turn = links[link].first_turn; turn < links[link].first_turn + links[link].turn_count;
         ++turn) {
      if (turns[turn].to_link != kNoIndex && is_turn_open(network, turn, closures))
        link_incoming_turns[turns[turn].to_link].push_back({turn, link, turns[turn].cost_ms});
    }
  }
  for (uint32_t link = 0; link < links.size(); ++link) {
    links[link].first_incoming = incoming_turns.size();
    links[link].incoming_count = link_incoming_turns[link].size();
    std::ranges::copy(link_incoming_turns[link], std::back_inserter(incoming_turns));
  }
  network.links = links;
  network.turns = turns;
  network.incoming_turns = incoming_turns;
}

void DoorClosures::Variant::move_arrivals(const RoadClosures& closures) {
  std::set<Arrival> closed_arrivals;
  for (const ArrivalDoor& entry : network.arrival_doors) {
    if (is_door_closed(entry.door, closures)) closed_arrivals.insert(entry.arrival);
  }
  for (uint32_t index = 0; index < network.destinations.size(); ++index) {
    std::set<Arrival> open_arrivals;
    for (const Arrival& arrival : network.get_arrivals(index)) {
      if (closed_arrivals.contains(arrival)) continue;
      open_arrivals.insert(arrival);
      if (arrival.turn != kNoIndex) continue;
      // An arrival between a stop and its door is reached at the stop.
      for (const DoorStop& stop : network.find_door_stops(arrival.link)) {
        if (arrival.offset_mm >= stop.door_offset_mm || !is_door_closed(stop.door, closures)) continue;
        open_arrivals.insert({stop.approach_link, kNoIndex,
                              std::min(arrival.offset_mm, links[stop.approach_link].lane.length_mm),
                              arrival.exit});
      }
    }
    Destination& destination = destinations.emplace_back(network.destinations[index]);
    destination.first_arrival = arrivals.size();
    destination.arrival_count = open_arrivals.size();
    arrivals.insert(arrivals.end(), open_arrivals.begin(), open_arrivals.end());
  }
  network.arrivals = arrivals;
  network.destinations = destinations;
}

}  // namespace throng
