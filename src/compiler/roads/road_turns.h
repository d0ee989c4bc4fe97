#pragma once

#include <vector>

#include "base/thread_pool.h"
#include "compiler/roads/road_junctions.h"
#include "world/road_network.h"

// The third stage of the road compiler: lists the links, and the turns through each junction.

namespace throng {

/// Owns the arrays of a RoadNetwork.
struct RoadArrays {
  std::vector<LaneSegment> segments;
  std::vector<Link> links;
  std::vector<Turn> turns;
  std::vector<IncomingTurn> incoming_turns;
  std::vector<uint32_t> entered_roads;
  std::vector<uint32_t> junction_turn_counts;
  std::vector<Arrival> arrivals;
  std::vector<Destination> destinations;
  std::vector<RouteChoice> route_choices;
  std::vector<VehicleFlow> flows;
  std::vector<JunctionArc> junction_arcs;
  std::vector<TurnEnds> turn_ends;
  std::vector<DoorStop> door_stops;
  std::vector<UTurnZone> u_turn_zones;
  std::vector<ArrivalDoor> arrival_doors;
  /// By element of RoadLayout::targets. It is no part of the network.
  std::vector<std::vector<Arrival>> target_arrivals;

  /// Valid until an array is resized.
  RoadNetwork get_view() const {
    return {
        {},           segments,     links,         turns, incoming_turns, entered_roads, junction_turn_counts,
        arrivals,     destinations, route_choices, flows, junction_arcs,  turn_ends,     door_stops,
        u_turn_zones, arrival_doors};
  }
};

/// Everything except the routes and the components.
RoadArrays make_road_arrays(const RoadLayout& layout, const RoadGraph& graph, ThreadPool& pool);

}  // namespace throng
