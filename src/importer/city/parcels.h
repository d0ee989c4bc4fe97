#pragma once

#include <functional>
#include <optional>
#include <set>

#include "importer/city/street_grid.h"

// Divides the cells of a street grid into building blocks. All lengths are in metres.

namespace throng {

/// The mean of the vertices.
Vector2 compute_center(const VectorRing& ring);

/// The distance from `point` to the nearest side of `ring`.
double compute_clearance(const Vector2& point, const VectorRing& ring);

/// A rectangular notch in a facade, centred `middle` from the facade's start.
struct Recess {
  double middle = 0;
  double half_width = 0;
  double depth = 0;
};

/// Receives a facade, whose y axis points into the building, and its length.
using RecessChooser = std::function<std::optional<Recess>(const Pose& facade, double length)>;

/// The outline of a building with cut `corners`.
VectorRing make_building_outline(const VectorRing& corners, RandomStream& random,
                                 const RecessChooser& choose_recess);

/// The area of an exit over the last metre of the recess whose back wall is centred on `pose`.
VectorRing make_doorway_exit(const Pose& pose, double half_width);

/// One or two cells: an open square, a block, two blocks beside a diagonal street, or a double block.
struct Parcel {
  /// The corners of each block.
  std::vector<VectorRing> blocks;
  GridIndex size = {1, 1};
};

class ParcelPlanner {
 public:
  explicit ParcelPlanner(const StreetGrid& grid) : grid_(grid) {}
  virtual ~ParcelPlanner() = default;

  bool is_free(GridIndex cell) const;
  void take_cells(GridIndex first, GridIndex size);

  /// The centre lines of the streets around the `size` cells from `first`.
  VectorRing get_ring(GridIndex first, GridIndex size) const {
    return grid_.get_positions(StreetGrid::get_outline(first, size));
  }

  /// The parcel that starts at the free `cell`. The caller takes its cells.
  Parcel plan_parcel(GridIndex cell, RandomStream& random) const;

 protected:
  /// From facade to facade, for adjacent nodes.
  virtual double get_street_width(GridIndex from, GridIndex to) const {
    return grid_.get_street_width(from, to);
  }

  /// No double block covers a street with a road.
  virtual bool has_road(GridIndex from, GridIndex to) const { return grid_.is_avenue(from, to); }

 private:
  /// The facades of the part of a cell whose corners are `nodes`.
  VectorRing inset_cell(const std::vector<GridIndex>& nodes) const;

  const StreetGrid& grid_;
  std::set<GridIndex> taken_cells_;
};

}  // namespace throng
