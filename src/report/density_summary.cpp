#include "report/density_summary.h"

#include <tuple>
#include <utility>

#include "query/cached_result.h"
#include "report/density_reducer.h"

namespace throng {

DensitySummary summarize_samples(RunReader& reader, const WalkableCoverage& coverage, const DensityGrid& grid,
                                 TickRange ticks, bool is_by_layer) {
  return DensityReducer(reader, coverage, grid, ticks.first_tick, is_by_layer)
      .finish_summary(ticks.last_tick);
}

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
  compute_cached_result(
      is_whole_run && !is_by_layer ? reader.find_cache() : nullptr,
      fmt::format("density-{}.bin", summary.grid.interval_ticks), summary,
      [&] { summary = summarize_samples(reader, coverage, summary.grid, {0, last_tick}, is_by_layer); });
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
