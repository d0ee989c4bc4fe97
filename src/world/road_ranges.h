#pragma once

#include <vector>

#include "world/road_network.h"

namespace throng {

/// A vehicle, a spawn point or a signal in `reader_box` can read one in `read_box` that is at most `range_mm`
/// away horizontally.
struct VehicleReadZone {
  Box3 reader_box = kEmptyBox;
  Box3 read_box = kEmptyBox;
  int32_t range_mm = 0;
};

/// Together, these cover every read among vehicles, their spawn points and signals (docs/vehicles.md#ranges).
/// It does not read `network.header`, and neither do the functions below.
std::vector<VehicleReadZone> list_vehicle_read_zones(const RoadNetwork& network);

RoadHeader compute_road_header(const RoadNetwork& network);

/// Bounds the amount by which the distance between two points of a path exceeds that of their offsets.
int32_t compute_stretch_margin_mm(const RoadNetwork& network);

}  // namespace throng
