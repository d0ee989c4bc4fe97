#include "report/density_summary.h"

#include <future>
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

DensitySummary summarize_remaining_crowd(const WalkableCoverage& coverage, const DensityGrid& grid, Tick tick,
                                         std::span<const Entity> entities, bool is_by_layer) {
  // A run is read without its world, so the catalog takes the place of the mesh.
  std::vector<DensityCell> cells = count_density(grid, {}, entities);
  if (coverage.has_connectors() && !is_by_layer && !cells.empty()) {
    DensityCell total{kSurfaceTotalLayer};
    for (const Entity& entity : entities) {
      if (entity.get_kind() != EntityKind::kPedestrian) continue;
      ++total.count;
      if (const std::optional<uint32_t> connector = coverage.find_connector(entity.position))
        cells.emplace_back(grid.find_cell(kFirstSurfaceLayer + *connector, entity.position)).count = 1;
    }
    cells.push_back(total);
    merge_density_cells(cells);
  }
  return summarize_sample(coverage, grid, tick, cells);
}

void add_repeated_sample(DensitySummary& density, const DensitySummary& sample, Tick sample_count) {
  if (sample_count == 0 || sample.cells.empty()) return;
  const auto get_key = [](const CellHistory& history) { return get_cell_key(history.cell); };
  std::vector<CellHistory> cells;
  cells.reserve(density.cells.size() + sample.cells.size());
  auto next = density.cells.begin();
  for (const CellHistory& added : sample.cells) {
    for (; next != density.cells.end() && get_key(*next) < get_key(added); ++next) cells.push_back(*next);
    const bool is_known = next != density.cells.end() && get_key(*next) == get_key(added);
    CellHistory& history = cells.emplace_back(
        is_known ? *next++ : CellHistory{added.cell, added.peak_tick, added.area_m2, added.peak_area_m2});
    if (added.get_peak_density() > history.get_peak_density())
      std::tie(history.cell, history.peak_area_m2, history.peak_tick) =
          std::tie(added.cell, added.peak_area_m2, added.peak_tick);
    history.congested_ticks += sample_count * added.congested_ticks;
    history.crowded_person_ticks += sample_count * added.crowded_person_ticks;
    history.count_sum += sample_count * added.count_sum;
  }
  cells.insert(cells.end(), next, density.cells.end());
  density.cells = std::move(cells);
  density.congested_ticks += sample_count * sample.congested_ticks;
  density.congested_person_ticks += sample_count * sample.congested_person_ticks;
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
