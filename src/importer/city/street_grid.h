#pragma once

#include <compare>

#include "importer/city/city_builder.h"

namespace throng {

/// A node of the grid, or the cell to its north-east.
struct GridIndex {
  int column = 0;
  int row = 0;

  auto operator<=>(const GridIndex&) const = default;
  GridIndex operator+(const GridIndex& other) const { return {column + other.column, row + other.row}; }
};

/// The centre lines of the streets: an unbounded lattice with uneven spacing, bent by waves and jittered. The
/// town covers the cells from (0, 0) up to `size`. Lengths are in metres.
class StreetGrid {
 public:
  /// Every kDistrictSize-th line carries a road.
  static constexpr int kDistrictSize = 4;

  /// `scale` multiplies the size of the blocks; below 1, avenues have one lane per direction.
  StreetGrid(uint64_t seed, GridIndex size, double scale);

  GridIndex get_size() const { return size_; }
  double get_scale() const { return scale_; }
  double get_pitch() const { return 105 * scale_; }
  /// Per direction.
  uint32_t get_lane_count() const { return scale_ < 1 ? 1 : 2; }
  double get_carriageway_width() const { return 7.0 * get_lane_count() + 0.4; }

  Vector2 get_position(GridIndex node) const;

  /// The nodes around the `size` cells from `first`, counter-clockwise.
  static std::vector<GridIndex> get_outline(GridIndex first, GridIndex size);
  VectorRing get_positions(const std::vector<GridIndex>& nodes) const;

  /// Whether the street between two nodes of one line lies on the town's boundary.
  bool is_boundary(GridIndex from, GridIndex to) const;
  /// Whether the street between two nodes of one line has a road between two pavements.
  bool is_avenue(GridIndex from, GridIndex to) const;
  /// From facade to facade, for adjacent nodes; only the inner half of a boundary street exists.
  double get_street_width(GridIndex from, GridIndex to) const;

 private:
  uint64_t seed_;
  GridIndex size_;
  double scale_;
  double wave_phases_[2] = {};
};

}  // namespace throng
