#include "protocol/node/store/record_removal.h"

namespace throng {

std::map<RunId, RecordRemoval> decide_removals(const std::set<RunId>& runs, const RunLifecycles& lifecycles,
                                               const std::map<RunId, Tick>& thinned_tick_counts) {
  using enum RecordRemoval::Kind;
  const auto get_thinned_tick_count = [&](RunId run) {
    return thinned_tick_counts.contains(run) ? thinned_tick_counts.at(run) : 0;
  };
  // Each referenced run has an entry, even without a range, because its forks read its retained ticks.
  std::map<RunId, std::vector<TickRange>> shared_ranges;
  for (const auto& [fork, lifecycle] : lifecycles) {
    for (const RunId ancestor : lifecycle.ancestors()) {
      std::vector<TickRange>& ranges = shared_ranges[ancestor];
      if (const Tick first_tick = get_thinned_tick_count(fork); first_tick < lifecycle.shared_tick_count())
        ranges.push_back({first_tick, lifecycle.shared_tick_count() - 1});
    }
  }
  std::map<RunId, RecordRemoval> removals;
  for (const RunId run : runs) {
    const wire::RunLifecycle& lifecycle = get_lifecycle(lifecycles, run);
    const Tick thinned_tick_count = get_thinned_tick_count(run);
    if (!lifecycle.is_deleted() && thinned_tick_count == 0) {
      removals[run] = {kNone};
    } else if (!lifecycle.are_forks_referenced()) {
      removals[run] = {kAwaitsCollection};
    } else if (lifecycle.is_deleted()) {
      removals[run] = {shared_ranges.contains(run) ? kNone : kAll};
    } else {
      removals[run] = {kThinnedTicks, thinned_tick_count, std::move(shared_ranges[run])};
    }
  }
  return removals;
}

}  // namespace throng
