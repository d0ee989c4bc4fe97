#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "world/entity_class.h"

// Persons and households (docs/households.md). The model and the readers of stored runs share this.

namespace throng {

/// The most persons that one origin holds.
inline constexpr uint32_t kMaxOriginPersonCount = UINT16_MAX;

/// The persons of one census row, or of a source with a `departure`. They have consecutive IDs, divide evenly
/// into households, and depart in that order.
struct HouseholdRow {
  EntityId first_id = 0;
  uint32_t person_count = 0;
  /// From 1 to `person_count`, unless that is 0.
  uint32_t household_count = 0;

  /// The ID of the first person of `household`, which may be `household_count`.
  EntityId get_first_id(uint32_t household) const {
    return first_id + static_cast<uint32_t>(uint64_t{household} * person_count / household_count);
  }

  uint32_t count_members(uint32_t household) const {
    return get_first_id(household + 1) - get_first_id(household);
  }

  /// The household of the person `id` of this row.
  uint32_t find_household(EntityId id) const {
    return static_cast<uint32_t>(((uint64_t{id} - first_id + 1) * household_count - 1) / person_count);
  }
};

/// The index in `rows`, which ascend by ID, of the row of the person `id`; kNoIndex if none has that person.
inline uint32_t find_household_row(std::span<const HouseholdRow> rows, EntityId id) {
  const auto next = std::ranges::upper_bound(rows, id, {}, &HouseholdRow::first_id);
  if (next == rows.begin() || id - next[-1].first_id >= next[-1].person_count) return kNoIndex;
  return static_cast<uint32_t>(next - rows.begin() - 1);
}

/// The persons in the car `id`: its household, or one if it is in none of `rows`.
inline uint32_t count_car_occupants(std::span<const HouseholdRow> rows, EntityId id) {
  const uint32_t row = find_household_row(rows, id);
  return row == kNoIndex ? 1 : rows[row].count_members(rows[row].find_household(id));
}

/// The Entity::progress of a car origin has its remaining persons above this many bits, and the index of its
/// next birth in them. The remaining persons of a pedestrians' origin are its Entity::speed.
inline constexpr int kCarOriginBirthBitCount = 16;

/// The index of the next birth of a spawn point or origin of any class.
inline uint32_t get_next_birth(const Entity& spawn_point) {
  return get_entity_class(spawn_point) == EntityClass::kCarOrigin
             ? spawn_point.progress % (1U << kCarOriginBirthBitCount)
             : spawn_point.progress;
}

constexpr bool is_origin(EntityClass entity_class) {
  return entity_class == EntityClass::kOrigin || entity_class == EntityClass::kCarOrigin;
}

/// The persons in an agent, or still at home at an origin; zero for any other entity.
inline uint32_t count_stored_persons(std::span<const HouseholdRow> rows, const Entity& entity) {
  switch (get_entity_class(entity)) {
    case EntityClass::kPedestrian:
    case EntityClass::kPassenger:
      return 1;
    case EntityClass::kVehicle:
      return count_car_occupants(rows, entity.id);
    case EntityClass::kOrigin:
      return entity.speed;
    case EntityClass::kCarOrigin:
      return entity.progress >> kCarOriginBirthBitCount;
    default:
      return 0;
  }
}

}  // namespace throng
