#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "model/vehicle/lane_insertions.h"
#include "model/vehicle/traffic.h"

// Lane changes (docs/vehicles.md#lane-changes). They go towards the centre of the road in even seconds and
// towards the kerb in odd ones, so that two vehicles never enter one gap from both sides.

namespace throng {

/// The adjacent lane that `vehicle` needs for its planned turn, if it is near enough to the junction to
/// indicate that and can still change; otherwise kNoIndex.
uint32_t find_indicated_lane(const RoadConditions& conditions, const Vehicle& vehicle);

/// If `vehicle` indicates, lowers the `limits` of it and of one vehicle on the other lane to open a gap.
void open_lane_gap(const Traffic& traffic, const Vehicle& vehicle, std::span<DrivingLimits> limits);

struct LaneChange {
  uint32_t lane = 0;
  /// The longest step behind the new leader.
  int32_t max_step_mm = 0;
};

/// For a vehicle without a grant that could drive at `step_mm` on its lane, and at `free_step_mm` on an empty
/// one.
std::optional<LaneChange> choose_lane_change(const Traffic& traffic, const InsertionSet& insertions,
                                             const Vehicle& vehicle, int32_t step_mm, int32_t free_step_mm);

/// Moves `vehicle`, which has no grant, and its plan to another `lane` of its street.
void move_to_lane(const RoadNetwork& network, uint32_t lane, Vehicle& vehicle);

}  // namespace throng
