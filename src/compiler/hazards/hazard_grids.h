#pragma once

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "world/catalog.h"
#include "world/hazards.h"

namespace throng {

/// Adds the sections that Hazards reads, if the scenario has any. Throws InputError past the limit on cells.
void add_hazard_sections(const Scenario& scenario, WorldFileWriter& writer, CompileErrors& errors,
                         ThreadPool& pool);

/// Catalog::hazards.
std::vector<Catalog::Hazard> list_catalog_hazards(const Scenario& scenario, const Hazards& hazards);

}  // namespace throng
