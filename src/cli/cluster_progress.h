#pragma once

#include <filesystem>

#include "runtime/http/cluster_client.h"
#include "runtime/local/local_run.h"

// Follows a run on a cluster to its end.

namespace throng {

/// run_local_cluster, with progress on standard error.
void complete_local_run(const std::filesystem::path& directory, const LocalRunOptions& options);

/// Prints the URL of a run on a live cluster. If `is_waiting`, then waits for it to finish, with progress on
/// standard error.
void announce_run(ClusterClient& client, RunId run, bool is_waiting);

/// Nodes of one machine count as one disk, whatever hosts they are labelled as. Absent without a live node.
std::optional<double> sum_available_bytes(const ClusterStatus& status);

/// Such as "waiting for node 3: fsync of tick 120".
std::string describe_wait(const RunStatus& status);

}  // namespace throng
