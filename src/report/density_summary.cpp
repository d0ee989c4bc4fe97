#include "report/density_summary.h"

#include <future>
#include <set>
#include <tuple>
#include <utility>

#include "base/thread_pool.h"
#include "query/cached_result.h"
#include "report/density_accumulator.h"

namespace throng {
namespace {

/// The threads also wait for a cluster's answers, so their count does not follow the cores.
constexpr size_t kSampleThreadCount = 16;
/// A batch has about this many cells, but at least kMinBatchSampleCount samples.
constexpr size_t kCellsPerBatch = 8 << 20;
constexpr size_t kMinBatchSampleCount = 8;
constexpr size_t kMaxBatchSampleCount = 1024;

/// Adds the samples of `reader` up to `last_tick`. It reads each batch while it adds the previous one.
void add_samples(RunReader& reader, const WalkableCoverage& coverage, Tick last_tick, bool is_by_layer,
                 DensityAccumulator& accumulator) {
  const DensityGrid& grid = accumulator.get_grid();
  const size_t sample_count = last_tick / grid.interval_ticks + 1;
  ThreadPool read_pool(kSampleThreadCount);
  ThreadPool add_pool(std::min(get_core_count(), kSampleThreadCount));
  std::future<void> addition;
  size_t batch_size = kMinBatchSampleCount;
  for (size_t first_sample = 0; first_sample < sample_count;) {
    std::vector<MeasuredSample> samples(std::min(batch_size, sample_count - first_sample));
    read_pool.run_loop(samples.size(), [&](size_t index, size_t) {
      const auto tick = static_cast<Tick>((first_sample + index) * grid.interval_ticks);
      std::vector<DensityCell> cells = reader.read_density(tick);
      if (is_by_layer) cells = remove_surface_cells(std::move(cells));
      samples[index] = measure_sample(coverage, grid, tick, cells);
    });
    first_sample += samples.size();
    // The batches grow gradually, since the first samples may be much emptier than the next.
    batch_size = std::clamp(kCellsPerBatch / (samples.back().cells.size() + 1), kMinBatchSampleCount,
                            std::min(2 * batch_size, kMaxBatchSampleCount));
    if (addition.valid()) addition.get();
    addition = std::async(std::launch::async,
                          [&, batch = std::move(samples)] { accumulator.add_samples(batch, add_pool); });
  }
  addition.get();
}

}  // namespace

const CellHistory& DensitySummary::get_history(const DensityCell& cell) const {
  return *std::ranges::lower_bound(cells, get_cell_key(cell), {},
                                   [](const CellHistory& history) { return get_cell_key(history.cell); });
}

std::span<const MapValue> select_rows(std::span<const MapValue> values, uint32_t layer, int32_t first_row,
                                      int32_t last_row) {
  const auto get_row = [](const MapValue& entry) { return std::pair(entry.cell.layer, entry.cell.row); };
  const auto first = std::ranges::lower_bound(values, std::pair(layer, first_row), {}, get_row);
  return {first, std::ranges::upper_bound(first, values.end(), std::pair(layer, last_row), {}, get_row)};
}

std::vector<MapValue> add_values(const std::vector<MapValue>& a, const std::vector<MapValue>& b,
                                 double factor) {
  std::vector<MapValue> sums;
  sums.reserve(a.size() + b.size());
  for (auto next_a = a.begin(), next_b = b.begin(); next_a != a.end() || next_b != b.end();) {
    const bool is_a_first =
        next_b == b.end() || (next_a != a.end() && get_cell_key(next_a->cell) <= get_cell_key(next_b->cell));
    const MapValue& entry = is_a_first ? *next_a++ : *next_b++;
    if (sums.empty() || get_cell_key(sums.back().cell) != get_cell_key(entry.cell))
      sums.push_back({entry.cell});
    sums.back().value += is_a_first ? entry.value : entry.value * factor;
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

std::vector<CellHistory> select_remaining_crowds(const DensitySummary& density,
                                                 std::span<const Point3> positions) {
  std::set<std::pair<int32_t, int32_t>> occupied_cells;
  for (const Point3& position : positions) {
    const DensityCell cell = density.grid.find_cell(0, position);
    occupied_cells.emplace(cell.row, cell.column);
  }
  std::vector<CellHistory> crowds = density.last_crowded_cells;
  std::erase_if(crowds, [&](const CellHistory& crowd) {
    return !occupied_cells.contains({crowd.cell.row, crowd.cell.column});
  });
  return crowds;
}

void add_remaining_crowds(DensitySummary& density, std::span<const CellHistory> crowds, Tick sample_count) {
  uint64_t congested_count = 0;
  for (const CellHistory& crowd : crowds) {
    CellHistory& history = density.cells[&density.get_history(crowd.cell) - density.cells.data()];
    history.congested_ticks += sample_count * crowd.congested_ticks;
    history.crowded_person_ticks += sample_count * crowd.crowded_person_ticks;
    history.count_sum += sample_count * crowd.count_sum;
    congested_count += crowd.congested_ticks > 0 ? crowd.count_sum : 0;
  }
  const Tick added_ticks = sample_count * density.grid.interval_ticks;
  density.congested_ticks += congested_count > 0 ? added_ticks : 0;
  density.congested_person_ticks += congested_count * added_ticks;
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
