#pragma once

#include "model/hazards/hazard_blocking.h"
#include "model/vehicle/crossing_rules.h"
#include "model/vehicle/vehicle_codec.h"
#include "model/vehicle/vehicle_router.h"
#include "model/vehicle/vehicle_rules.h"

namespace throng {

/// What the vehicle rules read that is constant while a run uses one road network.
struct VehicleRules::Tables {
  Tables(const World& world, const RunDefinition& definition, const ContraflowChange& change,
         int32_t max_pedestrian_step_mm)
      : network(view_road_network(world.get_file()).select_network(change.network)),
        population(world.get_population()),
        seed(definition.seed),
        starts{.start_ticks = definition.start_ticks},
        router(world, definition, change),
        hazard_blocking(world, definition),
        codec(world, change.network),
        crossings(world, RoadFootprint::get_scope(change.network), max_pedestrian_step_mm) {}

  RoadNetwork network;
  Population population;
  uint64_t seed;
  /// Has only the start ticks.
  RunDefinition starts;
  VehicleRouter router;
  HazardBlocking hazard_blocking;
  VehicleCodec codec;
  CrossingTables crossings;
};

}  // namespace throng
