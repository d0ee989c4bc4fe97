#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "world/entity.h"

// Entity::get_kind has two bits, whose meaning is fixed by stored runs. A class refines a kind by a range of
// IDs, so a stored entity's class is known without its world file. A class never changes its range.

namespace throng {

enum class EntityClass : uint8_t {
  kPedestrian,
  kVehicle,
  kPedestrianSpawnPoint,
  kOrigin,
  kExitCounter,
  kFlowCounter,
  kVehicleSpawnPoint,
  kSignal,
};

struct EntityClassInfo {
  EntityClass entity_class;
  /// As the column `kind` of exports shows it.
  std::string_view name;
  EntityKind kind;
  /// The class has the IDs of `kind` from this one up to the next class of that kind.
  EntityId first_id;
};

/// Indexed by EntityClass. The classes of one kind are in ascending order of `first_id`.
inline constexpr std::array kEntityClasses = {
    EntityClassInfo{EntityClass::kPedestrian, "pedestrian", EntityKind::kPedestrian, 0},
    EntityClassInfo{EntityClass::kVehicle, "vehicle", EntityKind::kVehicle, 0},
    EntityClassInfo{EntityClass::kPedestrianSpawnPoint, "spawn point", EntityKind::kPedestrianSpawnPoint, 0},
    EntityClassInfo{EntityClass::kOrigin, "origin", EntityKind::kPedestrianSpawnPoint, 0xC0000000},
    EntityClassInfo{EntityClass::kExitCounter, "exit counter", EntityKind::kPedestrianSpawnPoint, 0xE0000000},
    EntityClassInfo{EntityClass::kFlowCounter, "flow counter", EntityKind::kPedestrianSpawnPoint, 0xE8000000},
    EntityClassInfo{EntityClass::kVehicleSpawnPoint, "vehicle spawn point", EntityKind::kVehicleSpawnPoint,
                    0xF0000000},
    EntityClassInfo{EntityClass::kSignal, "signal", EntityKind::kVehicleSpawnPoint, 0xF8000000},
};

static_assert([] {
  for (size_t index = 0; index < kEntityClasses.size(); ++index) {
    const EntityClassInfo& info = kEntityClasses[index];
    if (static_cast<size_t>(info.entity_class) != index) return false;
    for (size_t earlier = 0; earlier < index; ++earlier) {
      if (kEntityClasses[earlier].kind == info.kind && kEntityClasses[earlier].first_id >= info.first_id)
        return false;
    }
  }
  return true;
}());

template <typename Value>
struct ByEntityClass : std::array<Value, kEntityClasses.size()> {
  Value& get(EntityClass entity_class) { return (*this)[static_cast<size_t>(entity_class)]; }
  const Value& get(EntityClass entity_class) const { return (*this)[static_cast<size_t>(entity_class)]; }
};

constexpr const EntityClassInfo& get_class_info(EntityClass entity_class) {
  return kEntityClasses[static_cast<size_t>(entity_class)];
}

inline EntityClass get_entity_class(const Entity& entity) {
  EntityClass entity_class = EntityClass::kPedestrian;
#pragma GCC unroll 16
  for (const EntityClassInfo& info : kEntityClasses) {
    if (info.kind == entity.get_kind() && info.first_id <= entity.id) entity_class = info.entity_class;
  }
  return entity_class;
}

}  // namespace throng
