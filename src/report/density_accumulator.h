#pragma once

#include <map>

#include "base/thread_pool.h"
#include "report/density_sample.h"
#include "report/density_summary.h"

namespace throng {

/// Reduces samples, in the order of their ticks, to a DensitySummary. A sample costs time in proportion to
/// its own cells, and to the rows in which it occupies a cell for the first time.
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
    /// The index in Row::histories of its first cell.
    uint32_t first_history_index = 0;
    /// One bit for each of its cells, by column.
    uint64_t occupied_mask = 0;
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
    /// Sorted by column.
    std::vector<CellHistory> histories;
    /// Those that add_samples has yet to add.
    std::vector<RowPart> pending_parts;
  };

  static uint64_t get_column_bit(const DensityCell& cell) {
    return uint64_t{1} << (cell.column & ((1 << kBlockBitCount) - 1));
  }

  /// Gives each cell of the pending parts of `row` a history.
  void insert_new_cells(std::span<const MeasuredSample> samples, Row& row) const;
  /// `row` has all of `cells`. Returns the number of persons in congested cells.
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
