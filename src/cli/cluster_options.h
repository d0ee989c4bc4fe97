#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

#include "runtime/cluster_client.h"
#include "runtime/local_run.h"

// What the commands that run on a cluster share.

namespace throng {

/// Adds --nodes, --hosts and --threads. Each count stays zero unless it is given.
void add_cluster_size_options(CLI::App& command, uint32_t& node_count, uint32_t& host_count,
                              uint32_t& thread_count);

/// Adds --rate, --split-threshold and --merge-threshold.
void add_cluster_run_options(CLI::App& command, RunOptions& options);

void add_retention_option(CLI::App& command, RunOptions& options);

/// Throws InputError for values that contradict each other.
void check_run_options(const RunOptions& options);

void check_local_run_options(const LocalRunOptions& options);

/// run_local_cluster, with progress on standard error.
void complete_local_run(const std::filesystem::path& directory, const LocalRunOptions& options);

/// Prints the URL of a run on a live cluster. If `is_waiting`, then waits for it to finish, with progress on
/// standard error.
void announce_run(ClusterClient& client, RunId run, bool is_waiting);

/// Such as "waiting for node 3: fsync of tick 120".
std::string describe_wait(const RunStatus& status);

}  // namespace throng
