#pragma once

#include <vector>

#include "compiler/compile_errors.h"
#include "world/exit_counters.h"
#include "world/world.h"

namespace throng {

/// The counters of the exits with a capacity. Adds an error for one that is too large or not connected.
std::vector<ExitCounter> build_exit_counters(const Scenario& scenario, const WorldHeader& header,
                                             const Mesh& mesh, CompileErrors& errors);

}  // namespace throng
