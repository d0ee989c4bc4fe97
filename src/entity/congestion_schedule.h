#pragma once

#include "base/types.h"

// When congestion is sampled, and when each table is in force (docs/protocol.md#congestion-tables). Table N
// is made from the step from tick N * kCongestionIntervalTicks.

namespace throng {

inline constexpr Tick kCongestionIntervalTicks = 50;
/// From a sample to the first step that reads its table. A cluster sums, distributes and loads it meanwhile.
inline constexpr Tick kCongestionLagTicks = 2 * kCongestionIntervalTicks;

/// Whether the step from `tick` adds to the sums of a table.
constexpr bool is_congestion_sample_due(Tick tick) {
  return tick % kCongestionIntervalTicks == 0;
}

/// The tick whose summary stores table `index`: the result of its sampled step.
constexpr Tick get_table_summary_tick(uint32_t index) {
  return index * kCongestionIntervalTicks + 1;
}

/// The number of tables in the summaries of the ticks up to `tick`.
constexpr uint32_t count_stored_tables(Tick tick) {
  return tick / kCongestionIntervalTicks + (is_congestion_sample_due(tick) ? 0 : 1);
}

/// The first tick whose step reads table `index`.
constexpr Tick get_table_first_tick(uint32_t index) {
  return index * kCongestionIntervalTicks + kCongestionLagTicks;
}

/// The first tick whose step no longer reads the table, possibly the initial one, that starts at
/// `first_tick`.
constexpr Tick get_table_end_tick(Tick first_tick) {
  return first_tick < kCongestionLagTicks ? kCongestionLagTicks : first_tick + kCongestionIntervalTicks;
}

/// The step from `tick` reads the last of this many tables; with none, it reads the initial table.
constexpr uint32_t count_effective_tables(Tick tick) {
  return tick < kCongestionLagTicks ? 0 : (tick - kCongestionLagTicks) / kCongestionIntervalTicks + 1;
}

/// The first stored table that a run needs in order to continue from `tick`.
constexpr uint32_t get_first_needed_table(Tick tick) {
  return tick < kCongestionLagTicks ? 0 : count_effective_tables(tick) - 1;
}

}  // namespace throng
