#pragma once

#include "scenario/scenario.h"

namespace throng {

/// The agents of the cohorts or flows whose IDs start with `id_prefix`.
template <typename Spec>
uint64_t sum_counts(const std::vector<Spec>& specs, std::string_view id_prefix = "") {
  uint64_t sum = 0;
  for (const Spec& spec : specs) sum += spec.name.id.starts_with(id_prefix) ? spec.count : 0;
  return sum;
}

inline size_t count_vertices(const Scenario& scenario) {
  size_t count = 0;
  for (const LevelSpec& level : scenario.levels) {
    for (const Polygon& polygon : level.walkable) {
      count += polygon.shell.size();
      for (const auto& hole : polygon.holes) count += hole.size();
    }
  }
  return count;
}

}  // namespace throng
