#pragma once

#include <cstdint>
#include <type_traits>

#include "base/types.h"
#include "spatial/geometry.h"

namespace throng {

enum class EntityKind : uint8_t { kPedestrian, kVehicle, kPedestrianSpawnPoint, kVehicleSpawnPoint };

/// The complete state of an agent or a spawn point. The digest covers every byte, and every byte is stored.
/// A field costs storage in each tick in which it changes; `position` is predicted from the velocity.
struct Entity {
  static constexpr uint8_t kKindMask = 0x03;
  /// Entities up to the world's wide range away may read this one; only set where the world has lanes.
  static constexpr uint8_t kWideFlag = 0x04;
  /// The agent has no route to any open exit or to its destination.
  static constexpr uint8_t kTrappedFlag = 0x08;
  /// The `stage` of a vehicle that is on no lane. No earlier release stored this value for a vehicle.
  static constexpr uint8_t kParkedStage = 3;

  EntityId id = 0;
  Point3 position;
  /// The last displacement, in millimetres per tick.
  int16_t vx = 0;
  int16_t vy = 0;
  /// Pedestrian: mesh cell. Vehicle: lane.
  uint32_t location = 0;
  /// Pedestrian: route choice. Vehicle: offset along the lane. Spawn point: index of the next birth.
  uint32_t progress = 0;
  /// A tick that the rules remember, such as the arrival at a junction.
  uint32_t timer = 0;
  /// Pedestrian: free speed. Vehicle: current speed. In millimetres per second.
  uint16_t speed = 0;
  /// Index of the group, source or vehicle flow.
  uint16_t cohort = 0;
  uint8_t heading = 0;
  uint8_t stall = 0;
  /// Index of the pending `via` zone.
  uint8_t stage = 0;
  /// The kind and the flags above; the high four bits belong to the rules of the kind.
  uint8_t flags = 0;

  bool operator==(const Entity&) const = default;

  EntityKind get_kind() const { return static_cast<EntityKind>(flags & kKindMask); }
  bool is_agent() const { return get_kind() <= EntityKind::kVehicle; }
  bool is_wide() const { return (flags & kWideFlag) != 0; }
  bool is_trapped() const { return (flags & kTrappedFlag) != 0; }
  bool is_parked() const { return get_kind() == EntityKind::kVehicle && stage >= kParkedStage; }
};

static_assert(sizeof(Entity) == 40 && std::has_unique_object_representations_v<Entity>);

}  // namespace throng
