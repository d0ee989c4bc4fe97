#pragma once

#include <vector>

#include "world/narrow_sections.h"
#include "world/road_network.h"

namespace throng {

/// An entity in `reader_box` can read one in `read_box` that is at most `range_mm` away horizontally.
struct VehicleReadZone {
  Box3 reader_box = kEmptyBox;
  Box3 read_box = kEmptyBox;
  int32_t range_mm = 0;

  /// Along any axis.
  int32_t compute_max_distance_mm() const;
  /// Contains what the entities in `box` read because of this zone; may be empty.
  Box3 bound_reads(const Box3& box) const;
};

/// Together, these cover every read among vehicles, their spawn points and signals (docs/vehicles.md#ranges).
/// It does not read `network.header`, and neither do the functions below.
std::vector<VehicleReadZone> list_vehicle_read_zones(const RoadNetwork& network);

RoadHeader compute_road_header(const RoadNetwork& network);

/// Together, these cover every read between a pedestrian and a vehicle or its spawn point, in both directions
/// (docs/crossings.md#ranges).
std::vector<VehicleReadZone> list_crossing_zones(const RoadNetwork& network,
                                                 std::span<const NarrowSection> sections);

}  // namespace throng
