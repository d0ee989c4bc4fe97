#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "base/thread_pool.h"
#include "world/mesh.h"
#include "world/population.h"

namespace throng {

/// A portal that is one-way, or too narrow for some bodies.
struct RestrictedPortal {
  uint32_t from = 0;
  uint32_t to = 0;
  uint32_t gap_mm = 0;
};

/// The cells from which each pedestrian cohort has a route to one of its exits while nothing is closed.
/// As in routing, escalators are one-way, and a gap between walls must be wide enough for the body.
class Reachability {
 public:
  /// With `is_unrestricted`, every cell has a route.
  Reachability(const Mesh& mesh, const Population& population, bool is_unrestricted, ThreadPool& pool);

  bool reaches_exit(uint32_t cell, uint32_t cohort) const {
    return reaches_exit_[cohort_classes_[cohort]][components_[cell]];
  }

  /// Equal for all pedestrians that can reach the same cells: a component and the least gap of the routes.
  using Origin = std::pair<uint32_t, uint32_t>;

  Origin get_origin(uint32_t cell, uint32_t cohort) const {
    return {components_[cell], min_gaps_mm_[cohort]};
  }

  /// For each of the `area_count` exits and zones, whether there is a route to it.
  std::vector<bool> find_areas(const Origin& origin, size_t area_count) const;

 private:
  /// For each cell, its set of cells within which everybody can walk in both directions.
  std::vector<uint32_t> components_;
  /// Cohorts with equal exits and radius are in one class.
  std::vector<uint32_t> cohort_classes_;
  std::vector<uint32_t> min_gaps_mm_;
  /// By component: the portals out of it, each reversed, and its exits and zones.
  std::vector<std::vector<RestrictedPortal>> outgoing_;
  std::vector<std::set<uint32_t>> component_areas_;
  /// By class and component.
  std::vector<std::vector<bool>> reaches_exit_;
};

}  // namespace throng
