#pragma once

#include <tuple>
#include <vector>

#include "query/run_reader.h"
#include "report/walkable_coverage.h"

namespace throng {

/// IMO MSC.1/Circ.1533 calls a higher density congestion. In persons per square metre.
inline constexpr double kCongestionDensity = 4;
/// Above this, Fruin's level of service is F.
inline constexpr double kCrowdedDensity = 2.15;

struct CellHistory {
  /// With the count at its highest density.
  DensityCell cell;
  Tick peak_tick = 0;
  /// The walkable area, but at least 2 square metres, so that one person at a wall is not a crowd.
  float area_m2 = 0;
  /// The area on which `cell.count` persons stood.
  float peak_area_m2 = 0;
  /// The time above kCongestionDensity.
  Tick congested_ticks = 0;
  /// The time above kCrowdedDensity, summed over the persons.
  uint64_t crowded_person_ticks = 0;
  /// Over all samples and surfaces.
  uint64_t count_sum = 0;

  double get_peak_density() const { return cell.count / peak_area_m2; }
};

/// A run's sampled densities, reduced over time.
struct DensitySummary {
  DensityGrid grid;
  /// Every cell that was occupied in some sample, sorted by get_cell_key.
  std::vector<CellHistory> cells;
  /// The time in which any cell was congested, and its sum over the persons in such cells.
  Tick congested_ticks = 0;
  uint64_t congested_person_ticks = 0;

  /// `cell` is one of `cells`.
  const CellHistory& get_history(const DensityCell& cell) const;

  /// For compute_cached_result: every member but the grid. The binding does not compile unless it has them
  /// all.
  auto get_fields() {
    auto& [unused_grid, histories, ticks, person_ticks] = *this;
    return std::tie(histories, ticks, person_ticks);
  }
};

struct MapValue {
  DensityCell cell;
  double value = 0;
};

/// `get_value` of each cell, sorted by cell.
template <typename Projection>
std::vector<MapValue> collect_values(const DensitySummary& density, const Projection& get_value) {
  std::vector<MapValue> values;
  values.reserve(density.cells.size());
  for (const CellHistory& history : density.cells)
    values.push_back({history.cell, static_cast<double>(std::invoke(get_value, history))});
  return values;
}

/// Those of `values`, which are sorted by cell, in the rows from `first_row` to `last_row` of `layer`.
std::span<const MapValue> select_rows(std::span<const MapValue> values, uint32_t layer, int32_t first_row,
                                      int32_t last_row);

/// a + `factor` * b for each cell of either; both are sorted by cell.
std::vector<MapValue> add_values(const std::vector<MapValue>& a, const std::vector<MapValue>& b,
                                 double factor);

/// The change of each cell's CellHistory::crowded_person_ticks from `baseline` to `variant`.
std::vector<MapValue> subtract_crowding(const DensitySummary& variant, const DensitySummary& baseline);

/// Reads the samples up to `last_tick`, at least `min_interval_ticks` apart. With `is_by_layer` it ignores
/// their surface cells.
DensitySummary summarize_density(RunReader& reader, const WalkableCoverage& coverage, Tick last_tick,
                                 Tick min_interval_ticks, bool is_by_layer = false);

/// The summary of one sample at `tick` of the pedestrians among `entities`, who remain at the end of a run.
DensitySummary summarize_remaining_crowd(const WalkableCoverage& coverage, const DensityGrid& grid, Tick tick,
                                         std::span<const Entity> entities, bool is_by_layer = false);

/// Adds `sample`, the summary of one later sample, `sample_count` times.
void add_repeated_sample(DensitySummary& density, const DensitySummary& sample, Tick sample_count);

/// Whether the run has connectors, but its first occupied sample up to `last_tick` has no surface cells.
bool is_stored_by_layer(RunReader& reader, Tick last_tick);

}  // namespace throng
