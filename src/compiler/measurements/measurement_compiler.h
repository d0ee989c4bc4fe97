#pragma once

#include "compiler/compile_errors.h"
#include "scenario/scenario.h"
#include "world/mesh.h"
#include "world/world_file.h"

namespace throng {

/// Adds the sections of world/measurements.h, and a warning for each measurement that no agent can reach.
void add_measurement_sections(const Scenario& scenario, const Mesh& mesh, WorldFileWriter& writer,
                              CompileErrors& errors);

}  // namespace throng
