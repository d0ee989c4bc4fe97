#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "entity/simd_lanes.h"
#include "spatial/geometry.h"
#include "world/road_footprint.h"

// Tests of all pedestrians of a block against line segments, on the selected SIMD target.

namespace throng {

struct Block;

struct UnitSegment {
  Point2 start;
  /// A unit vector.
  float direction_x = 0;
  float direction_y = 0;
  float length_mm = 0;
};

/// The boxes of some segments, by field. The arrays are at least kMaxLaneCount longer than `count`.
struct BoxList {
  size_t count = 0;
  std::vector<int32_t> min_x;
  std::vector<int32_t> min_y;
  std::vector<int32_t> max_x;
  std::vector<int32_t> max_y;
  std::vector<int32_t> segment_indices;
};

/// How the pedestrians of a block stand to a segment.
struct SegmentLanes {
  /// Those within kInteractionRangeMm of it, on its left and on its right.
  LaneSet left_lanes = 0;
  LaneSet right_lanes = 0;
  /// Those within `close_range_mm` of it.
  LaneSet close_lanes = 0;
};

/// For each segment of `boxes` that may be within kInteractionRangeMm of `block`, in order, writes its index
/// and its lanes. Returns their number. Both outputs are as long as the arrays of `boxes`. This only precedes
/// exact tests, so a lane within a rounding error of a bound counts as being on both sides of it.
size_t find_nearby_segments(const Block& block, const BoxList& boxes, const UnitSegment* segments,
                            int32_t close_range_mm, int32_t* indices, SegmentLanes* lanes);

/// The lanes whose selected step ends in `capsule` horizontally.
LaneSet find_capsule_lanes(const Block& block, const RoadFootprint::Capsule& capsule);

}  // namespace throng
