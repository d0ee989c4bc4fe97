#pragma once

#include <cstdint>

namespace throng {

/// Relates world coordinates (millimetres from an origin) to the coordinates of the scenario file.
struct CoordinateFrame {
  /// Projected scenario coordinates of the world origin; zero when `is_geographic`. Elevations have no
  /// offset.
  int64_t origin_x_mm = 0;
  int64_t origin_y_mm = 0;
  /// Centre of the transverse Mercator projection, in degrees; only when `is_geographic`.
  double origin_longitude = 0;
  double origin_latitude = 0;
  /// 1 when the scenario is in longitude and latitude.
  uint64_t is_geographic = 0;

  bool operator==(const CoordinateFrame&) const = default;
};

}  // namespace throng
