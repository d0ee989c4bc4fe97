#include "cli/command.h"
#include "cli/number_options.h"
#include "cli/progress.h"
#include "cli/run_cache.h"
#include "cli/run_options.h"
#include "reference/reference_run.h"
#include "storage/disk_estimate.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

struct ReferenceArguments {
  ScenarioOptions scenario;
  std::string output_directory;
  size_t thread_count = get_core_count();
  bool is_digests_only = false;
};

void run_reference_command(const ReferenceArguments& arguments) {
  check_run_output_directory(arguments.output_directory);
  ThreadPool pool(arguments.thread_count);
  const PreparedRun run = prepare_run(arguments.scenario, pool);
  if (!arguments.is_digests_only) {
    DiskEstimate(parse_catalog_header(run.world->get_catalog_bytes()), 0, 1)
        .log_estimate(run.definition.last_tick,
                      get_system_file_system().get_available_bytes(arguments.output_directory));
  }
  write_reference_run(Model(run.world, run.definition), arguments.output_directory,
                      arguments.is_digests_only ? StoredDetail::kDigests : StoredDetail::kStates, pool,
                      make_progress_observer(arguments.output_directory));
  fill_run_cache(arguments.output_directory);
}

void add_reference_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReferenceArguments>();
  CLI::App& command = *app.add_subcommand("reference", "Run a scenario in one process, without a cluster");
  add_scenario_options(command, arguments->scenario)->required();
  command.add_option("--output", arguments->output_directory, "The run's output directory")->required();
  add_thread_option(command, arguments->thread_count);
  command.add_flag("--digests-only", arguments->is_digests_only, "Store digests and counts, but no states");
  command.callback([arguments] { run_reference_command(*arguments); });
}

const CommandRegistration kRegistration(25, add_reference_command);

}  // namespace
}  // namespace throng
