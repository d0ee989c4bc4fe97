#include "model/vehicle/crossing_rules.h"

#include "model/vehicle/vehicle_narrow_sections.h"
#include "world/gait.h"
#include "world/road_ranges.h"

namespace throng {
namespace {

/// Between a pedestrian's body and a vehicle's.
constexpr int32_t kBodyClearanceMm = 100;

}  // namespace

CrossingTables::CrossingTables(const World& world, int32_t max_pedestrian_step_mm)
    : network(view_road_network(world.get_file())),
      footprint(world.get_file()),
      narrow_sections(world.get_file()),
      clearance_mm(static_cast<int32_t>(world.get_header().max_radius_mm) + kBodyClearanceMm),
      body_profile{kVehicleHalfWidthMm + clearance_mm},
      reach_profile{std::min(body_profile.half_width_mm + max_pedestrian_step_mm, kMaxPathHalfWidthMm),
                    max_pedestrian_step_mm, kVehicleHeightMm + kMaxClimbMm},
      lane_profile{std::max(kLaneWidthMm / 2, reach_profile.half_width_mm)} {
  if (network.flows.empty()) return;
  const int32_t max_length_mm =
      std::ranges::max(network.flows, {}, &VehicleFlow::vehicle_length_mm).vehicle_length_mm;
  crossing_range_mm =
      std::max(compute_sight_distance_mm(network.header.max_step_mm) + compute_stretch_margin_mm(network),
               kLaneClaimMm + kLaneRetreatRangeMm) +
      compute_contact_radius_mm(max_length_mm) + network.header.max_displacement_mm;
  pedestrian_range_mm = crossing_range_mm + compute_narrow_extent_mm(narrow_sections);
}

}  // namespace throng
