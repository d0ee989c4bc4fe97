#include "model/carriers/carrier_index.h"

#include "model/vehicle/vehicle.h"
#include "routing/route_state.h"
#include "world/mesh_walk.h"

namespace throng {
namespace {

/// The leg at whose end `bus` stands, or kNoIndex.
uint32_t find_finished_leg(const CarrierService& shuttle, const Entity& bus) {
  return is_at_stop(bus) ? bus.cohort - shuttle.first_leg_cohort : kNoIndex;
}

}  // namespace

uint32_t find_target_stop(const Population& population, const Entity& pedestrian) {
  const RouteState state = get_route_state(pedestrian);
  if (pedestrian.is_trapped()) return kNoIndex;
  if (state.has_lift()) return state.get_option();
  return state.has_zone != 0 ? population.find_pending_stop(pedestrian) : kNoIndex;
}

uint32_t find_applied_stop(const World& world, const Entity& entity, Tick tick) {
  if (entity.get_kind() != EntityKind::kPedestrian) return kNoIndex;
  const uint32_t index = find_target_stop(world.get_population(), entity);
  if (index == kNoIndex || !has_started(entity, tick)) return kNoIndex;
  const CarrierStop& stop = world.get_carriers().stops[index];
  const bool has_arrived = !is_walking(entity) || is_in_area(world.get_mesh(), entity.location,
                                                             world.get_closables().exit_count + stop.zone);
  return has_arrived && stop.box.contains(entity.position) ? index : kNoIndex;
}

uint32_t find_standing_stop(const CarrierService& service, const Entity& carrier) {
  if (service.is_lift())
    return carrier.stage == static_cast<uint8_t>(CabinStage::kAtFrom) ? service.first_stop : kNoIndex;
  const uint32_t leg = find_finished_leg(service, carrier);
  return leg < service.stop_count ? service.first_stop + leg : kNoIndex;
}

bool is_at_destination(const CarrierService& service, const Entity& carrier) {
  return service.is_lift() ? carrier.stage == static_cast<uint8_t>(CabinStage::kAtTo)
                           : find_finished_leg(service, carrier) == service.get_destination_leg();
}

void CarrierIndex::load_entities(const StepCall& call) {
  const std::array lists = {&stops_, &carriers_, &standing_, &applicants_, &riders_};
  for (std::vector<Entry>* list : lists) list->clear();
  const bool is_decision = is_decision_tick(call.tick);
  for (const uint32_t source : is_decision ? call.workspace.wide_indices : call.workspace.traffic_indices) {
    const Entity& entity =
        source < call.owned.size() ? call.owned[source] : call.halo[source - call.owned.size()];
    if (entity.id >= kFirstStopId && get_entity_class(entity) == EntityClass::kCarrierStop) {
      stops_.push_back({entity.id - kFirstStopId, &entity});
    } else if (is_decision) {
      add_decision_entity(call, entity);
    }
  }
  for (std::vector<Entry>* list : lists)
    std::ranges::sort(*list, {}, [](const Entry& entry) { return std::pair(entry.key, entry.entity->id); });
}

void CarrierIndex::add_decision_entity(const StepCall& call, const Entity& entity) {
  const World& world = *call.rules.world;
  if (entity.is_passenger()) {
    if (entity.stage == kRidingStage) riders_.push_back({entity.progress, &entity});
  } else if (entity.is_carrier()) {
    carriers_.push_back({entity.id, &entity});
    const uint32_t stop = find_standing_stop(world.get_carriers().find_carrier_service(entity.id), entity);
    if (stop != kNoIndex) standing_.push_back({stop, &entity});
  } else if (const uint32_t stop = find_applied_stop(world, entity, call.tick); stop != kNoIndex) {
    applicants_.push_back({stop, &entity});
  }
}

}  // namespace throng
