#pragma once

#include "world/world.h"

namespace throng {

/// The part of validate_world that checks the road network, its narrow sections and its footprint.
void validate_roads(const World& world, size_t closable_count);

}  // namespace throng
