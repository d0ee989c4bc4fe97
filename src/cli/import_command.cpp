#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cli/command.h"
#include "cli/number_options.h"
#include "importer/osm/osm_import.h"
#include "importer/scenario_writer.h"

namespace throng {
namespace {

struct ImportOptions {
  std::string input_path;
  std::string output_directory;
  OsmImportOptions osm;
};

void run_import(const ImportOptions& options) {
  const auto [scenario, summary] = import_osm(options.input_path, options.osm);
  const std::string comment =
      fmt::format("Derived from OpenStreetMap data, (c) OpenStreetMap contributors, under the ODbL.\n# {}",
                  fmt::join(summary, "\n# "));
  const std::filesystem::path path = save_scenario(scenario, comment, options.output_directory);
  spdlog::info("{}", fmt::join(summary, "\n  "));
  fmt::print("{}\n", path.string());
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
  CLI::Option* agents = add_integer_option(*command, "--agents", options->osm.agent_count,
                                           "Births in all; by default one per 50 m2 of walkable area");
  add_integer_option(*command, "--vehicles", options->osm.vehicle_count,
                     "Cars among the agents, by default 1%; or beside --population");
  CLI::Option* population =
      command->add_option("--population", options->osm.population_path, "GeoJSON areas with head counts")
          ->type_name("FILE")
          ->excludes(agents);
  command
      ->add_option("--population-property", options->osm.population_property,
                   "The property with the head count")
      ->type_name("NAME")
      ->needs(population);
  command
      ->add_option("--station-exits", options->osm.station_flow,
                   "Make each railway station an exit for FLOW persons/s")
      ->type_name("FLOW");
  command
      ->add_option("--ferry-exits", options->osm.ferry_flow,
                   "Make each ferry terminal an exit for FLOW persons/s")
      ->type_name("FLOW");
  command
      ->add_option_function<std::string>(
          "--driving-side",
          [options](const std::string& side) {
            options->osm.driving_side = side == "left" ? DrivingSide::kLeft : DrivingSide::kRight;
          },
          "The side to which traffic keeps; by default, as the map shows")
      ->transform(CLI::IsMember({"left", "right"}, CLI::ignore_case))
      ->type_name("SIDE");
  command->callback([options] { run_import(*options); });
}

const CommandRegistration kRegistration(81, add_import_command);

}  // namespace
}  // namespace throng
