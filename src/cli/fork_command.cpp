#include <spdlog/spdlog.h>

#include "cli/cluster_options.h"
#include "cli/cluster_progress.h"
#include "cli/command.h"
#include "cli/progress.h"
#include "cli/read_options.h"
#include "cli/run_cache.h"
#include "cli/run_options.h"
#include "query/tick_replayer.h"
#include "reference/reference_run.h"
#include "runtime/http/api_json.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

struct ForkArguments {
  std::string run;
  Tick tick = 0;
  EventOptions events;
  std::string output_directory;
  LocalRunOptions options;
  RunLabels labels;
  bool is_waiting = false;
};

RunDefinition make_fork_definition(RunReader& parent, const ForkArguments& arguments) {
  RunDefinition definition = parent.get_definition();
  add_events(definition, parent.get_catalog(), arguments.events, arguments.tick);
  if (!definition.has_same_states(parent.get_definition(), arguments.tick)) {
    throw InputError("a fork at tick {} cannot close anything earlier, or open it", arguments.tick);
  }
  return definition;
}

HistoryBatch read_history_part(RunReader& reader, Tick first_tick, Tick end_tick) {
  HistoryBatch part{.ticks = reader.get_summaries(first_tick, end_tick - first_tick)};
  for (Tick tick_count = end_tick; tick_count > first_tick;) {
    Layout layout = reader.get_layout(tick_count - 1);
    tick_count = layout.first_tick;
    if (layout.first_tick >= first_tick) part.layouts.push_back(std::move(layout));
  }
  std::ranges::reverse(part.layouts);
  return part;
}

ReferenceFork read_reference_fork(RunReader& parent, const ForkArguments& arguments,
                                  std::vector<Ancestor> ancestors) {
  return {arguments.run, std::move(ancestors), std::bind_front(read_history_part, std::ref(parent)),
          read_simulation_start(parent, arguments.tick)};
}

void fork_directory(RunReader& parent, const ForkArguments& arguments) {
  if (arguments.output_directory.empty()) throw InputError("a fork of a directory needs --output DIR");
  if (*std::filesystem::relative(std::filesystem::absolute(arguments.output_directory), arguments.run)
           .begin() != "..") {
    throw InputError("--output {} is inside {}, so deleting the parent would delete the fork",
                     arguments.output_directory, arguments.run);
  }
  const RunManifest parent_manifest = read_run_manifest(arguments.run);
  const std::shared_ptr<const World> world = open_run_world(arguments.run, parent_manifest.definition);
  RunManifest manifest{
      generate_run_id(), make_fork_definition(parent, arguments), {{parent_manifest.run, arguments.tick}}};
  manifest.retained_tick_count = parent.get_progress().retained_tick_count;
  for (const Ancestor& ancestor : parent_manifest.ancestors) {
    manifest.ancestors.push_back({ancestor.run, std::min(ancestor.last_shared_tick, arguments.tick)});
  }
  if (parent_manifest.is_reference) {
    ThreadPool pool(arguments.options.thread_count == 0 ? get_core_count() : arguments.options.thread_count);
    return write_reference_run(Model(world, manifest.definition), arguments.output_directory,
                               StoredDetail::kStates, pool,
                               make_progress_observer(arguments.output_directory),
                               read_reference_fork(parent, arguments, manifest.ancestors));
  }
  check_definition_size(manifest.definition);
  create_run_directory(arguments.output_directory, manifest, *world, arguments.run);
  complete_local_run(arguments.output_directory, arguments.options);
}

void fork_live_run(RunReader& parent, const ForkArguments& arguments) {
  const RunUrl url = parse_run_url(arguments.run);
  ClusterClient client(url.cluster_url);
  const RunDefinition definition = make_fork_definition(parent, arguments);
  check_definition_size(definition);
  if (!arguments.output_directory.empty()) {
    spdlog::info(
        "a directory cannot share a cluster's records, so it recomputes the ticks up to {}; without --output "
        "the fork runs on the cluster",
        arguments.tick);
    create_run_directory(arguments.output_directory,
                         {.run = generate_run_id(),
                          .definition = definition,
                          .retained_tick_count = parent.get_progress().retained_tick_count},
                         *open_run_world(arguments.run, definition));
    return complete_local_run(arguments.output_directory, arguments.options);
  }
  const RunRequest request{.run = generate_run_id(),
                           .definition = definition,
                           .options = arguments.options.run,
                           .fork = ForkOrigin{{parse_run_id(url.run_id)}, arguments.tick},
                           .labels = arguments.labels};
  client.submit_run(request, {});
  announce_run(client, request.run, arguments.is_waiting);
}

void run_fork_command(const ForkArguments& arguments) {
  check_local_run_options(arguments.options);
  if (!arguments.output_directory.empty()) check_run_output_directory(arguments.output_directory);
  const auto parent = open_run(arguments.run);
  check_model_version(parent->get_definition());
  // Throws for a tick that is not committed, and for a parent without states.
  parent->get_layout(arguments.tick);
  (is_run_url(arguments.run) ? fork_live_run : fork_directory)(*parent, arguments);
  if (!arguments.output_directory.empty()) fill_run_cache(arguments.output_directory);
}

void add_fork_command(CLI::App& app) {
  const auto arguments = std::make_shared<ForkArguments>();
  LocalRunOptions& options = arguments->options;
  CLI::App& command =
      *app.add_subcommand("fork", "Continue a run from a committed tick, with something closed or opened");
  add_run_argument(command, arguments->run);
  add_tick_option(command, arguments->tick);
  add_event_options(command, arguments->events, "at --tick");
  command.add_option("--output", arguments->output_directory,
                     "The fork's output directory; without it, a fork of a URL runs on that cluster");
  command.add_flag("--wait", arguments->is_waiting,
                   "On a live cluster, show progress until the fork is finished");
  add_label_options(command, arguments->labels);
  add_priority_option(command, options.run);
  add_cluster_size_options(command, options.node_count, options.host_count, options.thread_count);
  add_cluster_run_options(command, options.run);
  command.callback([arguments] { run_fork_command(*arguments); });
}

const CommandRegistration kRegistration(22, add_fork_command);

}  // namespace
}  // namespace throng
