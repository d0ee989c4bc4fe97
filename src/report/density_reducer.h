#pragma once

#include "query/sample_reader.h"
#include "report/density_accumulator.h"

namespace throng {

/// Reads and reduces the density records of a run in the order of their ticks, so it can follow a run that is
/// computing. A call that has thrown UnavailableError can be repeated.
class DensityReducer {
 public:
  /// `reader` and `coverage` outlive it, and `grid` samples `first_tick`. With `is_by_layer` it ignores the
  /// surface cells.
  DensityReducer(RunReader& reader, const WalkableCoverage& coverage, const DensityGrid& grid,
                 Tick first_tick, bool is_by_layer);

  /// Adds the samples before the committed `tick` that it lacks.
  void add_earlier_samples(Tick tick);

  /// Of the samples up to `last_tick`, which is at least each tick of add_earlier_samples.
  DensitySummary finish_summary(Tick last_tick);

 private:
  /// The last sample of a summary counts for no roads, since no time follows it.
  void add_samples(Tick last_tick, bool has_roads);

  const WalkableCoverage& coverage_;
  const bool is_by_layer_;
  DensityAccumulator accumulator_;
  SampleReader sample_reader_;
  /// The first sampled tick that `accumulator_` lacks.
  Tick next_tick_;
};

}  // namespace throng
