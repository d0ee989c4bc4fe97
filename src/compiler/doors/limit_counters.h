#pragma once

#include <span>

#include "base/thread_pool.h"
#include "compiler/doors/door_groups.h"
#include "compiler/doors/token_tables.h"

namespace throng {

/// Adds the counters of the flow limits in `tables.buckets`, and sets their rows. `pieces` are in the order
/// of Doors::segments, and refer to `surfaces`.
void add_limit_counters(const Mesh& mesh, std::span<const DoorPiece> pieces,
                        std::span<const uint32_t> surfaces, TokenTables& tables, ThreadPool& pool);

}  // namespace throng
