#pragma once

#include <cstdint>

#include "world/road_network.h"

// The parameters of crossings that bound how far vehicles and pedestrians read each other
// (docs/crossings.md).

namespace throng {

/// How far from its lane a vehicle that has long been blocked makes a crowd retreat.
inline constexpr int32_t kLaneRetreatRangeMm = 10000;
/// What a vehicle claims beyond its braking distance, and what must be free before it starts from rest.
inline constexpr int32_t kLaneClaimMm = 8000;
/// How far from a vehicle the last resort against a deadlock applies, along every axis.
inline constexpr int32_t kDeadlockRangeMm = 12000;
/// No pedestrian further from the middle of a path affects the vehicle on it.
inline constexpr int32_t kMaxPathHalfWidthMm = 2000;

/// Bounds the distance from the centre of a vehicle of `length_mm` to a position in contact with its body.
constexpr int32_t compute_contact_radius_mm(int32_t length_mm) {
  return length_mm / 2 + kMaxPathHalfWidthMm;
}

/// How far ahead a vehicle looks for pedestrians before it decides on at most `step_mm`. No claim is longer.
constexpr int32_t compute_sight_distance_mm(int32_t step_mm) {
  return compute_stopping_distance_mm(step_mm, kReactionTicks) + kLaneClaimMm;
}

}  // namespace throng
