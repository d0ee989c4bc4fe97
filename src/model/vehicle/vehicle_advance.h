#pragma once

#include "model/vehicle/traffic.h"

// The part of a vehicle's step that occurs in every tick. It reads no other entity.

namespace throng {

/// Stores the route from `last_lane`, the last of its path, as the plan of `vehicle`; returns whether there
/// is one.
bool plan_route(const RoadConditions& conditions, const PathLane& last_lane, Vehicle& vehicle);

/// How far the front of `vehicle` can drive to the first of: a closed stop line, the line before a closed
/// turn, and the end of its path. Without a plan, it also stops before its destination, which may open again.
/// With an open planned arrival before all of these, the result is kUnlimitedMm.
int32_t measure_open_distance_mm(const RoadConditions& conditions, const Vehicle& vehicle);

/// Puts a pending birth on its lane, for the state of the next tick.
void start_vehicle(const RoadConditions& conditions, Vehicle& vehicle);

/// For a change of the closures between decisions: stops `vehicle` before what has closed, or updates whether
/// it is trapped. Returns whether that changed it.
bool react_to_closures(const RoadConditions& conditions, Vehicle& vehicle);

/// Moves `vehicle` to the next tick. Returns the arrival that it reaches, or null.
const Arrival* advance_vehicle(const RoadConditions& conditions, Vehicle& vehicle);

}  // namespace throng
