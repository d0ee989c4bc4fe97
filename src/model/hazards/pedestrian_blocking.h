#pragma once

#include "model/hazards/hazard_blocking.h"
#include "model/pedestrian/simd/block.h"

namespace throng {

/// Removes from the proposed steps of `block` the components that lead into a reached cell. Returns the SIMD
/// lanes that are near such cells.
LaneSet slide_along_hazards(const HazardBlocking& blocking, Tick tick, Block& block);

/// Cancels the selected steps of `lanes` that lead into a reached cell.
void stop_before_hazards(const HazardBlocking& blocking, Tick tick, LaneSet lanes, Block& block);

}  // namespace throng
