#pragma once

#include <functional>

#include "base/thread_pool.h"
#include "query/run_reader.h"
#include "query/series/time_series.h"
#include "query/traffic_summary.h"

namespace throng {

/// Reads the density records of many ticks in parallel, and in batches that bound the memory.
class SampleReader {
 public:
  SampleReader(RunReader& reader, Tick interval_ticks);

  ThreadPool& get_pool() { return pool_; }

  /// Calls `decode(tick, records)` concurrently for each sampled tick of `ticks`, whose first is sampled, and
  /// `add_batch(std::span)` with the results in their order. A result has count_items.
  template <typename Decode, typename AddBatch>
  void read_samples(TickRange ticks, const Decode& decode, const AddBatch& add_batch) {
    using Sample = std::invoke_result_t<Decode, Tick, std::span<const Bytes>>;
    const size_t sample_count = (ticks.last_tick - ticks.first_tick) / interval_ticks_ + 1;
    for (size_t first_sample = 0; first_sample < sample_count;) {
      std::vector<Sample> samples(std::min(batch_size_, sample_count - first_sample));
      pool_.run_loop(samples.size(), [&](size_t index, size_t) {
        const auto tick = static_cast<Tick>(ticks.first_tick + (first_sample + index) * interval_ticks_);
        samples[index] = decode(tick, reader_.read_density_records(tick));
      });
      first_sample += samples.size();
      adapt_batch_size(samples.back().count_items());
      add_batch(std::span(samples));
    }
  }

 private:
  void adapt_batch_size(size_t item_count);

  RunReader& reader_;
  Tick interval_ticks_;
  ThreadPool pool_;
  size_t batch_size_;
};

/// Calls `visit` with the summary of each of `periods`, which start at sampled ticks.
void visit_traffic_summaries(RunReader& reader, std::span<const Period> periods,
                             const std::function<void(const Period&, const TrafficSummary&)>& visit);

}  // namespace throng
