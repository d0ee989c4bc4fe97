#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "compiler/roads/road_movements.h"
#include "world/road_network.h"

// The areas that cars sweep on turns. They decide which turns conflict and where the streets must end.

namespace throng {

/// The bends that are so tight that two cars on the lanes of one way can touch, on one lane or on two.
std::vector<WayOverlap> list_tight_bends(const RoadMap& map, ThreadPool& pool);

/// The parts of streets and other junctions that a turn of `movements` sweeps. `movements` are by street.
std::vector<WayOverlap> list_swept_overlaps(const RoadLayout& layout,
                                            std::span<const std::vector<MovementPlan>> movements,
                                            ThreadPool& pool);

/// The path of a turn, with those of the lanes before and after it.
struct TurnPaths {
  LanePath from;
  LanePath turn;
  LanePath to;
};

/// The number of `pairs`, which are indices of `turns` without a common lane, on which two cars can touch.
size_t count_touching_pairs(std::span<const TurnPaths> turns, std::span<const std::array<uint32_t, 2>> pairs);

/// By turn of `junction`: its conflicts. It does not read RoadNetwork::conflicts.
std::vector<std::vector<TurnConflict>> list_turn_conflicts(const RoadNetwork& network,
                                                           const Junction& junction);

}  // namespace throng
