#pragma once

#include <vector>

#include "query/run_reader.h"

namespace throng {

/// IMO MSC.1/Circ.1533 calls a higher density congestion. In persons per square metre.
inline constexpr double kCongestionDensity = 4;

struct CellHistory {
  /// With the highest count of any sample.
  DensityCell cell;
  Tick peak_tick = 0;
  /// The walkable area, but at least half the cell, so that one person at a wall is not a crowd.
  float area_m2 = 0;
  /// The time above kCongestionDensity.
  Tick congested_ticks = 0;

  double get_peak_density() const { return cell.count / area_m2; }
};

/// A run's sampled densities, reduced over time.
struct DensitySummary {
  DensityGrid grid;
  /// Every cell that was occupied in some sample, sorted by get_cell_key.
  std::vector<CellHistory> cells;
  /// The time in which any cell was congested, and its sum over the persons in such cells.
  Tick congested_ticks = 0;
  uint64_t congested_person_ticks = 0;
};

/// Reads the samples up to `last_tick`, at least `min_interval_ticks` apart.
DensitySummary summarize_density(RunReader& reader, Tick last_tick, Tick min_interval_ticks);

}  // namespace throng
