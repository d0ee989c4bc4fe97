#pragma once

#include "world/world.h"

namespace throng {

/// Checks the lifts and shuttles of a world whose mesh, population and roads are valid. Throws
/// CorruptDataError.
void validate_carriers(const World& world);

}  // namespace throng
