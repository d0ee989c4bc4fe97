#pragma once

#include "world/world.h"

namespace throng {

/// Throws CorruptDataError unless the file of `world` has its checksum, its indices and ranges lie within
/// their sections, and its divisors are positive. The model trusts all that. Reads the whole file.
void validate_world(const World& world);

}  // namespace throng
