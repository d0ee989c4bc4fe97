#pragma once

#include <cstdint>

#include "scenario/scenario.h"

namespace throng {

inline constexpr uint32_t kMinCityAgentCount = 5'000;
inline constexpr uint32_t kMaxCityAgentCount = 30'000'000;

struct CityOptions {
  /// All births: pedestrians, the surge and vehicles.
  uint32_t agent_count = 0;
  /// Those of `agent_count` who fill the arena.
  uint32_t surge_count = 0;
  uint64_t seed = 1;
};

/// The benchmark city (docs/benchmark-city.md). The result depends only on `options`, on every processor, and
/// benchmarks rely on it never changing. Throws InputError for options out of range.
Scenario generate_city(const CityOptions& options);

}  // namespace throng
