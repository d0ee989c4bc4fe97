#include <fmt/format.h>

#include "cli/command.h"
#include "cli/number_options.h"
#include "importer/city/city.h"
#include "importer/metro/metro.h"
#include "importer/scenario_writer.h"

namespace throng {
namespace {

/// Adds the subcommand `name` with the options that all generators have.
template <typename Options>
CLI::App& add_generator(CLI::App& parent, const std::string& name, const std::string& description,
                        uint32_t min_agent_count, uint32_t max_agent_count, Options& options,
                        std::string& output_directory) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_integer_option(command, "--agents", options.agent_count,
                     fmt::format("Births in all, from {} to {}", min_agent_count, max_agent_count))
      ->required();
  add_integer_option(command, "--seed", options.seed, "Seed of the layout and of the run")
      ->capture_default_str();
  command.add_option("--output", output_directory, "Output directory")->type_name("DIR")->required();
  return command;
}

struct GenerateOptions {
  CityOptions city;
  MetroOptions metro;
  std::string output_directory;
};

void write_city(const GenerateOptions& options) {
  const CityOptions& city = options.city;
  const std::string comment = fmt::format("throng generate city --agents {} --surge {} --seed {}",
                                          city.agent_count, city.surge_count, city.seed);
  fmt::print("{}\n", save_scenario(generate_city(city), comment, options.output_directory).string());
}

void write_metro(const GenerateOptions& options) {
  const Metro metro = generate_metro(options.metro);
  const std::string comment = fmt::format("throng generate metro --agents {} --seed {}",
                                          options.metro.agent_count, options.metro.seed);
  fmt::print("{}\n", save_scenario(metro.scenario, comment, options.output_directory).string());
  fmt::print(stderr, "{}", format_capacity_calculation(metro));
}

void add_generate_command(CLI::App& app) {
  const auto options = std::make_shared<GenerateOptions>();
  CLI::App& command = *app.add_subcommand("generate", "Write a synthetic scenario")->require_subcommand(1);
  CLI::App& city =
      add_generator(command, "city", "Write the benchmark city, a dense crowd, to DIR/scenario.yaml",
                    kMinCityAgentCount, kMaxCityAgentCount, options->city, options->output_directory);
  add_integer_option(city, "--surge", options->city.surge_count,
                     "How many of them fill an empty stadium within 180 s");
  city.callback([options] { write_city(*options); });
  add_generator(command, "metro",
                "Write the benchmark metropolis, an evacuation of hours, to DIR/scenario.yaml",
                kMinMetroAgentCount, kMaxMetroAgentCount, options->metro, options->output_directory)
      .callback([options] { write_metro(*options); });
}

const CommandRegistration kRegistration(80, add_generate_command);

}  // namespace
}  // namespace throng
