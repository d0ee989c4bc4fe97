#pragma once

#include "model/vehicle/crossing_rules.h"
#include "model/vehicle/vehicle_codec.h"
#include "model/vehicle/vehicle_router.h"
#include "model/vehicle/vehicle_rules.h"

namespace throng {

/// What the vehicle rules read that is constant during a run.
struct VehicleRules::Tables {
  Tables(const World& world, const RunDefinition& definition, int32_t max_pedestrian_step_mm)
      : network(view_road_network(world.get_file())),
        population(world.get_population()),
        seed(definition.seed),
        router(world, definition),
        codec(world),
        crossings(world, max_pedestrian_step_mm) {}

  RoadNetwork network;
  Population population;
  uint64_t seed;
  VehicleRouter router;
  VehicleCodec codec;
  CrossingTables crossings;
};

}  // namespace throng
