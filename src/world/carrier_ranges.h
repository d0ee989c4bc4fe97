#pragma once

#include <vector>

#include "world/road_ranges.h"
#include "world/world.h"

namespace throng {

/// How far carriers, stops and passengers read and move (docs/shuttles-and-lifts.md#ranges). All distances
/// are along any axis.
class CarrierRanges {
 public:
  explicit CarrierRanges(const World& world);

  /// With the road footprint, these contain every wide entity.
  const std::vector<Box3>& get_boxes() const { return boxes_; }

  /// These cover every read among carriers, stops and passengers.
  const std::vector<VehicleReadZone>& get_traffic_zones() const { return traffic_zones_; }

  /// These cover every read between a stop and a pedestrian, in both directions.
  const std::vector<VehicleReadZone>& get_applicant_zones() const { return applicant_zones_; }

  /// Bounds the displacement of a passenger or a carrier in the step from a decision.
  int32_t get_jump_mm() const { return jump_mm_; }

 private:
  void add_lift(const Carriers& carriers, const CarrierService& lift);
  void add_shuttles(const World& world);

  std::vector<Box3> boxes_;
  std::vector<VehicleReadZone> traffic_zones_;
  std::vector<VehicleReadZone> applicant_zones_;
  int32_t jump_mm_ = 0;
};

}  // namespace throng
