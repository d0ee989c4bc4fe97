#pragma once

#include <cstdint>
#include <span>

#include "base/types.h"
#include "spatial/geometry.h"

// The stored form of the placement of groups (journal/placement-of-agents.md).

namespace throng {

inline constexpr uint32_t kMaxRunAgentCount = 128;

/// A segment on which `total_count` agents stand at least `spacing_mm` apart. Every point of it is a valid
/// position. Groups that share a segment have one run each, with consecutive ranges of ranks.
struct PlacementRun {
  Point2 start;
  Point2 end;
  EntityId first_id = 0;
  uint16_t cohort = 0;
  uint16_t spacing_mm = 0;
  uint16_t total_count = 1;
  /// The cohort's agents have the ranks from `first_rank`; the seed maps ranks to positions.
  uint8_t first_rank = 0;
  uint8_t count = 1;

  Box3 get_box(int32_t elevation_mm) const {
    return make_point_box({start.x, start.y, elevation_mm})
        .get_union(make_point_box({end.x, end.y, elevation_mm}));
  }
};

/// Consecutive runs of one level, or consecutive spawn points.
struct PlacementBlock {
  Box3 box;
  uint32_t entity_count = 0;
  uint32_t first_item = 0;
  uint32_t item_count = 0;
  uint32_t has_spawn_points = 0;
};

/// Writes the position of each of the run's own `count` agents, in ID order.
void expand_run(const PlacementRun& run, uint64_t seed, uint32_t level, std::span<Point2> positions);

}  // namespace throng
