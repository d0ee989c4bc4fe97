#include "report/density_accumulator.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace throng {
namespace {

std::pair<uint32_t, int32_t> get_row_key(const MeasuredCell& measured) {
  return {measured.cell.layer, measured.cell.row};
}

/// The leading cells of the sorted `cells` that are in one row, found by an exponential search.
std::span<const MeasuredCell> select_first_row(std::span<const MeasuredCell> cells) {
  const auto is_in_row = [&](const MeasuredCell& cell) { return get_row_key(cell) == get_row_key(cells[0]); };
  size_t size = 1;
  while (size < cells.size() && is_in_row(cells[size])) size *= 2;
  const std::span<const MeasuredCell> candidates = cells.first(std::min(size, cells.size()));
  return {cells.begin(), std::ranges::partition_point(candidates.subspan(size / 2), is_in_row)};
}

}  // namespace

void DensityAccumulator::insert_new_cells(std::span<const MeasuredSample> samples, Row& row) const {
  std::vector<CellHistory> new_histories;
  for (const RowPart& part : row.pending_parts) {
    const MeasuredSample& sample = samples[part.sample_index];
    auto block = row.blocks.begin();
    for (const auto& [cell, area_m2] : part.cells) {
      const int32_t block_index = cell.column >> kBlockBitCount;
      while (block != row.blocks.end() && block->index < block_index) ++block;
      if (block == row.blocks.end() || block->index != block_index)
        block = row.blocks.insert(block, {block_index});
      const uint64_t bit = get_column_bit(cell);
      if ((block->occupied_mask & bit) != 0) continue;
      block->occupied_mask |= bit;
      new_histories.push_back(
          {cell, sample.tick, measure_cell_area(coverage_, totals_.grid, cell, sample.is_by_surface)});
    }
  }
  if (new_histories.empty()) return;
  const auto get_column = [](const CellHistory& history) { return history.cell.column; };
  std::ranges::sort(new_histories, {}, get_column);
  std::vector<CellHistory> histories;
  histories.reserve(row.histories.size() + new_histories.size());
  std::ranges::merge(row.histories, new_histories, std::back_inserter(histories), {}, get_column, get_column);
  row.histories = std::move(histories);
  for (uint32_t index = 0; ColumnBlock & block : row.blocks)
    block.first_history_index = std::exchange(index, index + std::popcount(block.occupied_mask));
}

uint64_t DensityAccumulator::add_row_cells(const MeasuredSample& sample, std::span<const MeasuredCell> cells,
                                           Row& row) const {
  const DensityGrid& grid = totals_.grid;
  uint64_t congested_count = 0;
  auto block = row.blocks.begin();
  for (auto measured = cells.begin(); measured != cells.end();) {
    const DensityCell& cell = measured->cell;
    while (block->index < cell.column >> kBlockBitCount) ++block;
    const int rank = std::popcount(block->occupied_mask & (get_column_bit(cell) - 1));
    CellHistory& history = row.histories[block->first_history_index + rank];
    const uint64_t previous_congested_count = congested_count;
    for (; measured != cells.end() && measured->cell.column == cell.column; ++measured) {
      const uint32_t count = measured->cell.count;
      const float area_m2 = measured->area_m2 == 0 ? history.area_m2 : measured->area_m2;
      history.count_sum += count;
      if (history.peak_area_m2 == 0 || count / area_m2 > history.get_peak_density())
        std::tie(history.cell.count, history.peak_area_m2, history.peak_tick) =
            std::tuple(count, area_m2, sample.tick);
      if (count > kCrowdedDensity * area_m2)
        history.crowded_person_ticks += uint64_t{count} * grid.interval_ticks;
      if (count > kCongestionDensity * area_m2) congested_count += count;
    }
    if (congested_count > previous_congested_count) history.congested_ticks += grid.interval_ticks;
  }
  return congested_count;
}

void DensityAccumulator::add_samples(std::span<const MeasuredSample> samples, ThreadPool& pool) {
  std::vector<Row*> rows;
  for (size_t index = 0; index < samples.size(); ++index) {
    auto next_row = rows_.begin();
    for (std::span<const MeasuredCell> cells = samples[index].cells; !cells.empty();) {
      next_row = rows_.try_emplace(next_row, get_row_key(cells.front()));
      Row& row = (next_row++)->second;
      if (row.pending_parts.empty()) rows.push_back(&row);
      cells =
          cells.subspan(row.pending_parts.emplace_back(RowPart{index, select_first_row(cells)}).cells.size());
    }
  }
  // A row stays in the processor's cache for all samples.
  pool.run_loop(rows.size(), [&](size_t index, size_t) {
    insert_new_cells(samples, *rows[index]);
    for (RowPart& part : rows[index]->pending_parts)
      part.congested_count = add_row_cells(samples[part.sample_index], part.cells, *rows[index]);
  });
  std::vector<uint64_t> congested_counts(samples.size());
  for (Row* row : rows) {
    for (const RowPart& part : std::exchange(row->pending_parts, {}))
      congested_counts[part.sample_index] += part.congested_count;
  }
  for (const uint64_t count : congested_counts) {
    totals_.congested_ticks += count > 0 ? totals_.grid.interval_ticks : 0;
    totals_.congested_person_ticks += count * totals_.grid.interval_ticks;
  }
}

void DensityAccumulator::add_sample(Tick tick, const std::vector<DensityCell>& stored_cells) {
  const MeasuredSample sample = measure_sample(coverage_, totals_.grid, tick, stored_cells);
  ThreadPool pool(1);
  add_samples({&sample, 1}, pool);
}

DensitySummary DensityAccumulator::build_summary() const {
  DensitySummary summary = totals_;
  size_t cell_count = 0;
  for (const auto& [key, row] : rows_) cell_count += row.histories.size();
  summary.cells.reserve(cell_count);
  for (const auto& [key, row] : rows_)
    summary.cells.insert(summary.cells.end(), row.histories.begin(), row.histories.end());
  return summary;
}

DensitySummary summarize_sample(const WalkableCoverage& coverage, const DensityGrid& grid, Tick tick,
                                const std::vector<DensityCell>& stored_cells) {
  DensityAccumulator accumulator(coverage, grid);
  accumulator.add_sample(tick, stored_cells);
  return accumulator.build_summary();
}

}  // namespace throng
