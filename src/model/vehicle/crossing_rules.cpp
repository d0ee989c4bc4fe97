#include "model/vehicle/crossing_rules.h"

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
  for (const VehicleReadZone& zone : list_crossing_zones(network, narrow_sections.sections))
    pedestrian_range_mm = std::max(pedestrian_range_mm, zone.compute_max_distance_mm());
}

}  // namespace throng
