#pragma once

#include <functional>
#include <vector>

#include "base/thread_pool.h"
#include "compiler/households/household_plan.h"
#include "world/road_network.h"

// The origins of the households that drive. Each home site is an element of RoadNetwork::flows, after those
// of the cohorts.

namespace throng {

/// The points of the roads at which households may start: about every 50 m, between the junctions, in and
/// near the evacuation area. They depend only on the roads' geometry. Empty if no household drives.
std::vector<Point2> list_home_sites(const Scenario& scenario);

/// By flow: whether it has a route to the destination with the given index.
using FlowRouteFinder = std::function<std::vector<bool>(uint32_t destination)>;

/// Adds the sections of Population that concern cars. Returns the flows at which no vehicle starts.
std::vector<uint32_t> add_car_origin_sections(const Scenario& scenario, const HouseholdPlan& plan,
                                              const RoadNetwork& network, const FlowRouteFinder& find_routes,
                                              CompileErrors& errors, ThreadPool& pool,
                                              WorldFileWriter& writer);

}  // namespace throng
