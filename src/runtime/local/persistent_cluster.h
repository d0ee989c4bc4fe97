#pragma once

#include <filesystem>

#include "runtime/local/local_cluster.h"

// A local cluster that outlives the command that starts it. Its directory has cluster.json.

namespace throng {

/// Throws InputError when `directory` holds no cluster.
LocalClusterConfig read_cluster_config(const std::filesystem::path& directory);

/// Throws UnavailableError unless a coordinator of `directory` runs, because its port may then be another
/// cluster's.
std::string get_running_cluster_url(const std::filesystem::path& directory);

/// Creates the cluster in `directory` or starts its processes that are not running, and returns once all
/// nodes have registered. A zero count in `requested` keeps the previous value, or selects a default.
/// Throws InputError when most etcd members have lost their data.
LocalClusterConfig start_cluster(const std::filesystem::path& directory, const LocalClusterConfig& requested);

/// As start_cluster, whatever is left of etcd's data. The run list may then lack runs.
LocalClusterConfig recover_cluster(const std::filesystem::path& directory);

/// Ends all processes of the cluster, and keeps its data.
void stop_cluster(const std::filesystem::path& directory);

}  // namespace throng
