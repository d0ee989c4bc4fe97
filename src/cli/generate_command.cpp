#include <fmt/format.h>

#include "cli/command.h"
#include "cli/number_options.h"
#include "importer/city/city.h"
#include "importer/scenario_writer.h"

namespace throng {
namespace {

struct GenerateOptions {
  CityOptions city;
  std::string output_directory;
};

void run_generate(const GenerateOptions& options) {
  const CityOptions& city = options.city;
  const std::string comment = fmt::format("throng generate city --agents {} --surge {} --seed {}",
                                          city.agent_count, city.surge_count, city.seed);
  fmt::print("{}\n", save_scenario(generate_city(city), comment, options.output_directory).string());
}

void add_generate_command(CLI::App& app) {
  const auto options = std::make_shared<GenerateOptions>();
  CLI::App* command = app.add_subcommand("generate", "Write a synthetic scenario")
                          ->require_subcommand(1)
                          ->add_subcommand("city", "Write the benchmark city to DIR/scenario.yaml");
  add_integer_option(*command, "--agents", options->city.agent_count, "Births in all, from 5000 to 30000000")
      ->required();
  add_integer_option(*command, "--surge", options->city.surge_count,
                     "How many of them fill an empty stadium within 180 s");
  add_integer_option(*command, "--seed", options->city.seed, "Seed of the layout and of the run")
      ->capture_default_str();
  command->add_option("--output", options->output_directory, "Output directory")
      ->type_name("DIR")
      ->required();
  command->callback([options] { run_generate(*options); });
}

const CommandRegistration kRegistration(80, add_generate_command);

}  // namespace
}  // namespace throng
