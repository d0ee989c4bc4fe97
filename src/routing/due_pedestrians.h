#pragma once

#include <cstdint>
#include <span>

#include "entity/aligned_vector.h"
#include "routing/route_clock.h"

namespace throng {

/// The ascending indices in `entities` of the pedestrians that may be due in the step from `tick`, without an
/// event, for a revision or for a check of their passage or zone. The result points into `storage`.
std::span<const int32_t> list_due_pedestrians(const World& world, Tick tick, std::span<const Entity> entities,
                                              AlignedVector<int32_t>& storage);

}  // namespace throng
