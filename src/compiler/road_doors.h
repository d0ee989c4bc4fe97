#pragma once

#include "compiler/road_streets.h"

namespace throng {

/// Makes the part of a street at each door that crosses its centre line a street of its own, with
/// Street::doors set. Vehicles can then wait or turn round before a closed door. A door near a node
/// becomes one of Street::end_doors instead, since a short street would lower the capacity.
/// `drawn_graph` is `graph` before separate_opposing_streets.
void add_door_streets(const Scenario& scenario, const StreetGraph& drawn_graph, StreetGraph& graph);

}  // namespace throng
