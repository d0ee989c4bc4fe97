#pragma once

#include <vector>

#include "storage/density.h"

namespace throng {

/// The layers in which the pedestrians on `shape`, a level or a connector, are counted.
std::pair<uint32_t, uint32_t> find_layer_range(const DensityGrid& grid, const Catalog::Shape& shape);

inline bool is_in_layer(const DensityGrid& grid, const Catalog::Shape& shape, uint32_t layer) {
  const auto [first_layer, last_layer] = find_layer_range(grid, shape);
  return layer >= first_layer && layer <= last_layer;
}

/// Measures how much of each density cell is walkable, along a few scanlines per row of cells.
class WalkableCoverage {
 public:
  WalkableCoverage(const Catalog& catalog, const DensityGrid& grid);

  /// From 0 to 1. With kConnectorLayerFlag, only connectors count.
  double measure_fraction(const DensityCell& cell) const { return measure_intervals(intervals_, cell); }

  /// The fraction in which one surface of the cell's layer lies above another.
  double measure_overlap_fraction(const DensityCell& cell) const {
    return measure_intervals(overlap_intervals_, cell);
  }

 private:
  /// A walkable part of a scanline.
  struct Interval {
    uint32_t layer;
    int32_t scanline;
    int32_t end_x;
    int32_t start_x;

    auto operator<=>(const Interval&) const = default;
  };

  double measure_intervals(const std::vector<Interval>& intervals, const DensityCell& cell) const;

  int32_t cell_size_mm_;
  /// Sorted and disjoint.
  std::vector<Interval> intervals_;
  std::vector<Interval> overlap_intervals_;
};

}  // namespace throng
