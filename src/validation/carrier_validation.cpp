#include "validation/carrier_validation.h"

#include "scenario/scenario_limits.h"
#include "validation/requirements.h"
#include "world/road_network.h"

namespace throng {
namespace {

void validate_service(const World& world, uint32_t service_index) {
  const Carriers& carriers = world.get_carriers();
  const CarrierService& service = carriers.services[service_index];
  THRONG_REQUIRE(service.closable == world.get_closables().get_carrier_closable(service_index));
  THRONG_REQUIRE(service.stop_count > 0 &&
                 is_range(service.first_stop, service.stop_count, carriers.stops.size()));
  THRONG_REQUIRE(service.point_count > 0 &&
                 is_range(service.first_point, service.point_count, carriers.alighting_points.size()));
  for (const uint32_t seconds : {service.boarding_seconds, service.dwell_seconds})
    THRONG_REQUIRE(seconds > 0 && seconds <= kMaxCarrierSeconds);
  for (const CarrierStop& stop : carriers.get_stops(service)) THRONG_REQUIRE(stop.service == service_index);
}

void validate_lifts(const World& world) {
  for (uint32_t index = 0; const CarrierService& lift : world.get_carriers().get_lifts()) {
    THRONG_REQUIRE(lift.index == index && lift.first_stop == index && lift.stop_count == 1);
    THRONG_REQUIRE(lift.first_carrier_id == Entity::kFirstCabinId + index && lift.carrier_count == 1);
    THRONG_REQUIRE(lift.travel_seconds > 0 && lift.travel_seconds <= kMaxCarrierSeconds);
    THRONG_REQUIRE(world.get_bounds().contains(lift.to_door));
    ++index;
  }
}

void validate_shuttles(const World& world) {
  const Population& population = world.get_population();
  const RoadNetwork network = view_road_network(world.get_file());
  for (EntityId next_id = Entity::kFirstBusId;
       const CarrierService& shuttle : world.get_carriers().get_shuttles()) {
    THRONG_REQUIRE(shuttle.first_carrier_id == next_id && shuttle.carrier_count > 0);
    THRONG_REQUIRE(is_range(next_id - Entity::kFirstBusId, shuttle.carrier_count, kMaxCarrierCount));
    next_id += shuttle.carrier_count;
    THRONG_REQUIRE(shuttle.startable < world.get_start_ticks().size());
    THRONG_REQUIRE(
        shuttle.first_leg_cohort >= population.first_vehicle_cohort &&
        is_range(shuttle.first_leg_cohort, shuttle.get_depot_leg() + 1, population.cohorts.size()));
    const uint32_t depot_flow =
        shuttle.first_leg_cohort + shuttle.get_depot_leg() - population.first_vehicle_cohort;
    THRONG_REQUIRE(depot_flow < network.flows.size() && network.flows[depot_flow].origins.count > 0);
    for (const Cohort& leg :
         population.cohorts.subspan(shuttle.first_leg_cohort, shuttle.get_depot_leg() + 1))
      THRONG_REQUIRE(leg.is_households == 0);
  }
}

/// The stops of a cohort are all those of one shuttle, in order, and are its last vias.
void validate_stop_vias(const World& world, const Cohort& cohort) {
  const Carriers& carriers = world.get_carriers();
  const std::span<const Via> vias = world.get_population().get_vias(cohort);
  const std::span<const Via> stops(std::ranges::find_if(vias, &Via::is_stop), vias.end());
  if (stops.empty()) return;
  THRONG_REQUIRE(stops.front().stop < carriers.stops.size());
  const CarrierService& shuttle = carriers.get_stop_service(stops.front().stop);
  THRONG_REQUIRE(!shuttle.is_lift() && stops.size() == shuttle.stop_count);
  for (uint32_t stop = shuttle.first_stop; const Via& via : stops) THRONG_REQUIRE(via.stop == stop++);
}

}  // namespace

void validate_carriers(const World& world) {
  const Carriers& carriers = world.get_carriers();
  const Mesh& mesh = world.get_mesh();
  THRONG_REQUIRE(carriers.services.size() == world.get_closables().carrier_service_count);
  for (uint32_t service = 0; service < carriers.services.size(); ++service) validate_service(world, service);
  validate_lifts(world);
  validate_shuttles(world);
  for (uint32_t index = 0; const CarrierStop& stop : carriers.stops) {
    THRONG_REQUIRE(stop.service < carriers.services.size() && stop.zone < world.get_header().zone_count);
    const CarrierService& service = carriers.services[stop.service];
    THRONG_REQUIRE(index++ - service.first_stop < service.stop_count);
    THRONG_REQUIRE(kEverywhere.get_intersection(stop.box) == stop.box && stop.box.contains(stop.position));
    THRONG_REQUIRE(world.get_bounds().contains(stop.position));
  }
  for (const AlightingPoint& point : carriers.alighting_points) {
    THRONG_REQUIRE(point.cell < mesh.cells.size() && world.get_bounds().contains(point.position));
    THRONG_REQUIRE(mesh.contains_point(point.cell, {point.position.x, point.position.y}));
  }
  for (const Cohort& cohort : world.get_population().cohorts) validate_stop_vias(world, cohort);
}

}  // namespace throng
