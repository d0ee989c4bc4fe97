#pragma once

#include <cstdint>
#include <vector>

#include "base/thread_pool.h"
#include "compiler/roads/road_ways.h"

// The geometry of the lanes. It is a function of the offset along an arc, as drawn, so every position on a
// road keeps its offset when corners are rounded and overlapping ways are moved apart.

namespace throng {

/// Parallel lanes with common offsets, from the kerb to the centre of the road.
struct LaneBundle {
  std::vector<std::vector<LaneSegment>> paths;
  /// The offset along the arc of the start of each segment, and of the end of the last. Ascending.
  std::vector<int32_t> arc_offsets_mm;

  int32_t get_length_mm() const { return paths[0].back().get_end_offset_mm(); }

  /// Both clamp their argument to the bundle.
  int32_t convert_to_lane_offset_mm(int32_t arc_offset_mm) const;
  int32_t convert_to_arc_offset_mm(int32_t lane_offset_mm) const;

  /// The part between two different offsets of the arc. If it is shorter than `min_length_mm`, its offsets
  /// are scaled to that length.
  LaneBundle cut_bundle(int32_t begin_mm, int32_t end_mm, int32_t min_length_mm = 0) const;
};

/// By arc: its lanes from node to node; no paths for an arc without lanes. The two arcs of a way have one
/// segment for each segment of a common centre line.
std::vector<LaneBundle> make_arc_lanes(const WayGraph& graph, DrivingSide side, ThreadPool& pool);

}  // namespace throng
