#pragma once

#include "base/thread_pool.h"
#include "compiler/roads/road_turns.h"

namespace throng {

/// Sets Turn::enters_cycle from the compiled routes.
void mark_cycle_entries(ThreadPool& pool, RoadArrays& arrays);

}  // namespace throng
