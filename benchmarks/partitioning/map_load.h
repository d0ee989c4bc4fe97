#pragma once

#include <vector>

#include "partition/load_report.h"
#include "position_trace.h"

namespace throng {

/// What each node would report for one tick of `sample` under `map`, by node ID. The tick, the completed
/// cost and the busy time are left zero. All entities count as pedestrians of equal cost.
std::vector<LoadReport> compute_map_load(const RegionMap& map, const PositionSample& sample,
                                         const Reach& reach, size_t node_count);

/// By node ID, the entities of `sample` that it sends or receives when `after` replaces `before`.
std::vector<uint64_t> count_moved_entities(const RegionMap& before, const RegionMap& after,
                                           const PositionSample& sample, size_t node_count);

}  // namespace throng
