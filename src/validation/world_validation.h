#pragma once

#include "world/world.h"

namespace throng {

/// Throws CorruptDataError unless the indices and ranges of `world` lie within
/// their sections, and its divisors are positive. The model trusts all that. Reads the whole file.
void validate_world(const World& world);

}  // namespace throng
