#pragma once

#include <span>
#include <vector>

#include "compiler/population/row_raster.h"
#include "world/placement_run.h"

namespace throng {

struct Packing {
  struct Outcome {
    /// The number of positions that the request got.
    uint32_t count = 0;
    /// Too few positions were left; `count` is how many.
    bool is_short = false;
    /// The area has a valid position, whether or not another request took it.
    bool has_free_space = false;
    /// The fraction of the free part of the area that is not connected to an exit, and a point of it.
    double unreachable_share = 0;
    Point2 unreachable_point;
  };

  /// For each request.
  std::vector<Outcome> outcomes;
  /// PlacementRun::first_id counts from the cohort's first ID.
  std::vector<PlacementRun> runs;

  bool is_complete() const { return std::ranges::none_of(outcomes, &Outcome::is_short); }
};

/// Splits `requests` into sets such that bodies of different sets cannot touch.
std::vector<std::vector<PackingRequest>> separate_requests(std::span<const PackingRequest> requests,
                                                           ThreadPool& pool);

/// Spreads each request evenly over its area, on rows that all requests share, so that no bodies overlap.
/// With `may_reduce_counts`, requests get fewer positions, but at least one, where space is scarce.
Packing pack_requests(const FreeSpace& space, std::span<const PackingRequest> requests,
                      bool may_reduce_counts, ThreadPool& pool);

}  // namespace throng
