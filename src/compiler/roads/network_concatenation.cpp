#include "compiler/roads/network_concatenation.h"

namespace throng {
namespace {

/// Makes `index` refer to the same element once its array is appended to `prefix`.
template <typename T>
void shift_index(uint32_t& index, const std::vector<T>& prefix) {
  if (index != kNoIndex) index += prefix.size();
}

template <typename T>
void shift_index(RoadSlice& slice, const std::vector<T>& prefix) {
  slice.first += prefix.size();
}

/// Adds `street_shift` to the route nodes of `arrays` that are streets, and `restricted_shift` to the others.
void shift_route_nodes(RoadArrays& arrays, size_t street_shift, size_t restricted_shift) {
  const auto shift_node = [&](uint32_t& node) {
    if (node != kNoIndex) node += node < arrays.streets.size() ? street_shift : restricted_shift;
  };
  for (Movement& movement : arrays.movements) shift_node(movement.to_node);
  std::ranges::for_each(arrays.restricted_successors, shift_node);
  for (Street& street : arrays.streets) {
    if (street.restricted_nodes.count > 0) shift_node(street.restricted_nodes.first);
  }
}

void shift_condition(ClosableCondition& condition, const RoadArrays& prefix) {
  shift_index(condition.direct, prefix.closables);
  shift_index(condition.detour, prefix.detours);
}

void shift_street_indices(RoadArrays& arrays, const RoadArrays& prefix) {
  for (Street& street : arrays.streets) {
    shift_index(street.lanes, prefix.lanes);
    shift_index(street.start_junction, prefix.junctions);
    shift_index(street.end_junction, prefix.junctions);
    shift_index(street.opposite, prefix.streets);
    shift_index(street.ring, prefix.rings);
    shift_index(street.speed_limits, prefix.speed_limits);
    shift_index(street.stop_lines, prefix.stop_lines);
    shift_index(street.movements, prefix.movements);
    shift_index(street.incoming, prefix.incoming_movements);
  }
  for (Lane& lane : arrays.lanes) {
    shift_index(lane.segments, prefix.segments);
    shift_index(lane.street, prefix.streets);
    shift_index(lane.turns, prefix.turns);
  }
  for (RestrictedNode& node : arrays.restricted_nodes) {
    shift_index(node.street, prefix.streets);
    shift_index(node.first_successor, prefix.restricted_successors);
  }
  for (RoadSlice& pieces : arrays.street_pieces) shift_index(pieces, prefix.pieces);
  for (RoadSlice& pieces : arrays.movement_pieces) shift_index(pieces, prefix.pieces);
  for (SmallRing& ring : arrays.rings) shift_index(ring.streets, prefix.ring_streets);
  for (uint32_t& street : arrays.ring_streets) shift_index(street, prefix.streets);
}

void shift_junction_indices(RoadArrays& arrays, const RoadArrays& prefix) {
  for (Movement& movement : arrays.movements) {
    shift_index(movement.from_street, prefix.streets);
    shift_index(movement.to_street, prefix.streets);
    shift_index(movement.shorter_movement, prefix.movements);
    shift_condition(movement.closables, prefix);
  }
  for (uint32_t& movement : arrays.incoming_movements) shift_index(movement, prefix.movements);
  for (Turn& turn : arrays.turns) {
    shift_index(turn.segments, prefix.segments);
    shift_index(turn.from_lane, prefix.lanes);
    shift_index(turn.to_lane, prefix.lanes);
    shift_index(turn.movement, prefix.movements);
    shift_index(turn.feeder, prefix.turns);
    shift_index(turn.first_priority, prefix.priorities);
    shift_index(turn.conflicts, prefix.conflicts);
  }
  for (TurnConflict& conflict : arrays.conflicts) shift_index(conflict.turn, prefix.turns);
  for (Junction& junction : arrays.junctions) {
    shift_index(junction.streets, prefix.streets);
    shift_index(junction.lanes, prefix.lanes);
    shift_index(junction.turns, prefix.turns);
    shift_index(junction.first_phase_end, prefix.phase_end_seconds);
    shift_index(junction.ring, prefix.rings);
  }
  for (JunctionArc& arc : arrays.junction_arcs) shift_index(arc.closables, prefix.closables);
  for (JunctionDetour& detour : arrays.detours) {
    shift_index(detour.closables, prefix.closables);
    shift_index(detour.arcs, prefix.junction_arcs);
  }
}

void shift_flow_indices(RoadArrays& arrays, const RoadArrays& prefix) {
  for (Arrival& arrival : arrays.arrivals) {
    shift_index(arrival.street, prefix.streets);
    shift_condition(arrival.closables, prefix);
  }
  for (VehicleOrigin& origin : arrays.origins) {
    shift_index(origin.street, prefix.streets);
    shift_condition(origin.closables, prefix);
  }
  for (Destination& destination : arrays.destinations) shift_index(destination.arrivals, prefix.arrivals);
  for (size_t flow = 0; flow < arrays.flows.size(); ++flow) {
    shift_index(arrays.flows[flow].origins, prefix.origins);
    // A spawn point never moves, and a reversed line can round its position differently.
    arrays.flows[flow].position = prefix.flows[flow].position;
  }
}

}  // namespace

void append_road_network(RoadArrays added, RoadArrays& arrays) {
  THRONG_CHECK(added.flows.size() == arrays.flows.size());
  shift_route_nodes(added, arrays.streets.size(), arrays.streets.size() + arrays.restricted_nodes.size());
  shift_route_nodes(arrays, 0, added.streets.size());
  shift_street_indices(added, arrays);
  shift_junction_indices(added, arrays);
  shift_flow_indices(added, arrays);
  added.contraflow_flows.swap(added.flows);
  added.contraflow_destinations.swap(added.destinations);
  visit_road_sections([](std::string_view, auto& array, const auto& tail) { append_slice(array, tail); },
                      arrays, added);
}

}  // namespace throng
