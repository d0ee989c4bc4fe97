#include "report/density_summary.h"

#include <tuple>
#include "base/thread_pool.h"
#include "base/units.h"
#include "report/walkable_coverage.h"

namespace throng {
namespace {

constexpr double kMinWalkableFraction = 0.5;
/// Bounds both the memory and the concurrent requests to a live cluster.
constexpr size_t kConcurrentSampleCount = 8;

void add_sample(DensitySummary& summary, const WalkableCoverage& coverage, Tick tick,
                const std::vector<DensityCell>& sample) {
  const double side_m = convert_mm_to_metres(summary.grid.cell_size_mm);
  const auto get_key = [](const CellHistory& history) { return get_cell_key(history.cell); };
  std::vector<CellHistory>& cells = summary.cells;
  const size_t known_count = cells.size();
  size_t known_index = 0;
  uint64_t congested_count = 0;
  for (const DensityCell& cell : sample) {
    while (known_index < known_count && get_key(cells[known_index]) < get_cell_key(cell)) ++known_index;
    const bool is_known = known_index < known_count && get_key(cells[known_index]) == get_cell_key(cell);
    if (!is_known) {
      cells.push_back({cell, tick,
                       static_cast<float>(side_m * side_m *
                                          std::max(coverage.measure_fraction(cell), kMinWalkableFraction))});
    }
    CellHistory& history = is_known ? cells[known_index] : cells.back();
    if (cell.count > history.cell.count) std::tie(history.cell, history.peak_tick) = std::tuple(cell, tick);
    if (cell.count > kCongestionDensity * history.area_m2) {
      history.congested_ticks += summary.grid.interval_ticks;
      congested_count += cell.count;
    }
  }
  std::ranges::inplace_merge(cells, cells.begin() + known_count, {}, get_key);
  summary.congested_ticks += congested_count > 0 ? summary.grid.interval_ticks : 0;
  summary.congested_person_ticks += congested_count * summary.grid.interval_ticks;
}

}  // namespace

DensitySummary summarize_density(RunReader& reader, Tick last_tick, Tick min_interval_ticks) {
  DensitySummary summary{get_stored_density_grid(reader)};
  summary.grid.interval_ticks = std::max(summary.grid.interval_ticks, min_interval_ticks);
  const WalkableCoverage coverage(reader.get_catalog(), summary.grid);
  const size_t sample_count = last_tick / summary.grid.interval_ticks + 1;
  ThreadPool pool(kConcurrentSampleCount);
  for (size_t first_sample = 0; first_sample < sample_count; first_sample += kConcurrentSampleCount) {
    std::vector<std::vector<DensityCell>> samples(
        std::min(kConcurrentSampleCount, sample_count - first_sample));
    const auto get_tick = [&](size_t index) {
      return static_cast<Tick>((first_sample + index) * summary.grid.interval_ticks);
    };
    pool.run_loop(samples.size(),
                  [&](size_t index, size_t) { samples[index] = reader.read_density(get_tick(index)); });
    for (size_t index = 0; index < samples.size(); ++index)
      add_sample(summary, coverage, get_tick(index), samples[index]);
  }
  return summary;
}

}  // namespace throng
