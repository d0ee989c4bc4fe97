#pragma once

#include "compiler/roads/road_conditions.h"
#include "world/road_routes.h"

namespace throng {

/// Sets RoadNetwork::front_parents and RoadNetwork::node_fronts for `graph`. No route depends on them.
void add_dissection(const RoadRouteGraph& graph, RoadArrays& arrays);

}  // namespace throng
