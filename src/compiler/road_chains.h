#pragma once

#include <span>

#include "compiler/road_streets.h"

namespace throng {

/// Joins consecutive streets that are each too short for a link into streets that have one. A chain of them
/// would otherwise be one junction, with one speed limit and a fraction of a lane's capacity. Streets that
/// hold one of `endpoints` stay as they are.
void join_short_streets(const Scenario& scenario, std::span<const StreetPosition> endpoints,
                        StreetGraph& graph);

}  // namespace throng
