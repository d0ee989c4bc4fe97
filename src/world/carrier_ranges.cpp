#include "world/carrier_ranges.h"

#include "world/driving_parameters.h"
#include "world/gait.h"
#include "world/stop_queue.h"

namespace throng {
namespace {

/// Exceeds a pedestrian's step, with which it can become an applicant.
constexpr int32_t kApplicantMarginMm = 2 * kMaxClimbMm;

int32_t get_longest_side_mm(const Box3& box) {
  return std::max({box.max.x - box.min.x, box.max.y - box.min.y, box.max.z - box.min.z});
}

Box3 bound_alighting_points(const Carriers& carriers, const CarrierService& service) {
  Box3 box = kEmptyBox;
  for (const AlightingPoint& point : carriers.get_points(service))
    box = box.get_union(make_point_box(point.position));
  return box;
}

/// Contains every bus that has parked at the end of `flow` in `network`.
Box3 bound_parked_buses(const RoadNetwork& network, uint32_t flow) {
  constexpr int32_t kAlongMm = kParkingRangeMm + kMaxVehicleLengthMm;
  Box3 box = kEmptyBox;
  for (const Arrival& arrival : network.get_arrivals(network.flows[flow].destination)) {
    box = box.get_union(compute_street_box(network, network.streets[arrival.street],
                                           arrival.offset_mm - kAlongMm - kHeldUpParkingRangeMm,
                                           arrival.offset_mm + kAlongMm));
  }
  return box.is_empty() ? box : box.get_widened(kParkingShiftMm + kMaxVehicleLengthMm / 2);
}

}  // namespace

CarrierRanges::CarrierRanges(const World& world) {
  const Carriers& carriers = world.get_carriers();
  for (const CarrierStop& stop : carriers.stops) {
    const Box3 box = stop.box.get_grown(kApplicantMarginMm);
    applicant_zones_.push_back({box, box, get_longest_side_mm(box)});
  }
  for (const CarrierService& lift : carriers.get_lifts()) add_lift(carriers, lift);
  if (!carriers.get_shuttles().empty()) add_shuttles(world);
}

void CarrierRanges::add_lift(const Carriers& carriers, const CarrierService& lift) {
  const Box3 box = carriers.stops[lift.first_stop]
                       .box.get_union(make_point_box(lift.to_door))
                       .get_union(bound_alighting_points(carriers, lift));
  boxes_.push_back(box);
  traffic_zones_.push_back({box, box, get_longest_side_mm(box)});
  jump_mm_ = std::max(jump_mm_, get_longest_side_mm(box));
}

void CarrierRanges::add_shuttles(const World& world) {
  const Carriers& carriers = world.get_carriers();
  const RoadNetwork first_network = view_road_network(world.get_file());
  const auto network_count = static_cast<uint32_t>(std::max<size_t>(first_network.networks.size(), 1));
  // The extent of a stop or a destination, with the buses that stand there.
  int32_t site_mm = 0;
  for (const CarrierService& shuttle : carriers.get_shuttles()) {
    const uint32_t first_flow = shuttle.first_leg_cohort - world.get_population().first_vehicle_cohort;
    for (uint32_t leg = 0; leg <= shuttle.get_destination_leg(); ++leg) {
      Box3 box = leg < shuttle.stop_count ? carriers.get_stops(shuttle)[leg].box
                                          : bound_alighting_points(carriers, shuttle);
      boxes_.push_back(box);
      for (uint32_t network = 0; network < network_count; ++network)
        box = box.get_union(bound_parked_buses(first_network.select_network(network), first_flow + leg));
      site_mm = std::max(site_mm, get_longest_side_mm(box));
    }
  }
  const RoadHeader& header = first_network.header;
  // Each contraflow can move a bus that stands.
  site_mm += static_cast<int32_t>(network_count - 1) * header.max_displacement_mm;
  // A passenger is where its bus was a second before, and the bus may have parked since.
  const int32_t lag_mm = (kTicksPerDecision - 1) * header.max_driving_displacement_mm +
                         header.max_displacement_mm + kParkingRangeMm + kMaxVehicleLengthMm;
  traffic_zones_.push_back({world.get_bounds(), world.get_bounds(), site_mm + lag_mm});
  jump_mm_ = std::max(jump_mm_, site_mm + lag_mm);
}

}  // namespace throng
