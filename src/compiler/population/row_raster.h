#pragma once

#include <vector>

#include "compiler/population/reachability.h"
#include "routing/carriageway.h"
#include "spatial/box_index.h"
#include "spatial/plane_geometry.h"

namespace throng {

/// Added to each clearance, because stored and expanded positions are each rounded to millimetres.
inline constexpr int32_t kRoundingMarginMm = 2;

/// Equally spaced parallel rows. Row 0 passes through `origin`.
struct RowGrid {
  /// Coordinates along and across the rows, in millimetres.
  struct Point {
    double along = 0;
    double across = 0;
  };

  Point2 origin;
  /// A unit vector along the rows.
  double direction_x = 1;
  double direction_y = 0;
  /// The least distance between two positions.
  int32_t pitch_mm = 0;
  /// Whether positions are confined to a hexagonal lattice, whose rows are closer than the pitch.
  bool is_hexagonal = false;

  int32_t get_row_spacing_mm() const { return is_hexagonal ? pitch_mm * 866 / 1000 + 1 : pitch_mm; }

  Point convert_to_grid(const Point2& point) const {
    const double dx = point.x - origin.x;
    const double dy = point.y - origin.y;
    return {dx * direction_x + dy * direction_y, dy * direction_x - dx * direction_y};
  }

  Point2 convert_to_world(const Point& point) const {
    return round_to_point(origin.x + point.along * direction_x - point.across * direction_y,
                          origin.y + point.along * direction_y + point.across * direction_x);
  }

  Point2 get_row_point(int32_t row, double along) const {
    return convert_to_world({along, 1.0 * row * get_row_spacing_mm()});
  }
};

/// A closed interval of a row.
struct RowSpan {
  int32_t row = 0;
  double begin = 0;
  double end = 0;
  bool is_on_carriageway = false;
};

/// Agents with given positions, which other agents must avoid.
struct FixedBodies {
  FixedBodies(std::vector<Point2> body_centers, std::vector<int32_t> body_radii_mm, ThreadPool& pool);

  std::vector<Point2> centers;
  std::vector<int32_t> radii_mm;
  int32_t max_radius_mm = 0;
  BoxIndex index;
};

/// Where the agents of one level may be placed.
struct FreeSpace {
  const Mesh& mesh;
  const Reachability& reachability;
  uint32_t level = 0;
  const FixedBodies& bodies;
  const Carriageways& carriageways;
};

/// Asks for `count` positions for bodies of `cohort` in `area`.
struct PackingRequest {
  uint32_t cohort_index = 0;
  const Cohort* cohort = nullptr;
  const Area* area = nullptr;
  /// The bounding box of `area`.
  Box2 box;
  uint32_t count = 0;
  /// Positions beyond this count are dropped rather than put on a carriageway.
  uint32_t min_count = count;

  uint32_t get_radius_mm() const { return cohort->max_radius_mm; }
};

struct RowRaster {
  /// The valid centres, sorted by row and position.
  std::vector<RowSpan> spans;
  double length_mm = 0;
  /// The part of that which is on carriageways.
  double carriageway_length_mm = 0;
  /// The centres that would be valid if they were connected to an exit of the cohort.
  double unreachable_length_mm = 0;
  Point2 unreachable_point;
};

/// Finds the points of the request's area, on the rows `phase` + n * `stride`, at which one of its bodies is
/// clear of walls, connectors and fixed bodies.
RowRaster rasterize_area(const FreeSpace& space, const PackingRequest& request, const RowGrid& grid,
                         int32_t stride, int32_t phase, ThreadPool& pool);

}  // namespace throng
