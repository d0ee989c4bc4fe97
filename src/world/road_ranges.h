#pragma once

#include <vector>

#include "world/entity_class.h"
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

/// Contains the middles of the lanes of `street` from `begin_mm` to `end_mm`.
Box3 compute_street_box(const RoadNetwork& network, const Street& street, int32_t begin_mm = 0,
                        int32_t end_mm = INT32_MAX);

/// The ID of a parking counter is this plus its exit.
inline constexpr EntityId kFirstParkingCounterId = get_class_info(EntityClass::kParkingCounter).first_id;
/// A vehicle applies to a parking counter when its front is this near the arrival.
inline constexpr int32_t kParkingRangeMm = 5000;

/// Where the roads enter an exit with `parking`.
struct ParkingEntry {
  uint32_t exit = 0;
  uint32_t parking_count = 0;
  /// Of its counter.
  Point3 position;
  /// Contains the counter and the lanes of the vehicles that may apply to it.
  Box3 box = kEmptyBox;
};

/// Ascending by exit.
std::vector<ParkingEntry> list_parking_entries(const RoadNetwork& network);

/// Together, these cover every read among vehicles, their spawn points, parking counters and signals
/// (docs/vehicles.md#ranges). It does not read `network.header`, and neither do the functions below.
std::vector<VehicleReadZone> list_vehicle_read_zones(const RoadNetwork& network);

RoadHeader compute_road_header(const RoadNetwork& network);

/// Together, these cover every read between a pedestrian and a vehicle or its spawn point, in both directions
/// (docs/crossings.md#ranges).
std::vector<VehicleReadZone> list_crossing_zones(const RoadNetwork& network,
                                                 std::span<const NarrowSection> sections);

}  // namespace throng
