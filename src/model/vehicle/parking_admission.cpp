#include "model/vehicle/parking_admission.h"

#include <algorithm>
#include <tuple>

#include "world/road_ranges.h"

namespace throng {

std::vector<uint32_t> admit_to_parking(const Traffic& traffic, std::span<const Entity* const> counters) {
  if (counters.empty()) return {};
  struct Applicant {
    uint32_t exit = 0;
    int32_t distance_mm = 0;
    EntityId id = 0;
    uint32_t index = 0;

    auto operator<=>(const Applicant&) const = default;
  };
  std::vector<Applicant> applicants;
  for (const Vehicle& vehicle : traffic.vehicles) {
    if (!vehicle.is_driving() || vehicle.planned_arrival == kNoIndex) continue;
    const Arrival& arrival = traffic.network.arrivals[vehicle.planned_arrival];
    if (arrival.parking_count == 0 ||
        !traffic.network.is_open(arrival.closables, traffic.routes.get_closures()))
      continue;
    const int32_t distance_mm = measure_arrival_distance_mm(traffic.network, vehicle);
    if (distance_mm <= kParkingRangeMm)
      applicants.push_back(
          {arrival.exit, distance_mm, vehicle.id, static_cast<uint32_t>(traffic.get_index(vehicle))});
  }
  std::ranges::sort(applicants);
  std::vector<uint32_t> indices;
  for (const Entity* counter : counters) {
    const std::span<const Applicant> own =
        std::ranges::equal_range(applicants, counter->id - kFirstParkingCounterId, {}, &Applicant::exit);
    for (const Applicant& applicant : own.first(std::min<size_t>(own.size(), counter->progress)))
      indices.push_back(applicant.index);
  }
  std::ranges::sort(indices);
  return indices;
}

}  // namespace throng
