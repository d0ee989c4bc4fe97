#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/run_options.h"
#include "scenario/scenario.h"

namespace throng {
namespace {

template <typename Spec>
uint64_t sum_counts(const std::vector<Spec>& specs) {
  uint64_t sum = 0;
  for (const Spec& spec : specs) sum += spec.count;
  return sum;
}

/// A line for each cohort of households.
std::string describe_households(const World& world) {
  const Catalog catalog = parse_catalog_header(world.get_catalog_bytes());
  std::string text;
  for (size_t index = 0; index < catalog.cohorts.size(); ++index) {
    const Catalog::Cohort& cohort = catalog.cohorts[index];
    if (!cohort.is_households()) continue;
    const bool has_cars = index >= world.get_population().first_vehicle_cohort;
    text += fmt::format("  {}: {} persons{}\n", cohort.id, cohort.count_persons(),
                        has_cars ? fmt::format(" in {} cars", cohort.count) : "");
  }
  return text;
}

void run_check(const std::string& path) {
  const Scenario scenario = load_scenario(path);
  ThreadPool pool(get_core_count());
  PreparedRun baseline = prepare_baseline(scenario, {}, pool);
  check_definition_size(baseline.definition, baseline.events_location);
  std::vector<std::string> warnings = std::move(baseline.warnings);
  const std::string household_lines = describe_households(*baseline.world);
  baseline.world = nullptr;
  for (const VariantSpec& variant : scenario.variants) {
    if (!variant.has_patch) continue;
    for (std::string& warning : prepare_patched_variant(scenario, variant, {}, pool).warnings) {
      if (std::ranges::find(warnings, warning) == warnings.end()) warnings.push_back(std::move(warning));
    }
  }
  log_warnings(warnings);

  double walkable_size = 0;
  for (const LevelSpec& level : scenario.levels) walkable_size += measure_area(level.walkable);
  fmt::print("{} is valid{}\n", path,
             warnings.empty()
                 ? ""
                 : fmt::format(", with {} warning{}", warnings.size(), warnings.size() == 1 ? "" : "s"));
  fmt::print("  pedestrians: {} at the start, {} from sources; vehicles: {}\n", sum_counts(scenario.groups),
             sum_counts(scenario.sources), sum_counts(scenario.vehicles));
  fmt::print("{}", household_lines);
  fmt::print(
      "  levels: {} ({:.1f} m2); connectors: {}; doors: {}; exits: {}; zones: {}; roads: {}; events: {}\n",
      scenario.levels.size(), walkable_size, scenario.connectors.size(), scenario.doors.size(),
      scenario.exits.size(), scenario.zones.size(), scenario.roads.size(), scenario.events.size());
  if (!scenario.variants.empty()) fmt::print("  variants: {}\n", scenario.variants.size());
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
