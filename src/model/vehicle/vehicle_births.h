#pragma once

#include <vector>

#include "entity/keyed_sums.h"
#include "model/vehicle/lane_insertions.h"
#include "model/vehicle/traffic.h"

// The spawn points of vehicle flows (docs/vehicles.md#births-and-arrivals). One decides the births of a
// second with the vehicles, and creates each in its tick without reading any entity.

namespace throng {

/// Appends the spawn points of tick 0 whose position is in `box`.
void create_vehicle_spawn_points(const VehicleRules::Tables& tables, const Box3& box,
                                 std::vector<Entity>& entities);

/// Adds an insertion for each lane on which `spawn_point` has room for a vehicle that is due in this second.
void add_birth_insertions(const Traffic& traffic, const Entity& spawn_point, InsertionSet& insertions);

/// Sets the pending births of `spawn_point`. Appends its due vehicles to `births`, parked, if they have no
/// route.
void decide_births(const Traffic& traffic, const InsertionSet& insertions, Entity& spawn_point,
                   std::vector<Entity>& births);

/// The part of every step, after any decision: appends the births of the next tick.
void advance_spawn_point(const RoadConditions& conditions, Entity& spawn_point, std::vector<Entity>& births);

/// Adds the vehicles that wait to be born to the queues of their lanes, so that others avoid these.
/// It omits a one-way street with a queue at the origin. They would outweigh the differences between the
/// queues of a one-way grid, which then locks often.
void sample_birth_queue(const Traffic& traffic, const Entity& spawn_point, KeyedSums& sums);

}  // namespace throng
