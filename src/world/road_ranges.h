#pragma once

#include <vector>

#include "world/road_network.h"

namespace throng {

/// Where a vehicle or its spawn point finds the others that it reads: along its link, or within one junction,
/// its approaches and the windows of its exits.
struct VehicleRanges {
  /// Bounds a read along a link, on every axis.
  int32_t link_range_mm = 0;
  /// By junction. Only a reader within `birth_distance_mm` of a box reads beyond `link_range_mm`, and then
  /// only within `margin_mm` of that box.
  std::vector<Box3> junction_boxes;
  int32_t margin_mm = 0;
  /// The largest distance, along one axis, from a spawn point to a vehicle at its birth.
  int32_t birth_distance_mm = 0;
};

/// Neither function reads `network.header`.
VehicleRanges compute_vehicle_ranges(const RoadNetwork& network);
RoadHeader compute_road_header(const RoadNetwork& network);

}  // namespace throng
