#pragma once

#include <span>
#include <vector>

#include "compiler/roads/road_movements.h"

namespace throng {

/// Moves the paths of through turns apart where cars on them could touch although the turns neither cross nor
/// merge. The lanes of each road are centred on its line, so they converge at a vertex. `entries` are the
/// streets that end at one junction, and `movements` are by street.
void separate_turns(const RoadLayout& layout, RoadSlice entries,
                    std::span<std::vector<MovementPlan>> movements);

}  // namespace throng
