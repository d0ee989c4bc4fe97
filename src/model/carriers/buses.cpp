#include "model/carriers/buses.h"

#include "model/carriers/stops.h"
#include "model/vehicle/vehicle_parking.h"
#include "model/vehicle/vehicle_subsystem.h"

namespace throng {
namespace {

/// Whether `bus`, which stands at the end of a leg, is done there.
bool is_ready_to_leave(const CarrierCall& call, const CarrierService& shuttle, const Entity& bus) {
  const uint32_t stop = find_standing_stop(shuttle, bus);
  if (stop == kNoIndex) {
    return call.count_riders(bus.id) == 0 &&
           call.rules.definition.find_start_tick(shuttle.startable, call.tick) != kNoTick;
  }
  const Entity* stop_entity = call.index.find_stop(stop);
  if (stop_entity != nullptr && decode_stop(*stop_entity).carrier_id == bus.id)
    return is_loading_over(call, stop, decode_stop(*stop_entity));
  return call.is_closed(shuttle) || !call.demand.contains(stop);
}

/// The legs that `bus` may take after its present one, in the order of preference.
std::vector<uint32_t> list_next_legs(const CarrierCall& call, const CarrierService& shuttle,
                                     const Entity& bus) {
  const uint32_t load = call.count_riders(bus.id);
  const uint32_t present_leg = bus.cohort - shuttle.first_leg_cohort;
  const uint32_t tour_start = (bus.id - shuttle.first_carrier_id) % shuttle.stop_count;
  std::vector<uint32_t> legs;
  if (load < shuttle.capacity && !call.is_closed(shuttle)) {
    const uint32_t first_leg = present_leg < shuttle.stop_count ? present_leg + 1 : tour_start;
    for (uint32_t count = 0; count < shuttle.stop_count; ++count) {
      const uint32_t leg = (first_leg + count) % shuttle.stop_count;
      // An empty bus starts its next tour at once.
      if (leg == tour_start && load > 0) break;
      if (leg != present_leg && call.demand.contains(shuttle.first_stop + leg)) legs.push_back(leg);
    }
  }
  if (load > 0) legs.push_back(shuttle.get_destination_leg());
  return legs;
}

}  // namespace

Entity make_initial_bus(const RunRules& rules, const CarrierService& shuttle, uint32_t number) {
  const VehicleRules::Tables& tables = get_vehicle_rules(rules).get_tables(0);
  const auto cohort = static_cast<uint16_t>(shuttle.first_leg_cohort + shuttle.get_depot_leg());
  const VehicleFlow& flow = tables.codec.get_flow(cohort);
  const VehicleOrigin& origin = tables.network.get_origins(flow).front();
  Vehicle bus = {.id = shuttle.first_carrier_id + number,
                 .lane = tables.network.streets[origin.street].lanes.first,
                 .offset_mm = origin.offset_mm,
                 .length_mm = flow.vehicle_length_mm,
                 .destination = flow.destination,
                 .cohort = cohort,
                 .flags = kCarrierFlags | kAtStopFlag};
  leave_lane(tables.network, 0, bus);
  Entity entity;
  tables.codec.encode_vehicle(bus, 0, entity);
  return entity;
}

void decide_bus(const CarrierCall& call, uint32_t index) {
  const Entity& committed = call.owned[index];
  Entity& next = call.output.next[index];
  const CarrierService& shuttle = call.carriers.find_carrier_service(committed.id);
  const bool is_standing = is_at_stop(committed);
  if (is_standing ? !is_ready_to_leave(call, shuttle, committed) : !next.is_trapped()) return;
  const std::vector<uint32_t> legs = list_next_legs(call, shuttle, committed);
  if (legs.empty()) return;
  const RoadConditions conditions(get_vehicle_rules(call.rules).get_tables(call.tick),
                                  call.table.get_section<VehicleSubsystem>(), call.tick);
  Vehicle bus = conditions.codec.decode_vehicle(next, call.tick + 1);
  bus.set_flag(kAtStopFlag, false);
  for (const uint32_t leg : legs) {
    bus.cohort = static_cast<uint16_t>(shuttle.first_leg_cohort + leg);
    bus.destination = conditions.codec.get_flow(bus.cohort).destination;
    update_trapped_flag(conditions, bus);
    if (!bus.has_flag(Entity::kTrappedFlag)) break;
  }
  // Without any route, an empty bus stays as it is, and a loaded one waits for one to its destination.
  if (bus.has_flag(Entity::kTrappedFlag) && call.count_riders(bus.id) == 0) return;
  if (is_standing) call.tally_departure(shuttle, bus.id);
  conditions.codec.encode_vehicle(bus, call.tick + 1, next);
}

}  // namespace throng
