#pragma once

#include <map>

#include "base/thread_pool.h"
#include "report/density_sample.h"
#include "report/density_summary.h"

namespace throng {

/// Reduces samples, in the order of their ticks, to a DensitySummary. A sample costs time in proportion to
/// its own cells, however many cells earlier samples have occupied.
class DensityAccumulator {
 public:
  /// `coverage` must outlive it.
  DensityAccumulator(const WalkableCoverage& coverage, DensityGrid grid)
      : coverage_(coverage), totals_{std::move(grid)} {}

  const DensityGrid& get_grid() const { return totals_.grid; }

  void add_samples(std::span<const MeasuredSample> samples, ThreadPool& pool);
  /// `stored_cells` are the merged cells of `tick`.
  void add_sample(Tick tick, const std::vector<DensityCell>& stored_cells);

  DensitySummary build_summary() const;

 private:
  static constexpr int kBlockBitCount = 6;

  /// The occupied cells among 64 consecutive columns of a row.
  struct ColumnBlock {
    /// The columns, shifted right by kBlockBitCount.
    int32_t index = 0;
    /// One bit for each of `histories`, by column.
    uint64_t occupied_mask = 0;
    std::vector<CellHistory> histories;
  };
  /// The cells of one row of one sample.
  struct RowPart {
    size_t sample_index = 0;
    std::span<const MeasuredCell> cells;
    /// The result of add_row_cells.
    uint64_t congested_count = 0;
  };
  struct Row {
    /// Sorted by index.
    std::vector<ColumnBlock> blocks;
    /// Those that add_samples has yet to add.
    std::vector<RowPart> pending_parts;
  };

  /// Returns the number of persons in congested cells.
  uint64_t add_row_cells(const MeasuredSample& sample, std::span<const MeasuredCell> cells, Row& row) const;

  const WalkableCoverage& coverage_;
  /// Without cells.
  DensitySummary totals_;
  /// By layer and row.
  std::map<std::pair<uint32_t, int32_t>, Row> rows_;
};

/// The summary of one sample.
DensitySummary summarize_sample(const WalkableCoverage& coverage, const DensityGrid& grid, Tick tick,
                                const std::vector<DensityCell>& stored_cells);

}  // namespace throng
