#pragma once

#include "world/world.h"

namespace throng {

/// Checks the rows, the origins and the evacuation area of a world whose cohorts and spawn points are valid.
/// Throws CorruptDataError.
void validate_households(const World& world);

}  // namespace throng
