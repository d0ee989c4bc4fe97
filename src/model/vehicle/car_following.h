#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "model/vehicle/vehicle.h"

// The speeds that a vehicle may keep for the second after a decision (docs/vehicles.md#driving).

namespace throng {

/// A shorter step rounds to zero.
inline constexpr int32_t kMinVehicleStepMm = 10;
/// A vehicle with a shorter step is part of a queue.
inline constexpr int32_t kQueueStepMm = 200;

/// The Krauss safe speed: from it, a vehicle that brakes after its reaction time stops within `gap_mm` plus
/// the braking distance of a leader at `leader_step_mm`. With a standing leader, one second of travel at this
/// speed never exceeds `gap_mm`.
inline int32_t compute_safe_step_mm(int32_t gap_mm, int32_t leader_step_mm = 0) {
  constexpr int64_t kReactionTerm = kDecelerationMm * kReactionTicks;
  const int64_t square = kReactionTerm * kReactionTerm + int64_t{leader_step_mm} * leader_step_mm +
                         int64_t{2} * kDecelerationMm * std::max(gap_mm, 0);
  return static_cast<int32_t>(static_cast<int64_t>(std::sqrt(static_cast<double>(square))) - kReactionTerm);
}

/// The least time from front to front. With the reaction time alone, a motorway lane would pass 2,800
/// vehicles per hour.
inline constexpr int32_t kMinHeadwayTicks = 15;
/// The same on a street that ends at a signal, where it sets the saturation flow.
inline constexpr int32_t kSignalHeadwayTicks = 17;

/// `gap_mm` is from bumper to bumper. The standstill gap remains even if the leader stops in the next tick.
inline int32_t compute_following_step_mm(int32_t gap_mm, int32_t leader_step_mm,
                                         int32_t headway_ticks = kMinHeadwayTicks) {
  const int32_t margin_mm =
      std::max(leader_step_mm * (headway_ticks - kReactionTicks) - kVehicleSpacingMm, 0);
  return std::clamp((gap_mm - kStandstillGapMm) / kTicksPerDecision, 0,
                    compute_safe_step_mm(gap_mm - kStandstillGapMm - margin_mm, leader_step_mm));
}

/// For a front that is `zipper_distance_mm` before the stop line of a zipper, if that is positive. A part of
/// that distance counts as gap, so that two queues interleave while they accelerate. Only a vehicle that is
/// behind its leader passes the line.
inline int32_t compute_merging_step_mm(int32_t gap_mm, int32_t leader_step_mm, int32_t zipper_distance_mm,
                                       int32_t headway_ticks = kMinHeadwayTicks) {
  // The gaps are complete this far before the line. Otherwise each vehicle would brake there.
  constexpr int32_t kMergedDistanceMm = 2 * kVehicleSpacingMm;
  const int32_t step_mm = compute_following_step_mm(gap_mm, leader_step_mm, headway_ticks);
  if (zipper_distance_mm <= 0) return step_mm;
  const int32_t credit_mm = std::max(zipper_distance_mm - kMergedDistanceMm, 0) * 2 / 5;
  const int32_t credited_step_mm =
      compute_safe_step_mm(gap_mm - kStandstillGapMm + credit_mm, leader_step_mm);
  return std::max(step_mm, std::min(credited_step_mm, zipper_distance_mm / kTicksPerDecision));
}

/// The highest step from which a vehicle can slow down to `limit_step_mm` within `distance_mm`.
inline int32_t compute_approach_step_mm(int32_t distance_mm, int32_t limit_step_mm) {
  return std::max(limit_step_mm, compute_safe_step_mm(distance_mm, limit_step_mm));
}

/// The highest step that the speed limits of `street` allow for a front at `front_mm`, which may be negative.
inline int32_t compute_limit_step_mm(const RoadNetwork& network, const Street& street, int32_t front_mm) {
  int32_t step_mm = kUnlimitedMm;
  for (const SpeedLimit& limit : network.get_speed_limits(street)) {
    step_mm = limit.offset_mm <= front_mm
                  ? limit.step_mm
                  : std::min(step_mm, compute_approach_step_mm(limit.offset_mm - front_mm, limit.step_mm));
  }
  return step_mm;
}

}  // namespace throng
