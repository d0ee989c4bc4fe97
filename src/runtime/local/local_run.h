#pragma once

#include <filesystem>
#include <functional>

#include "protocol/coordinator.h"

namespace throng {

/// Zero selects the value of the run's previous start, or else a default for its size and this machine.
struct LocalRunOptions {
  uint32_t node_count = 0;
  uint32_t host_count = 0;
  uint32_t thread_count = 0;
  RunOptions run;
};

/// Throws InputError when the file system of `directory`, which need not exist, cannot hold the first ticks
/// of a run. Logs the estimate for all of them.
void check_disk_space(const std::filesystem::path& directory, const World& world,
                      const RunDefinition& definition, const RunOptions& options);

class ClusterClient;

using StatusObserver = std::function<void(ClusterClient&, const RunStatus&)>;

/// Runs the run in `directory` (storage/run_directory.h) from its last committed tick to its end, on a local
/// cluster that it starts, keeps running and stops. Calls `report_status` several times a second. Throws
/// InputError when another process is running it. After any exception or signal, it can be called again.
/// While it runs, SIGINT, SIGTERM and SIGHUP stop the cluster and then end the process.
void run_local_cluster(const std::filesystem::path& directory, const LocalRunOptions& options,
                       const StatusObserver& report_status);

}  // namespace throng
