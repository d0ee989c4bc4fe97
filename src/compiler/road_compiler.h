#pragma once

#include "base/thread_pool.h"
#include "scenario/scenario.h"
#include "world/world_file.h"

namespace throng {

/// Adds the sections of RoadNetwork and RoadFootprint. Throws InputError for a vehicle flow without a route.
void add_road_sections(const Scenario& scenario, ThreadPool& pool, WorldFileWriter& writer);

}  // namespace throng
