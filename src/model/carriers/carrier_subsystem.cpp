#include "model/carriers/carrier_subsystem.h"

#include "model/carriers/buses.h"
#include "model/carriers/cabins.h"
#include "model/carriers/passengers.h"
#include "model/carriers/stop_queues.h"
#include "model/carriers/stops.h"
#include "model/vehicle/vehicle_subsystem.h"
#include "model/vehicle/vehicle_tables.h"
#include "routing/route_state.h"
#include "spatial/heading.h"
#include "world/stop_queue.h"

namespace throng {
namespace {

/// A pedestrian waits for a service within the first of these distances from its stop, and within the second
/// while it advances at less than half of its free speed.
constexpr int32_t kWaitingRangeMm = 3000;
constexpr int32_t kQueueRangeMm = 50'000;
/// The stall timeout assumes that an empty bus covers the straight distance of its legs at this speed.
constexpr uint64_t kSlowBusMmPerTick = 500;

bool is_waiting_at_stop(const CarrierService& service, const CarrierStop& stop, const Entity& pedestrian,
                        Tick tick) {
  if (is_pausing(pedestrian, tick)) return true;
  const float step_mm = compute_dot(get_heading_vector(pedestrian.heading),
                                    {static_cast<float>(pedestrian.vx), static_cast<float>(pedestrian.vy)});
  const bool is_slow = 2 * kTicksPerSecond * step_mm < static_cast<float>(pedestrian.speed);
  const int32_t range_mm = is_slow ? kQueueRangeMm : kWaitingRangeMm;
  return has_started(pedestrian, tick) &&
         stop.box.get_widened(range_mm - (service.is_lift() ? 0 : kStopQueueMarginMm))
             .contains(pedestrian.position);
}

/// Tallies those who wait, and samples and regulates the queues of the shuttles' stops.
void update_queues(const CarrierCall& call) {
  static_assert(kCongestionLagTicks % kCongestionIntervalTicks == 0, "a table starts with a sampled step");
  const bool is_sample_due = is_congestion_sample_due(call.tick);
  for (uint32_t index = 0; index < call.owned.size(); ++index) {
    // The router has not steered the committed state of tick 0.
    const Entity& entity = call.tick == 0 ? call.output.next[index] : call.owned[index];
    if (entity.get_kind() != EntityKind::kPedestrian) continue;
    const uint32_t stop = find_target_stop(call.get_population(), entity);
    if (stop == kNoIndex) continue;
    const CarrierService& service = call.carriers.get_stop_service(stop);
    if (is_waiting_at_stop(service, call.carriers.stops[stop], entity, call.tick))
      call.tally_service(TallyKind::kServiceWaiting, service);
    if (!is_sample_due || service.is_lift()) continue;
    call.output.congestion_sums.add_term(
        make_congestion_key(CarrierSubsystem::kId, make_queue_key(call, stop, entity)), 1);
    pause_behind_queue(call, stop, call.output.next[index]);
  }
}

/// The rules of vehicles have tallied the buses as remaining, but only persons keep a run going.
void discount_buses(const StepCall& call) {
  StepTally& tally = call.output.tally;
  call.visit_owned(EntityClass::kBus, [&](uint32_t index) {
    --(call.output.next[index].is_trapped() ? tally.trapped_spawn_point_count : tally.active_count);
  });
}

void decide_services(const CarrierCall& call) {
  static_assert(is_service_sample_due(kTicksPerDecision) &&
                kCongestionIntervalTicks % kTicksPerDecision == 0);
  update_queues(call);
  reset_applicant_flags(call);
  call.visit_owned(EntityClass::kCarrierStop,
                   [&](uint32_t index) { decide_stop(call, call.output.next[index]); });
  call.visit_owned(EntityClass::kCabin, [&](uint32_t index) { decide_cabin(call, call.output.next[index]); });
  call.visit_owned(EntityClass::kBus, [&](uint32_t index) { decide_bus(call, index); });
}

}  // namespace

CarrierSubsystem::CarrierSubsystem(const RunRules& rules)
    : rules_(rules), carriers_(rules.world->get_carriers()), ranges_(*rules.world) {}

Reach CarrierSubsystem::get_reach() const {
  Reach reach = {.max_wide_displacement_mm = ranges_.get_jump_mm(), .wide_jump_mm = ranges_.get_jump_mm()};
  for (const VehicleReadZone& zone : ranges_.get_applicant_zones())
    reach.wide_pedestrian_range_mm = std::max(reach.wide_pedestrian_range_mm, zone.range_mm);
  reach.wide_range_mm = reach.wide_pedestrian_range_mm;
  for (const VehicleReadZone& zone : ranges_.get_traffic_zones())
    reach.wide_range_mm = std::max(reach.wide_range_mm, zone.range_mm);
  return reach;
}

bool CarrierSubsystem::has_wide_reads(const Box3& box) const {
  return std::ranges::any_of(ranges_.get_boxes(), [&](const Box3& own) {
    return own.get_grown(kInteractionRangeMm).intersects(box);
  });
}

uint64_t CarrierSubsystem::get_max_wait_ticks() const {
  uint64_t max_ticks = 0;
  for (const CarrierService& service : carriers_.services) {
    uint64_t ticks =
        uint64_t{service.dwell_seconds + service.boarding_seconds + service.travel_seconds} * kTicksPerSecond;
    if (!service.is_lift()) {
      const VehicleCodec& codec = get_vehicle_rules(rules_).get_tables(0).codec;
      Box3 box = kEmptyBox;
      for (uint32_t leg = 0; leg <= service.get_depot_leg(); ++leg)
        box = box.get_union(make_point_box(codec.get_flow(service.first_leg_cohort + leg).position));
      ticks += (box.max.x - box.min.x + box.max.y - box.min.y) / kSlowBusMmPerTick;
    }
    max_ticks = std::max(max_ticks, ticks);
  }
  return max_ticks;
}

void CarrierSubsystem::create_entities(const Box3& box, std::vector<Entity>& entities) const {
  const auto add_entity = [&](const Entity& entity) {
    if (box.contains(entity.position)) entities.push_back(entity);
  };
  for (uint32_t stop = 0; stop < carriers_.stops.size(); ++stop) {
    Entity entity = {
        .id = kFirstStopId + stop, .position = carriers_.stops[stop].position, .flags = kCarrierFlags};
    encode_stop({}, entity);
    add_entity(entity);
  }
  for (const CarrierService& lift : carriers_.get_lifts()) {
    add_entity({.id = lift.first_carrier_id,
                .position = carriers_.stops[lift.first_stop].position,
                .flags = kCarrierFlags});
  }
  for (const CarrierService& shuttle : carriers_.get_shuttles()) {
    for (uint32_t number = 0; number < shuttle.carrier_count; ++number)
      add_entity(make_initial_bus(rules_, shuttle, number));
  }
}

void CarrierSubsystem::step_entities(const StepCall& step_call) const {
  if (carriers_.services.empty()) return;
  CarrierIndex& index = step_call.get_buffers<CarrierSubsystem>();
  const CarrierCall call = {step_call, carriers_, index, step_call.table.get_section<CarrierSubsystem>()};
  discount_buses(call);
  if (is_decision_tick(call.tick)) {
    index.load_entities(call);
    decide_services(call);
  } else if (is_decision_tick(call.tick + 1)) {
    index.load_entities(call);
    for (const CarrierIndex::Entry& stop : index.get_stops())
      call.output.vehicle_positions.push_back(stop.entity->position);
    board_pedestrians(call);
  }
  call.visit_owned(EntityClass::kPassenger, [&](uint32_t passenger) { step_passenger(call, passenger); });
}

Bytes CarrierSubsystem::encode_section(const SectionEncodeCall& call) const {
  return carriers_.get_shuttles().empty() ? Bytes() : encode_stop_demand(carriers_, call.sums);
}

std::shared_ptr<const void> CarrierSubsystem::load_section(const SectionLoadCall& call) const {
  return std::make_shared<const Table>(decode_stop_demand(call.bytes));
}

}  // namespace throng
