#pragma once

#include <cstdint>
#include <vector>

#include "base/thread_pool.h"
#include "world/mesh.h"
#include "world/population.h"

namespace throng {

/// The cells from which each pedestrian cohort has a route to one of its exits while nothing is closed.
/// As in routing, escalators are one-way, and a gap between walls must be wide enough for the body.
class Reachability {
 public:
  /// With `is_unrestricted`, every cell has a route.
  Reachability(const Mesh& mesh, const Population& population, bool is_unrestricted, ThreadPool& pool);

  bool reaches_exit(uint32_t cell, uint32_t cohort) const {
    return reaches_exit_[cohort_classes_[cohort]][components_[cell]];
  }

 private:
  /// For each cell, its set of cells within which everybody can walk in both directions.
  std::vector<uint32_t> components_;
  /// Cohorts with equal exits and radius are in one class.
  std::vector<uint32_t> cohort_classes_;
  /// By class and component.
  std::vector<std::vector<bool>> reaches_exit_;
};

}  // namespace throng
