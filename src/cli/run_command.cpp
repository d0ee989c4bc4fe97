#include <malloc.h>

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/run_options.h"
#include "storage/disk_estimate.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

struct RunArguments {
  ScenarioOptions scenario;
  std::string output_directory;
  std::string resume_directory;
  LocalRunOptions options;
};

/// Frees the compiled scenario before the run starts.
void create_run(const RunArguments& arguments) {
  if (arguments.scenario.scenario_path.empty() || arguments.output_directory.empty()) {
    throw InputError("run needs SCENARIO and --output DIR, or --resume DIR");
  }
  check_output_directory(arguments.output_directory);
  ThreadPool pool(get_core_count());
  const PreparedRun run = prepare_run(arguments.scenario, pool);
  check_disk_space(arguments.output_directory, *run.world, run.definition, arguments.options.run);
  create_run_directory(arguments.output_directory, {generate_run_id(), run.definition}, *run.world);
}

void execute_run(const RunArguments& arguments) {
  const LocalRunOptions& options = arguments.options;
  check_local_run_options(options);
  if (!arguments.resume_directory.empty()) return complete_local_run(arguments.resume_directory, options);
  create_run(arguments);
  ::malloc_trim(0);
  complete_local_run(arguments.output_directory, options);
}

void add_retention_option(CLI::App& command, RunOptions& options) {
  command
      .add_option("--retain-ticks", options.retained_tick_count,
                  "Keep every tick's agents only for this many recent ticks, and one tick in 50 to 200 "
                  "before them (default: keep all)")
      ->check(kWholeNumber)
      ->check(CLI::Range(1U, kNoTick));
}

void add_run_command(CLI::App& app) {
  const auto arguments = std::make_shared<RunArguments>();
  LocalRunOptions& options = arguments->options;
  CLI::App& command = *app.add_subcommand("run", "Run a scenario on a local cluster");
  add_scenario_options(command, arguments->scenario);
  command.add_option("--output", arguments->output_directory, "The run's output directory");
  add_retention_option(command, options.run);
  // The options so far define the run, and a definition never changes.
  const std::vector<CLI::Option*> defining_options = command.get_options();
  CLI::Option* resume =
      command.add_option("--resume", arguments->resume_directory,
                         "Continue the run in this output directory from its last committed tick");
  for (CLI::Option* option : defining_options) {
    if (option != command.get_help_ptr()) resume->excludes(option);
  }
  add_cluster_size_options(command, options.node_count, options.host_count, options.thread_count);
  add_cluster_run_options(command, options.run);
  command.callback([arguments] { execute_run(*arguments); });
}

struct SubmitArguments {
  ScenarioOptions scenario;
  std::string cluster_url;
  RunOptions options;
  bool is_waiting = false;
};

RunId submit_scenario(ClusterClient& client, const SubmitArguments& arguments) {
  ThreadPool pool(get_core_count());
  const PreparedRun run = prepare_run(arguments.scenario, pool);
  // Nodes of one host are assumed to share a disk.
  std::map<std::string, uint64_t> host_bytes;
  for (const NodeStatus& node : client.get_status().nodes) {
    if (node.state == NodeState::kLive) host_bytes[node.host] = node.available_disk_bytes;
  }
  double available_bytes = 0;
  for (const auto& [host, bytes] : host_bytes) available_bytes += bytes;
  DiskEstimate(parse_catalog_header(run.world->get_catalog_bytes()), arguments.options.retained_tick_count, 2)
      .log_estimate(run.definition.last_tick, available_bytes);
  const RunRequest request{
      .run = generate_run_id(), .definition = run.definition, .options = arguments.options};
  client.submit_run(request, run.world->get_file().get_bytes());
  return request.run;
}

void execute_submit(const SubmitArguments& arguments) {
  check_run_options(arguments.options);
  ClusterClient client(arguments.cluster_url);
  announce_run(client, submit_scenario(client, arguments), arguments.is_waiting);
}

void add_submit_command(CLI::App& app) {
  const auto arguments = std::make_shared<SubmitArguments>();
  CLI::App& command = *app.add_subcommand("submit", "Start a run on a live cluster, and print its URL");
  add_scenario_options(command, arguments->scenario)->required();
  command
      .add_option("--cluster", arguments->cluster_url,
                  "The cluster's URL: http(s)://HOST:PORT[,HOST:PORT...]")
      ->required();
  command.add_flag("--wait", arguments->is_waiting, "Show progress until the run is finished");
  command
      .add_option("--min-nodes", arguments->options.initial_node_count,
                  "Start once this many nodes have registered")
      ->check(kWholeNumber);
  add_cluster_run_options(command, arguments->options);
  add_retention_option(command, arguments->options);
  command.callback([arguments] { execute_submit(*arguments); });
}

const CommandRegistration kRunRegistration(20, add_run_command);
const CommandRegistration kSubmitRegistration(91, add_submit_command);

}  // namespace
}  // namespace throng
