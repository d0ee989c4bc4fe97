#pragma once

#include "model/vehicle/lane_insertions.h"
#include "model/vehicle/traffic.h"

// Parked vehicles (docs/vehicles.md#parking). They take no space, and re-enter like births.

namespace throng {

/// Takes `vehicle` off its lane, or parks a new one at its offset.
void park_vehicle(const RoadConditions& conditions, Vehicle& vehicle);

/// Sets Entity::kTrappedFlag of a parked vehicle exactly if it has no route in any direction.
void update_trapped_flag(const RoadConditions& conditions, Vehicle& vehicle);

/// Adds the re-entry of the parked `vehicle`, if it is ready and traffic has room.
void add_reentry(const Traffic& traffic, const Vehicle& vehicle, InsertionSet& insertions);

/// The decision of a parked vehicle: it stays, turns to another direction, or becomes a pending birth.
void decide_parked_vehicle(const Traffic& traffic, const InsertionSet& insertions, Vehicle& vehicle);

}  // namespace throng
