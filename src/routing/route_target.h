#pragma once

#include <cstdint>

#include "base/types.h"

namespace throng {

/// What a set of routes leads to, and for how wide a body.
struct RouteTarget {
  enum class Kind : uint8_t { kExitSet, kZone, kPassage };
  uint32_t index = 0;
  uint16_t min_gap_mm = 0;
  Kind kind = Kind::kExitSet;
  /// Whether `min_gap_mm` is the width of the body, without a margin.
  bool is_squeezing = false;

  /// The lowest bit is zero.
  uint64_t get_key() const {
    return uint64_t{index} << 32 | uint64_t{min_gap_mm} << 8 | uint64_t{is_squeezing} << 7 |
           uint64_t{static_cast<uint8_t>(kind)} << 1;
  }
};

/// Identifies the routes from one patch to one destination.
struct RoutesKey {
  uint64_t destination = 0;
  uint32_t patch = kNoIndex;

  bool operator==(const RoutesKey&) const = default;
  uint64_t compute_hash() const {
    return (destination * 0x9E3779B97F4A7C15ULL + patch) * 0xBF58476D1CE4E5B9ULL;
  }
};

}  // namespace throng
