#pragma once

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "world/world.h"

namespace throng {

/// Adds the sections that view_mesh and Doors read. They are well-formed even if errors are reported.
void add_space_sections(const Scenario& scenario, const WorldHeader& header, WorldFileWriter& writer,
                        CompileErrors& errors, ThreadPool& pool);

}  // namespace throng
