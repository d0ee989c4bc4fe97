#pragma once

#include "base/thread_pool.h"
#include "compiler/roads/road_conditions.h"

namespace throng {

/// Fills the tables with which vehicles move to `arrays.networks[index]` from its parent. Returns a bound on
/// how far that moves a vehicle, along every axis.
int32_t add_network_transfers(uint32_t index, RoadArrays& arrays, ThreadPool& pool);

}  // namespace throng
