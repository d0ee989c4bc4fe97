#pragma once

#include "scenario/scenario.h"

namespace throng {

/// The lanes of `road` in both directions, which are centred on its line.
inline uint32_t count_carriageway_lanes(const RoadSpec& road) {
  const bool has_backward_lanes = !road.is_oneway && !road.is_single_track;
  return road.lane_count + (has_backward_lanes ? road.backward_lane_count.value_or(road.lane_count) : 0);
}

}  // namespace throng
