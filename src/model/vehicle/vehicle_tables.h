#pragma once

#include "model/vehicle/vehicle_conflicts.h"
#include "model/vehicle/vehicle_narrow_sections.h"
#include "model/vehicle/vehicle_router.h"
#include "model/vehicle/vehicle_rules.h"
#include "world/road_footprint.h"

namespace throng {

/// What the vehicle rules read that is constant during a run.
struct VehicleRules::Tables {
  /// Between a pedestrian's body and a vehicle's.
  static constexpr int32_t kClearanceMm = 100;

  Tables(const World& world, const RunDefinition& definition)
      : population(world.get_population()),
        seed(definition.seed),
        pedestrian_clearance_mm(static_cast<int32_t>(world.get_header().max_radius_mm) + kClearanceMm),
        router(view_road_network(world.get_file()), world.get_closables(), definition),
        network(router.get_network(0)),
        footprint(world.get_file()),
        narrow_sections(world.get_file()),
        narrow_extent_mm(compute_narrow_extent_mm(narrow_sections)),
        narrow_spans(router.get_detours().extend_narrow_spans(narrow_sections.spans)),
        conflicts(network) {
    narrow_sections.spans = narrow_spans;
  }

  const VehicleFlow& get_flow(uint16_t cohort) const {
    return network.flows[cohort - population.first_vehicle_cohort];
  }

  Population population;
  uint64_t seed;
  /// Between a pedestrian's centre and a vehicle's body.
  int32_t pedestrian_clearance_mm;
  VehicleRouter router;
  /// While nothing is closed.
  RoadNetwork network;
  RoadFootprint footprint;
  NarrowSections narrow_sections;
  int32_t narrow_extent_mm;
  /// The storage of `narrow_sections.spans`.
  std::vector<NarrowSpan> narrow_spans;
  TurnConflicts conflicts;
};

}  // namespace throng
