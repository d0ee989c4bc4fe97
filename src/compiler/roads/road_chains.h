#pragma once

#include <span>

#include "compiler/roads/road_streets.h"

namespace throng {

/// Joins consecutive short streets into streets with a link for at least four vehicles. A chain of them would
/// otherwise pass a fraction of a lane's capacity. Streets that hold one of `endpoints` stay as they are.
void join_short_streets(const Scenario& scenario, std::span<const StreetPosition> endpoints,
                        StreetGraph& graph);

}  // namespace throng
