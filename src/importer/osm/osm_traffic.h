#pragma once

#include <span>

#include "scenario/scenario.h"

namespace throng {

/// Flows of `vehicle_count` vehicles in all, without IDs, from points all over the roads of `scenario` to the
/// road points nearest to `destinations`. Each has a route; the result is empty when no such route exists.
std::vector<VehicleFlowSpec> plan_vehicle_flows(const Scenario& scenario,
                                                std::span<const Point2> destinations, uint32_t vehicle_count);

}  // namespace throng
