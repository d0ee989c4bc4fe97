#pragma once

#include <vector>

#include "partition/domain.h"
#include "partition/region_map.h"
#include "storage/history.h"

namespace throng {

/// Layout::regions of `map`.
std::vector<RegionPlacement> list_placements(const RegionMap& map);

/// The map of a stored layout, for Planner::plan_recovery_map and Shard::begin_restored_tick. For the latter,
/// first set each placement's owner to the node that loads it. The regions that `recent_map` has too take its
/// ranges, which spares a recovery their computation.
RegionMapPointer restore_region_map(const Layout& layout, const Domain& domain,
                                    const RegionMap* recent_map = nullptr);

}  // namespace throng
