#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/pedestrian/simd/neighbor_grid.h"

// The kernel skips the pedestrians at rest, whose step provably changes nothing: they are idle, and nobody
// makes them give way. Nobody is at rest in a step that counts neighbours.

namespace throng {

struct PedestrianCall;

/// Gives kMovingActivity to the idle pedestrians that may have to give way. The clearances of `call` are
/// complete.
void wake_idle_pedestrians(const PedestrianCall& call);

/// The slots of the pedestrians of `row` to step, ascending; valid until the next call.
std::span<const uint32_t> select_movers(const PedestrianCall& call, const NeighborGrid::Row& row);

}  // namespace throng
