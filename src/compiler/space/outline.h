#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"
#include "spatial/noding.h"

namespace throng {

/// The edges of one surface that the mesh must have. They meet only in their end vertices.
struct Outline {
  struct Edge {
    uint32_t from = 0;
    uint32_t to = 0;
    /// Indices into `area_sets` for the left and the right side; the right one is kNoIndex on the boundary.
    uint32_t regions[2] = {kNoIndex, kNoIndex};
    /// The edge is on the end of a connector.
    bool is_mouth = false;

    bool is_wall() const { return (regions[0] == kNoIndex || regions[1] == kNoIndex) && !is_mouth; }
  };

  /// Along a Hilbert curve.
  std::vector<Point2> vertices;
  std::vector<Edge> edges;
  /// The ascending indices of the kArea rings that contain a region.
  std::vector<std::vector<uint32_t>> area_sets;
  /// The fragments of the kMouth lines, also where neither side is walkable.
  std::vector<Segment> mouths;
  /// The fragments of the kLandingFront lines with no kFloor on either side.
  std::vector<Segment> unsupported_landings;
  /// The fragments of kFloor rings with walkable area on both sides: snapping closed a gap there.
  std::vector<Segment> closed_cracks;
};

/// Overlays the rings of `graph`: walkable is what is in a kFloor or a kLanding, and in no kCutout.
Outline extract_outline(const PlanarGraph& graph);

}  // namespace throng
