#pragma once

#include "compiler/roads/road_conditions.h"

namespace throng {

/// Appends the network `added` to `arrays`, whose streets, lanes, turns and junctions keep their indices. Its
/// flows and destinations go to the arrays of contraflow. Neither has a dissection yet.
void append_road_network(RoadArrays added, RoadArrays& arrays);

}  // namespace throng
