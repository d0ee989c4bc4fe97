#pragma once

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "world/world.h"

namespace throng {

/// Adds the nodes and links of routing/sidewalk_graph.h, and warns of each of the scenario's crossings that
/// is on no road.
void add_sidewalk_sections(const Scenario& scenario, const World& world, WorldFileWriter& writer,
                           CompileErrors& errors, ThreadPool& pool);

}  // namespace throng
