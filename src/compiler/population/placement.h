#pragma once

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "world/mesh.h"
#include "world/population.h"

namespace throng {

/// Places the groups and the spawn points of the sources, and adds their sections.
void add_placement_sections(const Scenario& scenario, const Mesh& mesh, const Population& population,
                            WorldFileWriter& writer, CompileErrors& errors, ThreadPool& pool);

}  // namespace throng
