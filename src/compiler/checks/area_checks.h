#pragma once

#include "compiler/compile_errors.h"
#include "world/mesh.h"

namespace throng {

/// Reports each exit and zone that has no cell, or that the centre of a body of `radius_mm` cannot enter.
void check_exits_and_zones(const Scenario& scenario, const Mesh& mesh, uint32_t radius_mm,
                           CompileErrors& errors);

}  // namespace throng
