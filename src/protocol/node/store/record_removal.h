#pragma once

#include <set>
#include <vector>

#include "protocol/common/run_lifecycle.h"
#include "storage/frame.h"

namespace throng {

/// What a node may remove of one run's records.
struct RecordRemoval {
  enum class Kind : uint8_t {
    kNone,
    /// None yet: the run is deleted or thinned, but it may have a fork without a reference.
    kAwaitsCollection,
    /// The ticks below `thinned_tick_count` that are neither retained nor in `shared_ranges`.
    kThinnedTicks,
    kAll,
  };

  Kind kind = Kind::kNone;
  Tick thinned_tick_count = 0;
  std::vector<TickRange> shared_ranges;

  bool operator==(const RecordRemoval&) const = default;
};

/// The only decision to remove records: one result for each of `runs`. `lifecycles` are the node's own, and
/// `thinned_tick_counts` is as in wire::SweepRequest.
std::map<RunId, RecordRemoval> decide_removals(const std::set<RunId>& runs, const RunLifecycles& lifecycles,
                                               const std::map<RunId, Tick>& thinned_tick_counts);

}  // namespace throng
