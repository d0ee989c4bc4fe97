#include "cli/cluster_options.h"

#include <cmath>

#include "cli/number_options.h"
#include "partition/region_map.h"
#include "protocol/coordinator/term/run_submission.h"
#include "runtime/local/local_cluster.h"

namespace throng {
namespace {

constexpr uint32_t kMaxNodeCount = 4096;

}  // namespace

void add_cluster_size_options(CLI::App& command, uint32_t& node_count, uint32_t& host_count,
                              uint32_t& thread_count) {
  add_integer_option(command, "--nodes", node_count, "Node processes")->check(CLI::Range(2U, kMaxNodeCount));
  add_integer_option(command, "--hosts", host_count,
                     "Hosts that the nodes are labelled as (default: one per node)")
      ->check(CLI::Range(2U, kMaxNodeCount));
  add_integer_option(command, "--threads", thread_count,
                     "Compute threads per node (default: a share of the cores)")
      ->check(CLI::Range(1U, kMaxThreadCount));
}

void add_cluster_run_options(CLI::App& command, RunOptions& options) {
  command.add_option("--rate", options.ticks_per_second, "Ticks per second of wall time (default: unpaced)")
      ->check(CLI::Range(1e-3, 1e9));
  add_integer_option(command, "--split-threshold", options.split_threshold,
                     "A region with more agents splits")
      ->check(CLI::Range(1U, kNoIndex));
  add_integer_option(command, "--merge-threshold", options.merge_threshold,
                     "Sibling regions with fewer agents merge (default: a third of the split threshold)");
  add_integer_option(command, "--round-ticks", options.round_ticks,
                     "Ticks per exchange between the nodes (default: adapts to the load and the network)")
      ->check(CLI::IsMember(kRoundTickCounts));
  // An empty group hides an option from --help.
  command.add_flag("--change-epoch-every-tick", options.changes_epoch_every_tick)->group("");
}

void add_label_options(CLI::App& command, RunLabels& labels) {
  command.add_option("--name", labels.name,
                     "The run's name in `cluster list` (default: the scenario's name)");
  command.add_option("--owner", labels.owner, "Its owner there (default: your login name)");
}

void add_priority_option(CLI::App& command, RunOptions& options) {
  add_integer_option(command, "--priority", options.priority,
                     "The run gets the nodes that it can use before runs of a lower priority (default: 0)");
}

void add_retention_option(CLI::App& command, RunOptions& options) {
  add_integer_option(command, "--retain-ticks", options.retained_tick_count,
                     "Keep every tick's agents only for this many recent ticks, and one tick in 50 to 200 "
                     "before them (default: keep all)")
      ->check(CLI::Range(1U, kNoTick));
}

void check_run_options(const RunOptions& options) {
  if (std::isnan(options.ticks_per_second)) throw InputError("--rate is not a number");
  if (options.split_threshold != 0 && options.merge_threshold >= options.split_threshold) {
    throw InputError("--merge-threshold {} must be below --split-threshold {}", options.merge_threshold,
                     options.split_threshold);
  }
}

void check_local_run_options(const LocalRunOptions& options) {
  check_run_options(options.run);
  if (options.node_count != 0 && options.host_count != 0)
    check_host_count({options.node_count, options.host_count});
}

void check_definition_size(const RunDefinition& definition, std::string_view error_prefix) {
  // The rest is for the run's labels, options and ancestors.
  constexpr size_t kMaxDefinitionSize = kMaxSpecSize - (4 << 10);
  const size_t size = serialize_run_definition(definition).size();
  if (size <= kMaxDefinitionSize) return;
  throw InputError(
      "{}the run has {} events, which take {} bytes; a cluster stores at most {} bytes, or about {} events",
      error_prefix, definition.events.size(), size, kMaxDefinitionSize,
      definition.events.size() * kMaxDefinitionSize / size / 100 * 100);
}

}  // namespace throng
