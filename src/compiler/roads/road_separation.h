#pragma once

#include <cstdint>
#include <vector>

#include "base/thread_pool.h"
#include "compiler/roads/road_ways.h"

namespace throng {

/// A vertex of the line that the lanes of a way follow. It has the elevation of the segment after it.
struct CenterPoint {
  Point3 point;
  /// Along Way::center.
  int32_t offset_mm = 0;
};

/// By way: the corners of its centre line, moved sideways where its lanes would overlap those of a nearly
/// parallel way. Maps draw carriageways closer together than lanes of kLaneWidthMm allow, which would make
/// them one long junction.
std::vector<std::vector<CenterPoint>> separate_ways(const WayGraph& graph, DrivingSide side,
                                                    ThreadPool& pool);

}  // namespace throng
