#pragma once

#include <span>

#include "base/thread_pool.h"
#include "world/doors.h"

namespace throng {

/// Sets DoorSegment::adjacent_colors and DoorSegment::series_colors of `segments`, whose colors are set.
void mark_adjacent_limits(const Mesh& mesh, std::span<DoorSegment> segments, ThreadPool& pool);

}  // namespace throng
