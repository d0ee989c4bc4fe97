#pragma once

#include "model/core/step_call.h"
#include "model/vehicle/vehicle_tables.h"

namespace throng {

/// Moves the vehicles and their spawn points in `call.output` from the road network of `from` to that of
/// `to`, which is its child (docs/variants.md#the-change-over). It also marks the pedestrians in the new
/// footprint. The next tick is a decision tick.
void transfer_traffic(const StepCall& call, const VehicleRules::Tables& from, const VehicleRules::Tables& to);

}  // namespace throng
