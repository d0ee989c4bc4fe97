#pragma once

#include "protocol/coordinator/run_queue.h"

namespace throng {

/// Validates `request`, stores its world on the coordinator and on two hosts, stores its definition, and then
/// lists the run. `scheduler` guards the submission, and `queue` must live as long. Throws InputError and
/// UnavailableError, or passes them to `callback`.
void start_submission(const LeaderContext& context, const Scheduler& scheduler, RunQueue& queue,
                      RunRequest request, Callback<RunId> callback);

}  // namespace throng
