#pragma once

#include <vector>

#include "world/catalog.h"

namespace throng {

/// Finds the level of the nearest road among those of one elevation.
class RoadLevels {
 public:
  RoadLevels(const Catalog& catalog, int32_t elevation_mm);

  bool has_roads() const { return !segments_.empty(); }

  /// kNoIndex if no road is near enough for a vehicle at `point` to be on it.
  uint32_t find_level(Point2 point) const;

 private:
  struct RoadSegment {
    Point2 from;
    Point2 to;
    uint32_t level = 0;
  };

  std::vector<RoadSegment> segments_;
  /// The BoxTree of `segments_`.
  std::vector<Box2> nodes_;
};

}  // namespace throng
