#pragma once

#include <CLI/CLI.hpp>

#include "runtime/local/local_run.h"

// The options of the commands that run on a cluster.

namespace throng {

/// Adds --nodes, --hosts and --threads. Each count stays zero unless it is given.
void add_cluster_size_options(CLI::App& command, uint32_t& node_count, uint32_t& host_count,
                              uint32_t& thread_count);

/// Adds --rate, --split-threshold and --merge-threshold.
void add_cluster_run_options(CLI::App& command, RunOptions& options);

/// Adds --name and --owner.
void add_label_options(CLI::App& command, RunLabels& labels);

void add_priority_option(CLI::App& command, RunOptions& options);

void add_retention_option(CLI::App& command, RunOptions& options);

/// Throws InputError for values that contradict each other.
void check_run_options(const RunOptions& options);

void check_local_run_options(const LocalRunOptions& options);

/// Throws InputError if `definition` has more events than a cluster stores.
void check_definition_size(const RunDefinition& definition, std::string_view error_prefix = {});

}  // namespace throng
