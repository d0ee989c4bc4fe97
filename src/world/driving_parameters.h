#pragma once

#include <algorithm>
#include <cstdint>

#include "world/road_network.h"

// The parameters of the driving rules that bound what a vehicle reads (docs/vehicles.md#ranges). Distances
// are along lanes and turns. `max_step_mm` is a speed limit.

namespace throng {

/// Vehicles decide in the steps from multiples of this tick count, and keep their speed in between.
inline constexpr int32_t kTicksPerDecision = kTicksPerSecond;
/// The greatest changes of the step from one decision to the next in normal driving.
inline constexpr int32_t kDecisionAccelerationMm = kTicksPerDecision * kAccelerationMm;
inline constexpr int32_t kDecisionDecelerationMm = kTicksPerDecision * kDecelerationMm;

/// Bounds VehicleFlow::vehicle_length_mm.
inline constexpr int32_t kMaxVehicleLengthMm = 12000;
/// From bumper to bumper in a queue.
inline constexpr int32_t kStandstillGapMm = kVehicleSpacingMm - 2 * kVehicleHalfLengthMm;
/// A junction counts the room on this much of a lane.
inline constexpr int32_t kRoomHorizonMm = 75000;
/// A vehicle yields to one with right of way that reaches the junction within these times.
inline constexpr int32_t kMergeGapTicks = 35;
inline constexpr int32_t kCrossingGapTicks = 55;
/// A parked vehicle is this far from the middle of the kerb lane.
inline constexpr int32_t kParkingShiftMm = 1900;

constexpr bool is_decision_tick(Tick tick) {
  return tick % kTicksPerDecision == 0;
}

/// The steps from `tick` that the last decision before `tick` still covers; 0 at a decision tick.
constexpr int32_t count_remaining_ticks(Tick tick) {
  return static_cast<int32_t>((kTicksPerDecision - tick % kTicksPerDecision) % kTicksPerDecision);
}

/// A vehicle at `step_mm` ignores a leader whose rear is at least this far from its front.
constexpr int32_t compute_leader_range_mm(int32_t step_mm) {
  return compute_stopping_distance_mm(step_mm + kDecisionAccelerationMm, kReactionTicks) +
         2 * kStandstillGapMm;
}

/// A vehicle at `step_mm` requests a grant when its front is at most this far from the stop line.
constexpr int32_t compute_request_distance_mm(JunctionControl control, int32_t max_step_mm, int32_t step_mm) {
  // Two queues need some distance to interleave.
  if (control == JunctionControl::kZipper)
    return compute_stopping_distance_mm(max_step_mm, kReactionTicks) + 2 * kVehicleSpacingMm;
  return compute_stopping_distance_mm(std::min(max_step_mm, step_mm + kDecisionAccelerationMm),
                                      kReactionTicks) +
         1000;
}

/// A junction reads a vehicle at `step_mm` whose front is at most this far from the stop line.
constexpr int32_t compute_detection_distance_mm(JunctionControl control, int32_t max_step_mm,
                                                int32_t step_mm) {
  return std::max(compute_request_distance_mm(control, max_step_mm, step_mm) + kVehicleSpacingMm,
                  kCrossingGapTicks * std::min(step_mm, max_step_mm));
}

/// Bounds the distance from a stop line back to the centre of a vehicle that reads the junction or is read by
/// it. That vehicle can be before earlier junctions.
constexpr int32_t compute_approach_range_mm(JunctionControl control, int32_t max_step_mm) {
  return compute_detection_distance_mm(control, max_step_mm, max_step_mm) + kMaxVehicleLengthMm / 2;
}

/// Of the births, re-entries and lane changes into one lane within this distance, one occurs per decision.
constexpr int32_t compute_insertion_range_mm(int32_t max_step_mm) {
  return 2 * kTicksPerDecision * max_step_mm + 2 * kVehicleSpacingMm;
}

/// Bounds the distance, ahead and behind, from a vehicle or an origin to the centre of a vehicle that it
/// reads on its street. Within this distance of the street's start, it reads the vehicles that hold a grant
/// to enter the street. A junction reads the first kRoomHorizonMm, or the leader range, of each lane that
/// leaves it.
constexpr int32_t compute_lane_range_mm(int32_t max_step_mm) {
  const int32_t follower_range_mm =
      compute_request_distance_mm(JunctionControl::kZipper, max_step_mm, max_step_mm);
  return compute_insertion_range_mm(max_step_mm) + kMaxVehicleLengthMm +
         std::max({kRoomHorizonMm, compute_leader_range_mm(max_step_mm), follower_range_mm});
}

}  // namespace throng
