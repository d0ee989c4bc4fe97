#pragma once

#include <algorithm>
#include <cstdint>

#include "model/vehicle/vehicle_paths.h"
#include "world/narrow_sections.h"
#include "world/road_footprint.h"
#include "world/world.h"

// What vehicles and pedestrians agree on (docs/crossings.md). A vehicle reads pedestrians only at its
// decisions (pedestrian_sensor.h); pedestrians read vehicles in every tick (crossing.h). No body overlaps
// another because:
// - between decisions, no pedestrian enters what remains of a vehicle's second of travel;
// - in the step from a decision tick, no pedestrian enters a vehicle's guard, and the vehicle drives beyond
//   its guard only up to where a pedestrian can be after that step.

namespace throng {

/// A vehicle that pedestrians keep below this step is held up.
inline constexpr int32_t kHeldUpStepMm = 200;

// Vehicle::stall counts seconds, and escalates. Below kClaimStallSeconds, a vehicle only yields.
inline constexpr uint8_t kClaimStallSeconds = 8;
/// From here the claim lasts for the first half of each kBlockedPeriodTicks.
inline constexpr uint8_t kBlockedStallSeconds = 16;
inline constexpr Tick kBlockedPeriodTicks = 500;
/// From here the crowd retreats instead, and the claim is no barrier, since that could enclose a part of the
/// crowd.
inline constexpr uint8_t kRetreatStallSeconds = 92;
/// Vehicles do not reverse, so walls and waiting vehicles can enclose a pedestrian. As a last resort, those
/// within kDeadlockRangeMm of a vehicle with this count walk through standing ones.
inline constexpr uint8_t kDeadlockStallSeconds = 252;

/// Whether pedestrians leave the lane ahead. Blocked vehicles all pause at the same times, so that a crowd
/// that cannot leave their lanes passes.
inline bool is_claiming_lane(const Vehicle& vehicle, Tick tick) {
  return vehicle.stall >= kClaimStallSeconds &&
         (vehicle.stall < kBlockedStallSeconds || tick % kBlockedPeriodTicks < kBlockedPeriodTicks / 2);
}

/// Of rival insertions, the lowest rank wins. One that pedestrians hold up keeps winning, since it escalates
/// only while it wins, and yields to the others once it has exhausted its escalation.
constexpr uint8_t get_insertion_rank(uint8_t stall) {
  if (stall == 0) return 1;
  return stall < kDeadlockStallSeconds ? 0 : 2;
}

/// Whether the last resort applies around `vehicle`.
inline bool is_deadlocked(const Vehicle& vehicle) {
  return vehicle.is_driving() && vehicle.stall == kDeadlockStallSeconds;
}

inline bool is_requesting_retreat(const Vehicle& vehicle, Tick tick) {
  return vehicle.stall >= kRetreatStallSeconds && vehicle.stall < kDeadlockStallSeconds &&
         is_claiming_lane(vehicle, tick);
}

/// The distance in which a vehicle stops from `step_mm` if it brakes from its next decision on.
constexpr int32_t compute_braking_distance_mm(int32_t step_mm) {
  return std::max(compute_stopping_distance_mm(step_mm, 0) - step_mm * kTicksPerDecision / 2, 0);
}

/// The part of its path that no pedestrian enters in the step from a decision tick: the longest second of
/// travel that a driving vehicle can decide on. It is only the body for one that waits for other vehicles.
inline int32_t compute_guard_mm(const Vehicle& vehicle) {
  if (vehicle.step_mm == 0 && vehicle.stall == 0) return 0;
  return kTicksPerDecision * (vehicle.step_mm + kDecisionAccelerationMm);
}

/// What the rules of crossings read that is constant during a run.
struct CrossingTables {
  /// `world` must outlive the tables. `max_pedestrian_step_mm` bounds the length of every pedestrian's step.
  CrossingTables(const World& world, int32_t max_pedestrian_step_mm);

  RoadNetwork network;
  RoadFootprint footprint;
  NarrowSections narrow_sections;
  /// Between a pedestrian's centre and a vehicle's body.
  int32_t clearance_mm;
  /// The body, grown by that clearance.
  PathProfile body_profile;
  /// Covers every position from which one step of a pedestrian reaches `body_profile`.
  PathProfile reach_profile;
  /// The lane; at least as wide as `reach_profile`.
  PathProfile lane_profile;
  /// Bounds the distance between a pedestrian and a vehicle or spawn point that affect each other.
  int32_t pedestrian_range_mm = 0;
};

}  // namespace throng
