#pragma once

#include <string>

#include "support/crowd_simulation.h"

namespace throng {

inline uint64_t sum_tally(const CrowdSimulation& simulation, TallyKind kind) {
  uint64_t sum = 0;
  for (const auto [index, count] : simulation.get_total().get_counts(kind)) sum += count;
  return sum;
}

inline uint32_t count_exit(const CrowdSimulation& simulation, uint32_t exit) {
  for (const auto& [index, count] : simulation.get_total().exit_counts.get_entries()) {
    if (index == exit) return count;
  }
  return 0;
}

/// Two streets of 100 m from a square in the west: a direct one along y = 0 to 10 and a longer one along
/// y = 40 to 50, each with an exit. `rest` has the agents and hazards.
inline std::string make_two_streets(std::string_view rest) {
  return fmt::format(R"(
duration: 1000
levels: [{{id: ground, walkable: 'POLYGON ((0 0, 120 0, 120 10.1, 20 10.1, 20 40, 120 40, 120 50, 0 50, 0 0))'}}]
exits: [{{id: south, area: {}}}, {{id: north, area: {}}}]
{})",
                     format_rectangle(119, 0, 120, 10.1), format_rectangle(119, 40, 120, 50), rest);
}

inline constexpr std::string_view kTwoRoads = R"(
roads:
  - {id: west-road, line: [[-200, 5], [10, 5]], speed_limit: 10}
  - {id: south-road, line: [[10, 5], [140, 5]], speed_limit: 10}
  - {id: north-road, line: [[10, 5], [10, 45], [140, 45]], speed_limit: 10}
)";

}  // namespace throng
