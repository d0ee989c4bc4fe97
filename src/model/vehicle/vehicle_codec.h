#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/vehicle/vehicle.h"
#include "world/world.h"

// The state of a vehicle in an Entity. Only the position, the velocity and the flags change between
// decisions.
//   position  within kPositionToleranceMm of its centre on the path, so that its velocity rarely changes
//   flags     high 4 bits while it drives: the first step of this second that does not just add the velocity,
//             as the remainder of its tick; or 0
//   location  low 24 bits: the lane; high 8 bits: the planned turn or arrival
//   progress  the offset that the rear would have had at the last multiple of 80 ticks, at its present speed;
//   so it
//             rarely changes while that is constant
//   timer     low 16 bits: the grants, or the delay of a pending re-entry; 12 bits: the stop second;
//             high 4 bits: Vehicle::restriction
//   heading   Vehicle::detour
// The state of a spawn point:
//   progress         the index of its next vehicle
//   location, timer  16 bits for each pending birth: its origin, delay and speed
//   speed            4 bits for each pending birth: its lane
//   heading, stage   SpawnState::excluded_lanes

namespace throng {

/// A birth that a spawn point has decided for the current second.
struct PendingBirth {
  /// The delay of a birth that pedestrians prevent.
  static constexpr uint8_t kWaitingDelay = 15;
  static constexpr int32_t kFullSpeedShare = 255;

  /// An index in VehicleFlow::origins, and one in Street::lanes.
  uint8_t origin = 0;
  uint8_t lane = 0;
  /// The vehicle exists this many ticks after the decision tick; 0 if there is no birth.
  uint8_t delay_ticks = 0;
  /// The step is Street::max_step_mm times this over kFullSpeedShare.
  uint8_t speed_share = 0;
};

struct SpawnState {
  /// Bounds the origins of a flow, and the lanes of an origin, that a spawn point uses.
  static constexpr uint32_t kMaxIndexCount = 16;

  std::array<PendingBirth, 4> births;
  /// Bit i is set if the flow does not use lane i of its origins at present. The last bit stands for all
  /// further lanes.
  uint16_t excluded_lanes = 0;
};

SpawnState decode_spawn_state(const Entity& spawn_point);
void encode_spawn_state(const SpawnState& state, Entity& spawn_point);

inline constexpr int32_t kPositionToleranceMm = 15;
inline constexpr int kLinearEndShift = 4;
inline constexpr uint32_t kLaneBitCount = 24;

/// Whether the step of `vehicle` from `tick`, which is between decisions, only adds its velocity to its
/// position unless the closures change.
inline bool is_step_linear(const Entity& vehicle, Tick tick) {
  if (vehicle.is_parked()) return vehicle.stage == Entity::kParkedStage;
  return (vehicle.flags >> kLinearEndShift) - 1U >= tick % kTicksPerDecision;
}

inline uint32_t get_vehicle_lane(const Entity& vehicle) {
  return vehicle.location & ((1U << kLaneBitCount) - 1);
}

/// `tick` is always that of the state that contains the entity.
class VehicleCodec {
 public:
  /// `world` must outlive the codec. Throws InputError if it has more lanes than an Entity can address.
  explicit VehicleCodec(const World& world);

  const VehicleFlow& get_flow(uint16_t cohort) const { return network_.flows[cohort - first_cohort_]; }

  Vehicle decode_vehicle(const Entity& entity, Tick tick) const;

  /// Writes every field of `entity`, which is the vehicle's state in the tick before, or a default one.
  void encode_vehicle(const Vehicle& vehicle, Tick tick, Entity& entity) const;

  /// Changes the driving vehicle `entity` from the state of `tick`, which is between decisions, to the next.
  /// Returns the arrival that it reaches instead, or null.
  const Arrival* advance_entity(Tick tick, Entity& entity) const;

  /// The vehicle that `birth` of `spawn_point` creates, with the spawn point's ID.
  Vehicle make_birth(const Entity& spawn_point, const PendingBirth& birth) const;

  /// Appends the vehicle `entity`, or the births of the spawn point `entity`; nothing for a signal.
  void append_vehicles(const Entity& entity, Tick tick, std::vector<Vehicle>& vehicles) const;

 private:
  /// All but the plan.
  Vehicle decode_path(const Entity& entity, Tick tick) const;
  /// Sets the position, the velocity and the high flags of `entity`, which has those of the tick before.
  void encode_motion(const Vehicle& vehicle, Tick tick, Entity& entity) const;
  Point3 compute_parked_position(const Vehicle& vehicle) const;
  uint32_t encode_plan(const Vehicle& vehicle) const;
  void decode_plan(uint32_t plan, Vehicle& vehicle) const;

  RoadNetwork network_;
  uint32_t first_cohort_;
};

}  // namespace throng
