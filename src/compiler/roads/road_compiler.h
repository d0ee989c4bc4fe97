#pragma once

#include "base/thread_pool.h"
#include "compiler/compile_errors.h"
#include "scenario/scenario.h"
#include "world/world_file.h"

namespace throng {

/// Adds the sections of RoadNetwork and RoadFootprint. Throws the InputError of `errors` for a vehicle flow
/// without a route, a faulty turn restriction or a faulty signal.
void add_road_sections(const Scenario& scenario, CompileErrors& errors, ThreadPool& pool,
                       WorldFileWriter& writer);

/// By vehicle flow of `scenario`: whether add_road_sections finds a route for it.
std::vector<bool> find_flows_with_route(const Scenario& scenario, ThreadPool& pool);

}  // namespace throng
