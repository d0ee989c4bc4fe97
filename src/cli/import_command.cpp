#include <fmt/format.h>
#include "cli/command.h"
#include "cli/number_options.h"
#include "importer/osm/osm_import.h"
#include "importer/scenario_writer.h"

namespace throng {
namespace {

struct ImportOptions {
  std::string input_path;
  std::string output_directory;
  std::optional<uint32_t> agent_count;
};

void run_import(const ImportOptions& options) {
  const Scenario scenario = import_osm(options.input_path, options.agent_count);
  const char* comment = "Derived from OpenStreetMap data, (c) OpenStreetMap contributors, under the ODbL.";
  fmt::print("{}\n", save_scenario(scenario, comment, options.output_directory).string());
}

void add_import_command(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App* command = app.add_subcommand("import", "Write a scenario from map data")
                          ->require_subcommand(1)
                          ->add_subcommand("osm", "Write DIR/scenario.yaml from an OpenStreetMap extract");
  command->add_option("FILE", options->input_path, "The extract: .osm.pbf, .osm, .osm.gz or .osm.bz2")
      ->required();
  command->add_option("--output", options->output_directory, "Output directory")
      ->type_name("DIR")
      ->required();
  add_integer_option(*command, "--agents", options->agent_count,
                     "Births in all; by default one per 50 m2 of walkable area");
  command->callback([options] { run_import(*options); });
}

const CommandRegistration kRegistration(81, add_import_command);

}  // namespace
}  // namespace throng
