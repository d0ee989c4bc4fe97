#pragma once

#include <optional>
#include <vector>

#include "storage/history.h"

namespace throng {

/// Extrapolates the recent rate of evacuation to the end of a run.
class RunForecast {
 public:
  /// The run ends at `last_tick` at the latest.
  RunForecast(uint64_t scheduled_count, Tick last_tick)
      : scheduled_count_(scheduled_count), last_tick_(last_tick) {}

  /// The number of summaries that it has received.
  Tick get_tick_count() const { return tick_count_; }
  /// Adds the next tick.
  void add_summary(const TickSummary& summary);

  struct End {
    Tick tick = 0;
    /// The share of the remaining agents that leaves by then.
    double leaving_share = 0;

    /// The mean cost of a remaining tick, relative to the present one.
    double get_mean_load_share() const { return 1 - leaving_share / 2; }
  };
  /// Absent while too few agents have left, unless the last tick is near.
  std::optional<End> predict_end() const;

  /// Absent unless the remaining ticks need more than `available_bytes`; then the tick at which those are
  /// used up, at the present `bytes_per_tick`.
  std::optional<Tick> predict_full_disk(double bytes_per_tick, double available_bytes) const;

 private:
  uint64_t scheduled_count_;
  Tick last_tick_;
  Tick tick_count_ = 0;
  uint64_t removal_count_ = 0;
  uint64_t trapped_count_ = 0;
  /// `removal_count_` at each whole second.
  std::vector<uint64_t> removal_counts_;
};

}  // namespace throng
