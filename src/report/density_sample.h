#pragma once

#include <vector>

#include "report/walkable_coverage.h"

namespace throng {

/// Pedestrians who count together, in the layer in which they are shown.
struct MeasuredCell {
  DensityCell cell;
  /// Zero stands for the result of measure_cell_area.
  float area_m2 = 0;
};

/// The density cells of one tick, each with the area on which its pedestrians stand.
struct MeasuredSample {
  Tick tick = 0;
  /// Whether the records had surface cells.
  bool is_by_surface = false;
  /// Sorted by get_cell_key. Surfaces above each other in one layer have equal keys.
  std::vector<MeasuredCell> cells;
};

/// `stored_cells` are the merged cells of `tick`.
MeasuredSample measure_sample(const WalkableCoverage& coverage, const DensityGrid& grid, Tick tick,
                              const std::vector<DensityCell>& stored_cells);

/// The walkable area of the floor of `cell`, with the connectors that count with it.
float measure_cell_area(const WalkableCoverage& coverage, const DensityGrid& grid, const DensityCell& cell,
                        bool is_by_surface);

}  // namespace throng
