#include "report/density_summary.h"

#include <tuple>
#include <utility>

#include "base/thread_pool.h"
#include "query/cached_result.h"
#include "report/density_accumulator.h"

namespace throng {
namespace {

/// The threads also wait for a cluster's answers. The maximum bounds the concurrent requests to it.
constexpr size_t kMinSampleThreadCount = 8;
constexpr size_t kMaxSampleThreadCount = 16;
/// A batch has about this many cells, but at least one sample for each of kMinSampleThreadCount threads.
constexpr size_t kCellsPerBatch = 4 << 20;
constexpr size_t kMaxBatchSampleCount = 1024;

/// Adds the samples of `reader` up to `last_tick`.
void add_samples(RunReader& reader, const WalkableCoverage& coverage, Tick last_tick, bool is_by_layer,
                 DensityAccumulator& accumulator) {
  const DensityGrid& grid = accumulator.get_grid();
  const size_t sample_count = last_tick / grid.interval_ticks + 1;
  ThreadPool pool(std::clamp(get_core_count(), kMinSampleThreadCount, kMaxSampleThreadCount));
  size_t batch_size = kMinSampleThreadCount;
  for (size_t first_sample = 0; first_sample < sample_count;) {
    std::vector<MeasuredSample> samples(std::min(batch_size, sample_count - first_sample));
    pool.run_loop(samples.size(), [&](size_t index, size_t) {
      const auto tick = static_cast<Tick>((first_sample + index) * grid.interval_ticks);
      std::vector<DensityCell> cells = reader.read_density(tick);
      if (is_by_layer) cells = remove_surface_cells(std::move(cells));
      samples[index] = measure_sample(coverage, grid, tick, cells);
    });
    accumulator.add_samples(samples, pool);
    first_sample += samples.size();
    // The batches grow gradually, since the first samples may be much emptier than the next.
    batch_size = std::clamp(kCellsPerBatch / (samples.back().cells.size() + 1), kMinSampleThreadCount,
                            std::min(2 * batch_size, kMaxBatchSampleCount));
  }
}

}  // namespace

const CellHistory& DensitySummary::get_history(const DensityCell& cell) const {
  return *std::ranges::lower_bound(cells, get_cell_key(cell), {},
                                   [](const CellHistory& history) { return get_cell_key(history.cell); });
}

std::vector<MapValue> add_values(const std::vector<MapValue>& a, std::vector<MapValue> b, double factor) {
  for (MapValue& entry : b) entry.value *= factor;
  std::vector<MapValue> merged;
  const auto get_value_key = [](const MapValue& entry) { return get_cell_key(entry.cell); };
  std::ranges::merge(a, b, std::back_inserter(merged), {}, get_value_key, get_value_key);
  std::vector<MapValue> sums;
  for (const MapValue& entry : merged) {
    if (sums.empty() || get_value_key(sums.back()) != get_value_key(entry)) sums.push_back({entry.cell});
    sums.back().value += entry.value;
  }
  return sums;
}

std::vector<MapValue> subtract_crowding(const DensitySummary& variant, const DensitySummary& baseline) {
  return add_values(collect_values(variant, &CellHistory::crowded_person_ticks),
                    collect_values(baseline, &CellHistory::crowded_person_ticks), -1);
}

DensitySummary summarize_density(RunReader& reader, const WalkableCoverage& coverage, Tick last_tick,
                                 Tick min_interval_ticks, bool is_by_layer) {
  DensitySummary summary{get_stored_density_grid(reader)};
  summary.grid.interval_ticks = std::max(summary.grid.interval_ticks, min_interval_ticks);
  const bool is_whole_run =
      reader.find_cache() != nullptr && last_tick + 1 == reader.get_progress().committed_tick_count;
  compute_cached_result(is_whole_run && !is_by_layer ? reader.find_cache() : nullptr,
                        fmt::format("density-{}.bin", summary.grid.interval_ticks), summary, [&] {
                          DensityAccumulator accumulator(coverage, summary.grid);
                          add_samples(reader, coverage, last_tick, is_by_layer, accumulator);
                          summary = accumulator.build_summary();
                        });
  return summary;
}

bool is_stored_by_layer(RunReader& reader, Tick last_tick) {
  if (std::ranges::count(reader.get_catalog().shapes, Catalog::Shape::Kind::kConnector,
                         &Catalog::Shape::kind) == 0 ||
      !has_stored_state(reader, 0))
    return false;
  const Tick interval_ticks = get_stored_density_grid(reader).interval_ticks;
  for (Tick tick = 0; tick <= last_tick; tick += interval_ticks) {
    if (const std::vector<DensityCell> sample = reader.read_density(tick); !sample.empty())
      return !has_surface_cells(sample);
  }
  return false;
}

}  // namespace throng
