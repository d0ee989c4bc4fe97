#pragma once

#include "world/world.h"

namespace throng {

/// Checks the measurements and the pieces of roads. Throws CorruptDataError.
void validate_measurements(const World& world);

}  // namespace throng
