#pragma once

#include <cstdint>
#include <vector>

#include "compiler/roads/road_layout.h"
#include "compiler/roads/road_paths.h"

namespace throng {

struct TurnPlan {
  /// Within the street that it leads to.
  uint32_t to_lane = 0;
  uint32_t wrong_lane_count = 0;
  std::vector<LaneSegment> path;
};

struct MovementPlan {
  JunctionPath path;
  /// The change of direction; positive towards the centre of the road, and 0 if it passes no node.
  Angle angle = 0;
  /// By the lane that it starts from.
  std::vector<TurnPlan> turns;
  /// Movement::shorter_movement, as an index within its street.
  uint32_t shorter_index = kNoIndex;
  /// It is the longest movement to its street, and also stands for the paths that have no movement.
  bool has_omitted_paths = false;

  bool is_bypass() const { return shorter_index != kNoIndex; }
  bool is_straight() const { return std::abs(angle) <= convert_degrees(50); }
  bool is_u_turn() const { return std::abs(angle) > convert_degrees(150); }
  bool is_far_side() const { return is_u_turn() || (!is_straight() && angle > 0); }
};

/// By street: the movements that leave it, with the lanes and paths of their turns. Throws InputError for a
/// street with more than kMaxMovementCount successors.
std::vector<std::vector<MovementPlan>> plan_movements(const RoadLayout& layout, ThreadPool& pool);

}  // namespace throng
