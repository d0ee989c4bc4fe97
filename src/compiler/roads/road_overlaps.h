#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "compiler/roads/road_lanes.h"

namespace throng {

/// A part of a way that must be in a junction, together with the point `other_offset_mm` of `other_way`.
struct WayOverlap {
  uint32_t way = 0;
  int32_t begin_mm = 0;
  int32_t end_mm = 0;
  uint32_t other_way = 0;
  int32_t other_offset_mm = 0;
};

/// The WayOverlap of `span` with the point `other_offset_mm` along `other_arc`.
WayOverlap make_way_overlap(const WayGraph& graph, const ArcSpan& span, uint32_t other_arc,
                            int32_t other_offset_mm);

/// The parts of the ways at which a body on one lane would touch a body on another. `lanes` are by arc.
/// A roundabout keeps room for a car between its nodes, because its turns curve away from the lanes as drawn.
std::vector<WayOverlap> list_lane_overlaps(const WayGraph& graph, std::span<const LaneBundle> lanes,
                                           ThreadPool& pool);

}  // namespace throng
