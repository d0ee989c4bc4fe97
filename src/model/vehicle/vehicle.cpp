#include "model/vehicle/vehicle.h"

namespace throng {
namespace {

uint32_t get_rear_node(const RoadNetwork& network, const Vehicle& vehicle) {
  const uint32_t street = network.lanes[vehicle.lane].street;
  return vehicle.restriction == 0 ? street
                                  : network.streets[street].restricted_nodes.first + vehicle.restriction - 1;
}

}  // namespace

uint32_t find_route_node(const RoadNetwork& network, const Vehicle& vehicle, uint32_t street) {
  if (network.streets[street].restricted_nodes.count == 0) return street;
  uint32_t found_node = street;
  uint32_t node = get_rear_node(network, vehicle);
  visit_path(network, vehicle, [&](const PathLane& part) {
    if (network.lanes[part.lane].street == street) found_node = node;
    if (part.turn != kNoIndex) node = network.get_successor(node, network.turns[part.turn].movement);
  });
  return found_node;
}

void complete_turn(const RoadNetwork& network, const Turn& turn, Vehicle& vehicle) {
  const uint32_t node = network.get_successor(get_rear_node(network, vehicle), turn.movement);
  vehicle.restriction =
      node < network.streets.size() ? 0 : node - network.get_street(turn.to_lane).restricted_nodes.first + 1;
  vehicle.offset_mm -= network.lanes[vehicle.lane].length_mm + turn.length_mm;
  vehicle.lane = turn.to_lane;
  vehicle.grants.remove_first();
}

PathPoint find_path_point(const RoadNetwork& network, const Vehicle& vehicle, int32_t distance_mm) {
  const Lane* lane = &network.lanes[vehicle.lane];
  LanePath path = network.get_path(*lane);
  int32_t offset_mm = vehicle.offset_mm + distance_mm;
  for (Grants grants = vehicle.grants; !grants.is_empty() && offset_mm > lane->length_mm;
       grants.remove_first()) {
    const Turn& turn = network.turns[lane->turns.first + grants.get_first()];
    offset_mm -= lane->length_mm;
    path = network.get_path(turn);
    if (offset_mm <= turn.length_mm) break;
    offset_mm -= turn.length_mm;
    lane = &network.lanes[turn.to_lane];
    path = network.get_path(*lane);
  }
  return {&path[find_segment(path, offset_mm)], offset_mm};
}

}  // namespace throng
