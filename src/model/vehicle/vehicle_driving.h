#pragma once

#include <span>

#include "entity/keyed_sums.h"
#include "model/vehicle/lane_insertions.h"
#include "model/vehicle/traffic.h"

// The decision of a driving vehicle (docs/vehicles.md#driving).

namespace throng {

/// Makes each vehicle follow its predecessor on every lane of its path. `limits` are indexed like
/// Traffic::vehicles.
void follow_leaders(const Traffic& traffic, std::span<DrivingLimits> limits);

/// Whether the driving `vehicle` keeps its state in this second without a decision.
bool can_skip_decision(const Traffic& traffic, const Vehicle& vehicle, const DrivingLimits& limits);

/// Sets the grants, plan, lane and step of the driving `vehicle` for this second, or parks it.
void decide_driving_vehicle(const Traffic& traffic, const InsertionSet& insertions,
                            const DrivingLimits& limits, Vehicle& vehicle);

/// Adds a term for each owned vehicle that is the first at the end or at the entry of a lane, and stands
/// until the vehicles of another lane move. `limits` are those of follow_leaders.
void sample_blocked_lanes(const Traffic& traffic, std::span<const DrivingLimits> limits, KeyedSums& sums);

}  // namespace throng
