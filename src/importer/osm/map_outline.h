#pragma once

#include <span>
#include <vector>

#include "spatial/geometry.h"

// Infers where an extract without usable bounds was cut (journal/import-boundary-exits.md).

namespace throng {

using PointLine = std::span<const Point2>;

struct DeadEnd {
  Point2 point;
  /// How far inside the outline it may lie.
  double margin_m = 0;
  /// It counts only on a side of the map on which several other ends do. Otherwise the outermost path on a
  /// coast would be an exit.
  bool needs_support = false;
};

/// For each of `ends`, whether it lies on or beyond the outline of `features` in a direction in which none of
/// `obstacles` lies ahead of it.
///
/// Each feature of an extract has a point in the region that was cut out, and may run far beyond it. So in
/// each direction, the outline is the furthest line that a whole feature lies beyond, and no long way moves
/// it. For too few features to show such a line, it is their convex hull.
std::vector<bool> find_outer_ends(std::span<const PointLine> features, std::span<const PointLine> obstacles,
                                  std::span<const DeadEnd> ends);

/// Whether `points` span less than three eighths of a turn, seen from `center`, as those of a coast do.
bool are_on_one_side(std::span<const Point2> points, const Point2& center);

/// The number of corners of `box` in which a whole feature lies, well outside the inscribed ellipse.
int count_occupied_corners(std::span<const PointLine> features, const Box2& box);

}  // namespace throng
