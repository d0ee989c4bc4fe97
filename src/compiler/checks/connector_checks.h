#pragma once

#include "compiler/compile_errors.h"
#include "world/world.h"

namespace throng {

/// Reports the connectors that are nearly vertical, or whose `incline` contradicts
/// the elevations of their levels.
void check_connector_slopes(const Scenario& scenario, const Mesh& mesh, const WorldHeader& header,
                            CompileErrors& errors);

}  // namespace throng
