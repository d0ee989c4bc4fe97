#pragma once

#include "compiler/compile_errors.h"
#include "compiler/population/reachability.h"
#include "world/road_network.h"
#include "world/world.h"

namespace throng {

/// The index in Carriers::stops of the first stop of `shuttle`.
uint32_t find_first_stop(const Scenario& scenario, uint32_t shuttle);

/// Adds the sections of Carriers, if the scenario has lifts or shuttles. `writer` has the carriageways.
void add_carrier_sections(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                          WorldFileWriter& writer, CompileErrors& errors);

/// Reports the cohorts that have no route to their exits from where their shuttle unloads.
void check_shuttle_exits(const Scenario& scenario, const Carriers& carriers, const Reachability& reachability,
                         CompileErrors& errors);

/// Reports the zones of shuttles that are too far from a road.
void check_shuttle_roads(const Scenario& scenario, const RoadNetwork& network, CompileErrors& errors);

}  // namespace throng
