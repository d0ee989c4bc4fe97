#pragma once

#include <span>

#include "compiler/doors/door_groups.h"
#include "spatial/box_index.h"
#include "world/token_counters.h"

namespace throng {

/// Sets TokenBucket::row of `buckets`. `index` holds the boxes of `pieces`.
void assign_limit_rows(const Mesh& mesh, std::span<const DoorPiece> pieces, const BoxIndex& index,
                       std::span<TokenBucket> buckets);

}  // namespace throng
