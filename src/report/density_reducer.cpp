#include "report/density_reducer.h"

namespace throng {
namespace {

struct DecodedSample {
  MeasuredSample pedestrians;
  std::vector<RoadSample> roads;

  size_t count_items() const { return pedestrians.cells.size() + roads.size(); }
};

}  // namespace

DensityReducer::DensityReducer(RunReader& reader, const WalkableCoverage& coverage, const DensityGrid& grid,
                               Tick first_tick, bool is_by_layer)
    : coverage_(coverage),
      is_by_layer_(is_by_layer),
      accumulator_(coverage, grid),
      sample_reader_(reader, grid.interval_ticks),
      next_tick_(first_tick) {}

void DensityReducer::add_earlier_samples(Tick tick) {
  if (tick > 0) add_samples(tick - 1, true);
}

DensitySummary DensityReducer::finish_summary(Tick last_tick) {
  add_earlier_samples(last_tick);
  add_samples(last_tick, false);
  return accumulator_.build_summary();
}

void DensityReducer::add_samples(Tick last_tick, bool has_roads) {
  if (last_tick < next_tick_) return;
  const DensityGrid& grid = accumulator_.get_grid();
  const auto decode_sample = [&](Tick tick, std::span<const Bytes> records) {
    std::vector<DensityCell> cells = merge_record_cells(records);
    if (is_by_layer_) cells = remove_surface_cells(std::move(cells));
    return DecodedSample{measure_sample(coverage_, grid, tick, cells), merge_record_roads(records)};
  };
  sample_reader_.read_samples({next_tick_, last_tick}, decode_sample, [&](std::span<DecodedSample> batch) {
    std::vector<MeasuredSample> samples;
    for (auto& [pedestrians, roads] : batch) {
      if (has_roads) accumulator_.add_roads(pedestrians.tick, roads);
      samples.push_back(std::move(pedestrians));
    }
    accumulator_.add_samples(samples, sample_reader_.get_pool());
    next_tick_ = samples.back().tick + grid.interval_ticks;
  });
}

}  // namespace throng
