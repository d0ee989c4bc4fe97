#include <malloc.h>

#include "cli/cluster_options.h"
#include "cli/cluster_progress.h"
#include "cli/command.h"
#include "cli/run_cache.h"
#include "cli/run_options.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

struct RunArguments {
  ScenarioOptions scenario;
  std::string output_directory;
  std::string resume_directory;
  LocalRunOptions options;
};

constexpr int kMaxFreeArenaBytes = 128 << 10;

/// Frees the compiled scenario before the run starts.
void create_run(const RunArguments& arguments) {
  if (arguments.scenario.scenario_path.empty() || arguments.output_directory.empty()) {
    throw InputError("run needs SCENARIO and --output DIR, or --resume DIR");
  }
  check_run_output_directory(arguments.output_directory);
  ThreadPool pool(get_core_count());
  const PreparedRun run = prepare_run(arguments.scenario, pool);
  check_definition_size(run.definition, run.events_location);
  check_disk_space(arguments.output_directory, *run.world, run.definition, arguments.options.run);
  create_run_directory(arguments.output_directory,
                       {.run = generate_run_id(),
                        .definition = run.definition,
                        .retained_tick_count = arguments.options.run.retained_tick_count},
                       *run.world);
}

void execute_run(const RunArguments& arguments) {
  const LocalRunOptions& options = arguments.options;
  check_local_run_options(options);
  if (!arguments.resume_directory.empty()) return complete_local_run(arguments.resume_directory, options);
  // malloc_trim does not shrink the arenas of the compiler's threads; a fixed threshold does.
  ::mallopt(M_TRIM_THRESHOLD, kMaxFreeArenaBytes);
  create_run(arguments);
  ::malloc_trim(0);
  complete_local_run(arguments.output_directory, options);
  fill_run_cache(arguments.output_directory);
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

const CommandRegistration kRegistration(20, add_run_command);

}  // namespace
}  // namespace throng
