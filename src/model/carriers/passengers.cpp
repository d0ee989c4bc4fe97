#include "model/carriers/passengers.h"

#include "model/births/birth_subsystem.h"
#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/vehicle/vehicle_subsystem.h"
#include "spatial/plane_geometry.h"
#include "world/driving_parameters.h"

namespace throng {
namespace {

/// A passenger counts as trapped after this long without a route at its alighting point. Until then it is
/// active, so that it alights before the run ends if others can step aside.
constexpr Tick kAlightingTimeoutTicks = 30 * kTicksPerSecond;

Entity make_passenger(const CarrierCall& call, const Entity& pedestrian, EntityId carrier_id) {
  // After a shuttle, none of its other stops is pending.
  const uint32_t next_stage = call.carriers.find_carrier_service(carrier_id).is_lift()
                                  ? pedestrian.stage
                                  : call.get_population().cohorts[pedestrian.cohort].via_count;
  return {.id = pedestrian.id,
          .position = pedestrian.position,
          .progress = carrier_id,
          .speed = pedestrian.speed,
          .cohort = pedestrian.cohort,
          .heading = static_cast<uint8_t>(next_stage),
          .stage = kRidingStage,
          .flags = static_cast<uint8_t>(EntityKind::kVehicle) | Entity::kWideFlag};
}

/// Whether `carrier` is a bus that has no route to its destination.
bool is_carrier_trapped(const CarrierService& service, const Entity& carrier) {
  return carrier.is_trapped() && !is_at_destination(service, carrier) &&
         carrier.cohort == service.first_leg_cohort + service.get_destination_leg();
}

void follow_carrier(const CarrierCall& call, Entity& passenger) {
  const Entity* carrier = call.index.find_carrier(passenger.progress);
  if (carrier == nullptr) return;
  const CarrierService& service = call.carriers.find_carrier_service(carrier->id);
  passenger.position = carrier->position;
  passenger.flags &= ~Entity::kTrappedFlag;
  if (is_carrier_trapped(service, *carrier)) passenger.flags |= Entity::kTrappedFlag;
  if (!is_at_destination(service, *carrier) || call.tick / kTicksPerSecond % service.boarding_seconds != 0 ||
      call.index.find_riders(carrier->id).front().entity->id != passenger.id)
    return;
  const AlightingPoint& point =
      call.carriers.get_points(service)[(carrier->id - service.first_carrier_id) % service.point_count];
  passenger.position = point.position;
  passenger.location = point.cell;
  passenger.stage = kAlightingStage;
}

/// Whether a birth, or a passenger with a lower ID, may take the space of `passenger` in this step.
bool has_prior_rival(const PedestrianCall& call, const Entity& passenger) {
  const int64_t range_mm = 2 * int64_t{call.rules.world->get_header().max_radius_mm};
  return std::ranges::any_of(call.buffers.context.grid.get_spawn_points(), [&](const Entity* rival) {
    return (rival->is_passenger() ? rival->id < passenger.id : is_birth_point(get_entity_class(*rival))) &&
           rival->position.z == passenger.position.z &&
           compute_squared_distance(get_plane_position(*rival), get_plane_position(passenger)) <
               range_mm * range_mm;
  });
}

bool has_closure_change(const CarrierCall& call) {
  const Router& router = *call.rules.router;
  return call.tick > 0 && &router.get_closure_state(call.tick) != &router.get_closure_state(call.tick - 1);
}

/// Sets Entity::kTrappedFlag of `passenger`, which has no space to alight, once the router has found no route
/// for `pedestrian`, its state after alighting, for kAlightingTimeoutTicks. It reads no other entity.
void update_blocked_passenger(const PedestrianCall& call, Entity pedestrian, Entity& passenger) {
  pedestrian.speed = passenger.speed;
  call.table.router->steer_agents(call.tick, call.table.get_section<PedestrianSubsystem>(), {&pedestrian, 1},
                                  call.buffers.routes);
  passenger.flags &= ~Entity::kTrappedFlag;
  if (!pedestrian.is_trapped()) {
    passenger.timer = 0;
  } else if (passenger.timer == 0) {
    passenger.timer = call.tick;
  } else if (call.tick >= passenger.timer + kAlightingTimeoutTicks) {
    passenger.flags |= Entity::kTrappedFlag;
  }
}

void try_alight(const CarrierCall& call, Entity& passenger) {
  const PedestrianCall pedestrian_call(call);
  Entity pedestrian = {.id = passenger.id,
                       .position = passenger.position,
                       .location = passenger.location,
                       .cohort = passenger.cohort,
                       .stage = passenger.heading};
  if (has_prior_rival(pedestrian_call, passenger) || !has_free_space(pedestrian_call, pedestrian)) {
    if (is_decision_tick(call.tick) || has_closure_change(call))
      update_blocked_passenger(pedestrian_call, pedestrian, passenger);
    return;
  }
  initialize_pedestrian(call.rules, call.tick + 1, pedestrian);
  // Its pre-movement is over.
  pedestrian.timer = 0;
  call.tally_service(TallyKind::kServiceAlightings, call.carriers.find_carrier_service(passenger.progress));
  passenger = pedestrian;
}

}  // namespace

void board_pedestrians(const CarrierCall& call) {
  const World& world = *call.rules.world;
  for (uint32_t index = 0; index < call.owned.size(); ++index) {
    Entity& next = call.output.next[index];
    const uint32_t stop = find_applied_stop(world, next, call.tick + 1);
    if (stop == kNoIndex) continue;
    next.flags |= Entity::kWideFlag;
    const Entity* stop_entity = call.index.find_stop(stop);
    if (stop_entity == nullptr || decode_stop(*stop_entity).invited_id != next.id ||
        std::ranges::count(call.output.removed_indices, index) > 0)
      continue;
    next = make_passenger(call, next, decode_stop(*stop_entity).carrier_id);
    call.tally_service(TallyKind::kServiceBoardings, call.carriers.get_stop_service(stop));
  }
}

void reset_applicant_flags(const CarrierCall& call) {
  const VehicleRules& vehicles = get_vehicle_rules(call.rules);
  for (const uint32_t index : call.workspace.wide_indices) {
    if (index >= call.owned.size()) break;
    Entity& next = call.output.next[index];
    if (find_applied_stop(*call.rules.world, call.owned[index], call.tick) != kNoIndex &&
        !(vehicles.has_lanes() && vehicles.is_on_lanes(next.position, call.tick)))
      next.flags &= ~Entity::kWideFlag;
  }
}

void step_passenger(const CarrierCall& call, uint32_t index) {
  Entity& passenger = call.output.next[index];
  if (passenger.stage == kRidingStage) {
    if (is_decision_tick(call.tick)) follow_carrier(call, passenger);
    // Its bus may have a route again, and the run must go on until the next decision shows that.
    if (passenger.is_trapped() && has_closure_change(call)) passenger.flags &= ~Entity::kTrappedFlag;
  } else if (!passenger.is_wide()) {
    try_alight(call, passenger);
  } else if (is_decision_tick(call.tick + 1)) {
    passenger.flags &= ~Entity::kWideFlag;
  }
  call.tally_remaining_entity(passenger);
}

}  // namespace throng
