#include "query/sample_reader.h"

namespace throng {
namespace {

/// The threads also wait for a cluster's answers. The maximum bounds the concurrent requests to it.
constexpr size_t kMinSampleThreadCount = 8;
constexpr size_t kMaxSampleThreadCount = 16;
/// A batch has about this many items, but at least one sample for each of kMinSampleThreadCount threads.
constexpr size_t kItemsPerBatch = 4 << 20;
constexpr size_t kMaxBatchSampleCount = 1024;

struct TickRoadSamples {
  Tick tick = 0;
  std::vector<RoadSample> roads;

  size_t count_items() const { return roads.size(); }
};

}  // namespace

SampleReader::SampleReader(RunReader& reader, Tick interval_ticks)
    : reader_(reader),
      interval_ticks_(interval_ticks),
      pool_(std::clamp(get_core_count(), kMinSampleThreadCount, kMaxSampleThreadCount)),
      batch_size_(kMinSampleThreadCount) {}

void SampleReader::adapt_batch_size(size_t item_count) {
  // The batches grow gradually, since the first samples may be much emptier than the next.
  batch_size_ = std::clamp(kItemsPerBatch / (item_count + 1), kMinSampleThreadCount,
                           std::min(2 * batch_size_, kMaxBatchSampleCount));
}

void visit_traffic_summaries(RunReader& reader, std::span<const Period> periods,
                             const std::function<void(const Period&, const TrafficSummary&)>& visit) {
  if (periods.empty()) return;
  const Tick interval_ticks = get_stored_density_grid(reader).interval_ticks;
  TrafficAccumulator accumulator(interval_ticks);
  auto period = periods.begin();
  SampleReader(reader, interval_ticks)
      .read_samples(
          {periods.front().first_tick, periods.back().last_tick - 1},
          [](Tick tick, std::span<const Bytes> records) {
            return TickRoadSamples{tick, merge_record_roads(records)};
          },
          [&](std::span<const TickRoadSamples> samples) {
            for (const auto& [tick, roads] : samples) {
              accumulator.add_samples(tick, roads);
              if (tick + interval_ticks >= period->last_tick) visit(*period++, accumulator.take_summary());
            }
          });
}

}  // namespace throng
