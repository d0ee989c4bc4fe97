#pragma once

#include "query/run_transfer.h"
#include "runtime/http/cluster_client.h"

namespace throng {

/// Lists the run in `directory` on a cluster under a new ID, or continues an interrupted upload of the same
/// owner and definition. A run that has not finished is listed as cancelled. Throws InputError and
/// UnavailableError.
RunId upload_run(const std::filesystem::path& directory, ClusterClient& client, RunLabels labels,
                 const TransferObserver& observe_progress);

}  // namespace throng
