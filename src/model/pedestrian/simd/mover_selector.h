#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/pedestrian/simd/neighbor_grid.h"

// The kernel skips the pedestrians at rest, whose step provably changes nothing: they are idle, and nobody
// makes them give way. Only the dormant are at rest in a step that counts neighbours.

namespace throng {

struct PedestrianCall;

/// Gives kMovingActivity to the idle pedestrians that may have to give way. The clearances of `call` are
/// complete.
void wake_idle_pedestrians(const PedestrianCall& call);

/// The step of `call` skips the pedestrians whose Activity is at most this.
Activity get_max_skipped_activity(const PedestrianCall& call);

/// The slots of the pedestrians that remain to be stepped, ascending.
std::span<const uint32_t> select_movers(const PedestrianCall& call);

}  // namespace throng
