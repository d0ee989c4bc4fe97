#pragma once

#include "world/world.h"

namespace throng {

/// Part of validate_world. Returns the number of closables: the `closable_count` of the scenario's objects,
/// and those of the hazards.
size_t validate_hazards(const World& world, size_t closable_count);

}  // namespace throng
