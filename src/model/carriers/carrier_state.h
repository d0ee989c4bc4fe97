#pragma once

#include "entity/tally_kind.h"
#include "world/carriers.h"
#include "world/service.h"

// The states of passengers, stops and cabins in an Entity. A bus has the state of a vehicle.
// A passenger keeps the ID, the cohort and the speed of its pedestrian:
//   progress  the ID of its carrier
//   heading   the Entity::stage with which it walks on
//   stage     kRidingStage or kAlightingStage
//   location  in kAlightingStage: the cell of its alighting point
//   timer     in kAlightingStage: the tick since which it has had no route from there, or 0
// A cabin:
//   stage     a CabinStage
//   progress  the seconds of travel from the `from` door
//   timer     at the `to` door: the tick from which it may leave

namespace throng {

inline constexpr uint8_t kRidingStage = Entity::kPassengerStage;
/// It has left its carrier, and waits at its alighting point for free space. It is not wide from the next
/// decision on.
inline constexpr uint8_t kAlightingStage = Entity::kPassengerStage + 1;

enum class CabinStage : uint8_t { kAtFrom, kCarrying, kAtTo, kReturning };

struct StopState {
  /// The carrier that loads, or kNoIndex.
  EntityId carrier_id = kNoIndex;
  /// The pedestrian that boards it at the end of this second, or kNoIndex.
  EntityId invited_id = kNoIndex;
  /// The end of that carrier's dwell.
  Tick departure_tick = 0;
  /// The decisions that pass before the next invitation.
  uint16_t pause_seconds = 0;
};

inline StopState decode_stop(const Entity& stop) {
  return {stop.location, stop.progress, stop.timer, stop.speed};
}

inline void encode_stop(const StopState& state, Entity& stop) {
  stop.location = state.carrier_id;
  stop.progress = state.invited_id;
  stop.timer = state.departure_tick;
  stop.speed = state.pause_seconds;
}

/// The Entity::flags of a stop, a cabin and a bus.
inline constexpr uint8_t kCarrierFlags =
    static_cast<uint8_t>(EntityKind::kVehicleSpawnPoint) | Entity::kWideFlag;

inline uint64_t get_tally_index(const CarrierService& service) {
  return make_service_index(service.is_lift() ? ServiceKind::kLift : ServiceKind::kShuttle, service.index);
}

}  // namespace throng
