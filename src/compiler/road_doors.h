#pragma once

#include "compiler/road_streets.h"

namespace throng {

/// Makes the part of a street at each door that crosses its centre line a street of its own, with
/// Street::doors set. Vehicles can then wait or turn round before a closed door.
void add_door_streets(const Scenario& scenario, StreetGraph& graph);

}  // namespace throng
