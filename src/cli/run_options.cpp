#include "cli/run_options.h"

#include <cmath>

#include "base/number_text.h"
#include "cli/number_options.h"
#include "compiler/compiler.h"
#include "model/model.h"
#include "scenario/scenario_limits.h"
#include "scenario/text.h"

namespace throng {
namespace {

constexpr size_t kMaxListedExitCount = 30;

/// Splits "ID@SECONDS". An ID may itself contain '@' when no number follows it.
std::pair<std::string, Tick> parse_closure(const std::string& text, Tick default_tick) {
  const size_t separator = text.rfind('@');
  if (separator == std::string::npos) return {text, default_tick};
  const std::optional<double> seconds = convert_to_number<double>(text.substr(separator + 1));
  if (!seconds) return {text, default_tick};
  if (!(*seconds >= kTimeRange.min && *seconds <= kTimeRange.max)) {
    throw InputError("--close {}: the time must be from {} to {} seconds", text, kTimeRange.min,
                     kTimeRange.max);
  }
  return {text.substr(0, separator), static_cast<Tick>(std::llround(*seconds * kTicksPerSecond))};
}

/// The end of an error message: the most similar ID that can be closed, or else some exits.
std::string suggest_closable(const Catalog& catalog, std::string_view id) {
  using Kind = Catalog::Shape::Kind;
  std::vector<std::string_view> ids;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind != Kind::kLevel && shape.kind != Kind::kZone) ids.push_back(shape.id);
  }
  if (std::string suggestion = suggest_spelling(id, ids); !suggestion.empty()) return suggestion;
  const auto exit_ids =
      std::span(catalog.exit_ids).first(std::min(catalog.exit_ids.size(), kMaxListedExitCount));
  return fmt::format("; its exits are {}{}", fmt::join(exit_ids, ", "),
                     exit_ids.size() < catalog.exit_ids.size() ? " and more" : "");
}

}  // namespace

CLI::Option* add_close_option(CLI::App& command, std::vector<std::string>& closures,
                              const std::string& description) {
  return command.add_option("--close", closures, description)
      ->type_name("ID[@SECONDS]")
      ->allow_extra_args(false);
}

CLI::Option* add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  CLI::Option* scenario = command.add_option("SCENARIO", options.scenario_path, "The scenario file");
  add_integer_option(command, "--ticks", options.last_tick, "Stop at this tick at the latest");
  add_integer_option(command, "--seed", options.seed, "Replace the scenario's seed");
  add_close_option(command, options.closures, "Close an exit, door, connector or road (repeatable)");
  return scenario;
}

void add_closures(RunDefinition& definition, const World& world, const std::vector<std::string>& closures,
                  Tick default_tick) {
  for (const std::string& closure : closures) {
    const auto [id, tick] = parse_closure(closure, default_tick);
    try {
      add_closure(definition, world, id, tick);
    } catch (const InputError& error) {
      throw InputError("{}{}", error.what(), suggest_closable(parse_catalog(world.get_catalog_bytes()), id));
    }
  }
}

PreparedRun prepare_run(const ScenarioOptions& options, ThreadPool& pool) {
  PreparedRun run{make_world(compile_world(load_scenario(options.scenario_path), pool))};
  run.definition = make_run_definition(*run.world);
  run.definition.model_version = kModelVersion;
  run.definition.seed = options.seed.value_or(run.definition.seed);
  run.definition.last_tick = std::min(run.definition.last_tick, options.last_tick.value_or(kNoTick));
  add_closures(run.definition, *run.world, options.closures);
  return run;
}

}  // namespace throng
