#pragma once

#include "base/thread_pool.h"
#include "scenario/scenario.h"
#include "world/world_file.h"

namespace throng {

/// Adds the sections of routing/carriageway.h, from the lines and lane counts of the scenario's roads.
void add_carriageway_sections(const Scenario& scenario, WorldFileWriter& writer, ThreadPool& pool);

}  // namespace throng
