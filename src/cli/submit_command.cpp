#include "cli/cluster_options.h"
#include "cli/cluster_progress.h"
#include "cli/command.h"
#include "cli/number_options.h"
#include "cli/run_options.h"
#include "storage/disk_estimate.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

struct SubmitArguments {
  ScenarioOptions scenario;
  std::string cluster_url;
  RunOptions options;
  RunLabels labels;
  bool is_waiting = false;
};

RunId submit_scenario(ClusterClient& client, const SubmitArguments& arguments) {
  ThreadPool pool(get_core_count());
  const PreparedRun run = prepare_run(arguments.scenario, pool);
  check_definition_size(run.definition, run.events_location);
  DiskEstimate(parse_catalog_header(run.world->get_catalog_bytes()), arguments.options.retained_tick_count, 2)
      .log_estimate(run.definition.last_tick, sum_available_bytes(client.get_status()));
  const RunRequest request{.run = generate_run_id(),
                           .definition = run.definition,
                           .options = arguments.options,
                           .labels = arguments.labels};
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
  add_integer_option(command, "--min-nodes", arguments->options.min_node_count,
                     "Start once this many nodes have registered");
  add_cluster_run_options(command, arguments->options);
  add_label_options(command, arguments->labels);
  add_priority_option(command, arguments->options);
  add_retention_option(command, arguments->options);
  command.callback([arguments] { execute_submit(*arguments); });
}

const CommandRegistration kRegistration(91, add_submit_command);

}  // namespace
}  // namespace throng
