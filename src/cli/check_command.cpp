#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/run_options.h"
#include "cli/world_cache.h"

namespace throng {
namespace {

template <typename Spec>
uint64_t sum_counts(const std::vector<Spec>& specs) {
  uint64_t sum = 0;
  for (const Spec& spec : specs) sum += spec.count;
  return sum;
}

void run_check(const std::string& path) {
  const Scenario scenario = load_scenario(path);
  ThreadPool pool(get_core_count());
  std::vector<std::string> warnings;
  check_definition_size(make_run_definition(*compile_cached_world(scenario, pool, warnings)),
                        locate_events(scenario));
  log_warnings(warnings);

  double walkable_size = 0;
  for (const LevelSpec& level : scenario.levels) walkable_size += measure_area(level.walkable);
  fmt::print("{} is valid{}\n", path,
             warnings.empty()
                 ? ""
                 : fmt::format(", with {} warning{}", warnings.size(), warnings.size() == 1 ? "" : "s"));
  fmt::print("  pedestrians: {} at the start, {} from sources; vehicles: {}\n", sum_counts(scenario.groups),
             sum_counts(scenario.sources), sum_counts(scenario.vehicles));
  fmt::print(
      "  levels: {} ({:.1f} m2); connectors: {}; doors: {}; exits: {}; zones: {}; roads: {}; events: {}\n",
      scenario.levels.size(), walkable_size, scenario.connectors.size(), scenario.doors.size(),
      scenario.exits.size(), scenario.zones.size(), scenario.roads.size(), scenario.events.size());
}

void add_check_command(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("check", "Validate a scenario file and its geometry");
  command->add_option("SCENARIO", *path, "The scenario file")->required();
  command->callback([path] { run_check(*path); });
}

const CommandRegistration kRegistration(10, add_check_command);

}  // namespace
}  // namespace throng
