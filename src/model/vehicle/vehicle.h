#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "spatial/plane.h"
#include "world/entity.h"
#include "world/population.h"
#include "world/random.h"
#include "world/road_network.h"

// The state of a vehicle in an Entity:
//   location  a link, when the vehicle takes no turn after it; otherwise the link count plus the turn
//   progress  the offset along the link, which continues along the turn
//   timer     kWaiting: the tick of arrival at the junction; kAdmitted: the rank, lowest first
//   stage     VehicleStage
//   stall     how long pedestrians have held it up (crossing.cpp)
//   heading   how long a few of them have blocked it since `stall` reached its maximum, or it has sealed a
//   passage
// A spawn point uses `location` for the turn of its next birth, `stage` and `stall`.

namespace throng {

enum class VehicleStage : uint8_t {
  /// A vehicle that is not the first on its link to need admission, or a spawn point with no birth due.
  kIdle,
  /// A vehicle that requests admission to the junction, or a spawn point whose lane is occupied.
  kWaiting,
  /// A vehicle with room on the link after the junction, or a spawn point with room for a birth.
  kAdmitted,
};

/// No open route leads to the destination.
inline constexpr uint8_t kNoRouteFlag = 0x10;
/// It is trapped, and is in the way of a pedestrian or of a vehicle that can arrive.
inline constexpr uint8_t kObstructingFlag = 0x20;
/// It cannot move until a road or an exit opens.
inline constexpr uint8_t kImmobileFlag = 0x40;
/// Trapped vehicles block all routes to its destination, and it drives to Destination::fallback.
inline constexpr uint8_t kUsesFallbackFlag = 0x80;

inline constexpr RandomPurpose kDawdlePurpose = offset_purpose(RandomPurpose::kVehicleRules, 0);
inline constexpr RandomPurpose kTurnPurpose = offset_purpose(RandomPurpose::kVehicleRules, 1);
inline constexpr RandomPurpose kBirthOrderPurpose = offset_purpose(RandomPurpose::kVehicleRules, 2);
inline constexpr RandomPurpose kEvasionPurpose = offset_purpose(RandomPurpose::kVehicleRules, 3);
inline constexpr RandomPurpose kDriverPurpose = offset_purpose(RandomPurpose::kVehicleRules, 4);

/// The decoded state of a vehicle, or of the vehicle that a spawn point is about to create.
struct Vehicle {
  uint32_t link = 0;
  int32_t offset_mm = 0;
  uint32_t turn = kNoIndex;
  /// The speed, per tick.
  int32_t step_mm = 0;
  uint32_t timer = 0;
  EntityId id = 0;
  /// Its index among the owned entities, or kNoIndex.
  uint32_t owned_index = kNoIndex;
  uint16_t cohort = 0;
  VehicleStage stage = VehicleStage::kIdle;
  uint8_t stall = 0;
  uint8_t deadlock_count = 0;
  uint8_t flags = 0;

  bool has_flag(uint8_t flag) const { return (flags & flag) != 0; }
  void set_flag(uint8_t flag, bool value) { flags = value ? flags | flag : flags & ~flag; }
  /// Whether it is the next vehicle of a spawn point.
  bool is_birth() const { return id >= kFirstVehicleSpawnPointId; }
  bool can_arrive() const { return !has_flag(kNoRouteFlag | Entity::kTrappedFlag); }
  bool is_admitted() const { return stage == VehicleStage::kAdmitted; }
  /// Whether its destination is ahead on its link.
  bool is_arriving() const { return turn == kNoIndex && !has_flag(kNoRouteFlag); }

  bool precedes(const Vehicle& other) const {
    return timer != other.timer ? timer < other.timer : id < other.id;
  }
};

/// Converts from components ahead of and to the left of `segment`, and back.
inline FloatVector convert_from_lane(const LaneSegment& segment, FloatVector vector) {
  return {vector.x * segment.direction_x - vector.y * segment.direction_y,
          vector.x * segment.direction_y + vector.y * segment.direction_x};
}

inline FloatVector convert_to_lane(const LaneSegment& segment, FloatVector vector) {
  return {vector.x * segment.direction_x + vector.y * segment.direction_y,
          vector.y * segment.direction_x - vector.x * segment.direction_y};
}

/// The Krauss safe speed: from it a vehicle that brakes after `delay_ticks` stops within `gap_mm` plus the
/// braking distance of a leader at `leader_step_mm`.
inline int32_t compute_safe_step_mm(int32_t gap_mm, int32_t leader_step_mm, int32_t delay_ticks) {
  const double delay_term = kDecelerationMm * delay_ticks;
  const double square =
      delay_term * delay_term + 1.0 * leader_step_mm * leader_step_mm + 2.0 * kDecelerationMm * gap_mm;
  return static_cast<int32_t>(std::sqrt(std::max(square, 0.0)) - delay_term);
}

/// The longest step towards an obstacle. It never exceeds the gap, and closes a gap in finite time.
inline int32_t compute_approach_step_mm(int32_t gap_mm, int32_t leader_step_mm, int32_t delay_ticks) {
  constexpr int32_t kCreepStepMm = 20;
  // With the reaction time alone, a motorway lane would pass 2,800 vehicles per hour instead of 2,400.
  constexpr int32_t kMinHeadwayTicks = 15;
  const int32_t margin_mm =
      std::max(leader_step_mm * (kMinHeadwayTicks - kReactionTicks) - kVehicleSpacingMm, 0);
  return std::min(
      gap_mm, std::max(kCreepStepMm, compute_safe_step_mm(gap_mm - margin_mm, leader_step_mm, delay_ticks)));
}

/// Negative when the vehicle is already past the stop line.
inline int32_t compute_stop_step_mm(int32_t distance_mm) {
  return compute_approach_step_mm(distance_mm, 0, 1);
}

/// `distance_mm` is between centres. Negative when the vehicle is already too close.
inline int32_t compute_following_step_mm(int32_t distance_mm, const Vehicle& leader) {
  return compute_approach_step_mm(distance_mm - kVehicleSpacingMm, leader.step_mm, kReactionTicks);
}

}  // namespace throng
