#pragma once

#include "compiler/roads/road_conditions.h"
#include "world/hazards.h"

namespace throng {

/// Adds a stop line wherever a street enters the cells of a blocking hazard or runs on in them, and a
/// closable to each movement through such cells. Adds their HazardClosables to `writer`.
void add_hazard_stop_lines(const Scenario& scenario, const Hazards& hazards, RoadArrays& arrays,
                           WorldFileWriter& writer);

}  // namespace throng
