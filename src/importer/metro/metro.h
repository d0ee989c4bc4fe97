#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace throng {

inline constexpr uint32_t kMinMetroAgentCount = 2'000;
inline constexpr uint32_t kMaxMetroAgentCount = 30'000'000;

struct MetroOptions {
  /// Pedestrians and cars.
  uint32_t agent_count = 0;
  uint64_t seed = 1;
};

/// One row of the capacity calculation: the exits of one kind, and the agents that are bound for them.
struct ExitCapacity {
  std::string name;
  uint32_t exit_count = 0;
  uint32_t agent_count = 0;
  double agents_per_second = 0;

  /// The time at which the exits have passed all agents, if they work at capacity from the first queues on.
  double compute_clearance_seconds() const;
};

struct Metro {
  Scenario scenario;
  double area_km2 = 0;
  /// Parks, shelters and road exits.
  std::vector<ExitCapacity> capacities;

  /// The greatest clearance time of `capacities`.
  double compute_clearance_seconds() const;
};

/// The benchmark metropolis (docs/benchmark-city.md). The result depends only on `options`, on every
/// processor, and benchmarks rely on it never changing. Throws InputError for options out of range.
Metro generate_metro(const MetroOptions& options);

/// The capacity calculation of `metro`, as lines of text.
std::string format_capacity_calculation(const Metro& metro);

}  // namespace throng
