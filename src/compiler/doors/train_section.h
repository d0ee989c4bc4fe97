#pragma once

#include "compiler/doors/door_groups.h"
#include "world/token_counters.h"

namespace throng {

/// Adds the section of the trains, whose doors are among `buckets`. Lowers DoorPiece::flow of those doors to
/// the mean over a headway, which is what routes expect.
void add_train_section(const Scenario& scenario, std::span<const TokenBucket> buckets,
                       std::span<DoorPiece> pieces, WorldFileWriter& writer, CompileErrors& errors);

}  // namespace throng
