#pragma once

#include <set>

#include "compiler/roads/road_turns.h"

namespace throng {

/// Adds a DoorStop on each lane at each of RoadLayout::door_crossings, with its approach link and its U-turn,
/// and the ArrivalDoors. Nothing leads to them, so the open network is that without the doors. `layout` gets
/// a track for the curve of each U-turn, for the footprint.
///
/// Returns the indices of the crossings that lack the stops of a direction, since a junction or another door
/// is too near.
std::set<uint32_t> add_door_stops(const Scenario& scenario, const RoadGraph& graph, RoadLayout& layout,
                                  RoadArrays& arrays);

}  // namespace throng
