#pragma once

#include <vector>

#include "spatial/geometry.h"

namespace throng {

/// A ring does not repeat its first vertex. The shell is counter-clockwise and holes are clockwise.
/// Rings may touch each other in single points.
struct Polygon {
  std::vector<Point2> shell;
  std::vector<std::vector<Point2>> holes;

  bool operator==(const Polygon&) const = default;
};

/// Polygons with disjoint interiors.
using Area = std::vector<Polygon>;

}  // namespace throng
