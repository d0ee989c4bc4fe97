#include "world/population.h"

namespace throng {

uint32_t Population::find_home_flow(EntityId id) const {
  if (id >= kFirstCarOriginId) return get_car_origin(id).flow;
  const uint32_t row = find_household_row(origin_rows, id);
  const uint32_t home_count = home_offsets[row + 1] - home_offsets[row];
  return home_flows[home_offsets[row] + origin_rows[row].find_household(id) % home_count];
}

uint32_t Population::count_agents(const Entity& entity) const {
  switch (get_entity_class(entity)) {
    case EntityClass::kPedestrian:
    case EntityClass::kVehicle:
    case EntityClass::kPassenger:
      return 1;
    case EntityClass::kPedestrianSpawnPoint:
    case EntityClass::kOrigin:
      return get_spawn_point(entity.id).birth_count - entity.progress;
    case EntityClass::kVehicleSpawnPoint:
      return cohorts[entity.cohort].count - entity.progress;
    case EntityClass::kCarOrigin:
      return get_car_origin(entity.id).birth_count - get_next_birth(entity);
    default:
      return 0;
  }
}

uint32_t Population::count_persons(const Entity& entity) const {
  if (entity.is_agent()) return 1 + count_passengers(entity);
  return get_entity_class(entity) == EntityClass::kCarOrigin ? count_stored_persons(origin_rows, entity)
                                                             : count_agents(entity);
}

}  // namespace throng
