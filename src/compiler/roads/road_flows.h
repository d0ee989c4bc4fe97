#pragma once

#include "compiler/roads/road_arrays.h"

namespace throng {

/// Adds the flows, origins, destinations and arrivals to the result of add_street_network. Origins in a
/// junction move to the streets after it, and arrivals to the ends of the streets before it.
void add_vehicle_flows(const RoadLayout& layout, ConditionBuilder& conditions, RoadArrays& arrays);

}  // namespace throng
