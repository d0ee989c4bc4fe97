#pragma once

#include <span>
#include <vector>

#include "entity/road_sample.h"
#include "model/core/run_rules.h"

namespace throng {

/// See Model::sample_roads.
std::vector<RoadSample> sample_road_traffic(const RunRules& rules, Tick tick,
                                            std::span<const Entity> entities);

}  // namespace throng
