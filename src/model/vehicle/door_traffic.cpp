#include "model/vehicle/door_traffic.h"

#include <algorithm>

namespace throng {
namespace {

/// Calls `visit(part)` for each part of `link`.
void visit_parts(const RoadNetwork& network, uint32_t link, const auto& visit) {
  for (const DoorStop& stop : network.find_door_stops(link)) visit(stop.approach_link);
  visit(network.get_whole_link(link));
}

/// Whether a part of `link` has a vehicle from `get_first_mm(part)` to `last_mm`.
bool has_vehicle(const Traffic& traffic, uint32_t link, int32_t last_mm, const auto& get_first_mm) {
  bool is_found = false;
  visit_parts(traffic.get_network(), link, [&](uint32_t part) {
    const Vehicle* vehicle =
        traffic.find_position(part, std::max(get_first_mm(traffic.get_network().links[part]), 0));
    is_found |= vehicle != std::to_address(traffic.get_vehicles().end()) && vehicle->link == part &&
                vehicle->offset_mm <= last_mm;
  });
  return is_found;
}

/// The offset of `link` from which a vehicle can enter `zone` in one step, or request admission.
int32_t get_zone_approach_mm(const Link& link, const UTurnZone& zone) {
  return std::min(zone.begin_mm - link.lane.max_step_mm, link.lane.length_mm - link.get_approach_mm());
}

bool is_zone_in_use(const Traffic& traffic, const UTurnZone& zone) {
  return std::ranges::any_of(traffic.find_members(zone.junction),
                             [](const Traffic::Member& member) { return member.vehicle->is_admitted(); });
}

}  // namespace

int32_t find_next_stop_mm(const RoadNetwork& network, uint32_t link, int32_t offset_mm) {
  for (const DoorStop& stop : network.find_door_stops(link)) {
    const int32_t stop_mm = network.links[stop.approach_link].lane.length_mm;
    if (stop_mm >= offset_mm) return stop_mm;
  }
  return network.links[link].lane.length_mm;
}

const Vehicle* find_part_leader(const Traffic& traffic, uint32_t link, int32_t offset_mm) {
  const Vehicle* nearest = nullptr;
  visit_parts(traffic.get_network(), link, [&](uint32_t part) {
    const Vehicle* leader = part == link ? nullptr : traffic.find_leader(part, offset_mm);
    if (leader != nullptr && (nearest == nullptr || leader->offset_mm < nearest->offset_mm)) nearest = leader;
  });
  return nearest;
}

int32_t compute_part_step_mm(const Traffic& traffic, uint32_t link, int32_t offset_mm, int32_t distance_mm) {
  const Vehicle* leader = find_part_leader(traffic, link, offset_mm);
  return leader == nullptr ? kMaxVehicleStepMm
                           : compute_following_step_mm(distance_mm + leader->offset_mm - offset_mm, *leader);
}

std::optional<int32_t> find_zone_distance_mm(const Traffic& traffic, const Vehicle& vehicle) {
  const Link& link = traffic.get_network().links[vehicle.link];
  std::optional<int32_t> min_distance_mm;
  for (const UTurnZone& zone : traffic.get_network().find_u_turn_zones(vehicle.link)) {
    const int32_t distance_mm = zone.begin_mm - vehicle.offset_mm;
    if (distance_mm >= 0 && distance_mm <= link.window_mm && zone.begin_mm < link.lane.length_mm &&
        is_zone_in_use(traffic, zone))
      min_distance_mm = std::min(min_distance_mm.value_or(distance_mm), distance_mm);
  }
  return min_distance_mm;
}

bool is_in_way_of_u_turn(const RoadNetwork& network, const Vehicle& vehicle, uint32_t turn_index) {
  const Turn& turn = network.turns[turn_index];
  const Link& link = network.links[vehicle.link];
  const int32_t room_mm = turn.to_link == vehicle.link ? link.window_mm : 0;
  return std::ranges::any_of(network.find_u_turn_zones(vehicle.link), [&](const UTurnZone& zone) {
    return zone.junction == turn.junction && zone.begin_mm < link.lane.length_mm &&
           vehicle.offset_mm >= get_zone_approach_mm(link, zone) &&
           vehicle.offset_mm <= zone.end_mm + room_mm;
  });
}

bool is_in_way_of_member(const Traffic& traffic, const Vehicle& vehicle,
                         const std::function<bool(const Vehicle&)>& is_selected) {
  const RoadNetwork& network = traffic.get_network();
  return std::ranges::any_of(network.find_u_turn_zones(vehicle.link), [&](const UTurnZone& zone) {
    return std::ranges::any_of(traffic.find_members(zone.junction), [&](const Traffic::Member& member) {
      return is_in_way_of_u_turn(network, vehicle, member.vehicle->turn) && is_selected(*member.vehicle);
    });
  });
}

bool are_zones_empty(const Traffic& traffic, const Vehicle& vehicle) {
  const RoadNetwork& network = traffic.get_network();
  const auto is_occupied = [&](const UTurnZone& zone) {
    // A leader that passes the door would stop before the zone, and block `vehicle`.
    const bool is_own_link = zone.link == network.get_whole_link(vehicle.link);
    return has_vehicle(traffic, zone.link, zone.end_mm, [&](const Link& part) {
      if (part.lane.length_mm <= zone.begin_mm) return INT32_MAX;
      return std::min(get_zone_approach_mm(part, zone), is_own_link ? vehicle.offset_mm : INT32_MAX);
    });
  };
  return std::ranges::none_of(network.u_turn_zones, [&](const UTurnZone& zone) {
    return zone.junction == network.turns[vehicle.turn].junction && is_occupied(zone);
  });
}

bool has_door_conflict(const Traffic& traffic, const Vehicle& birth) {
  const Link& link = traffic.get_network().links[birth.link];
  const auto get_first_mm = [&](const Link& part) {
    return part.lane.length_mm > link.lane.length_mm ? birth.offset_mm - link.window_mm : INT32_MAX;
  };
  const bool takes_reserved_room =
      birth.offset_mm < link.window_mm && traffic.is_overbooked(traffic.find_part(birth.link, 0));
  return takes_reserved_room || has_vehicle(traffic, birth.link, birth.offset_mm, get_first_mm) ||
         is_in_way_of_member(traffic, birth, &Vehicle::is_admitted);
}

}  // namespace throng
