#pragma once

#include "compiler/compile_errors.h"
#include "compiler/doors/token_tables.h"
#include "world/world.h"

namespace throng {

/// Appends the buckets and the counters of the exits with a capacity. Adds an error for one that is too large
/// or not connected.
void add_capacity_counters(const Scenario& scenario, const WorldHeader& header, const Mesh& mesh,
                           TokenTables& tables, CompileErrors& errors);

}  // namespace throng
