#pragma once

#include "base/types.h"

// Converts the integer units of a world to those that users read.

namespace throng {

constexpr double convert_mm_to_metres(int64_t length_mm) {
  return static_cast<double>(length_mm) / kMillimetresPerMetre;
}

constexpr double convert_ticks_to_seconds(Tick tick_count) {
  return static_cast<double>(tick_count) / kTicksPerSecond;
}

}  // namespace throng
