#pragma once

#include <map>

#include "proto/run_list.pb.h"
#include "protocol/coordinator.h"

namespace throng {

using RunLifecycles = std::map<RunId, wire::RunLifecycle>;

/// Adds what `update` says to `lifecycle`, and returns whether that has changed. The result depends neither
/// on the order of merges nor on their repetition.
bool merge_lifecycle(wire::RunLifecycle& lifecycle, const wire::RunLifecycle& update);

/// What a run's entry and spec say, without the announcement. `spec` is empty while it is unknown.
wire::RunLifecycle make_lifecycle(const wire::RunEntry& entry, const wire::RunSpec& spec);

/// The lifecycle of `run`; an empty one if it has none.
const wire::RunLifecycle& get_lifecycle(const RunLifecycles& lifecycles, RunId run);

/// Whether `lifecycle` proves that its run exists or was deleted. Nodes write only such lifecycles to their
/// disks, and the run of a run directory has none.
inline bool is_persistent(const wire::RunLifecycle& lifecycle) {
  return lifecycle.is_deleted() || lifecycle.is_announced() || lifecycle.has_cancelled_tick_count() ||
         !lifecycle.ancestors().empty();
}

}  // namespace throng
