#include "cli/run_options.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <map>
#include <unordered_map>

#include "base/number_text.h"
#include "base/units.h"
#include "cli/number_options.h"
#include "cli/world_cache.h"
#include "model/model.h"
#include "query/closure_intervals.h"
#include "runtime/open_run.h"
#include "scenario/scenario_limits.h"
#include "scenario/text.h"

namespace throng {
namespace {

constexpr size_t kMaxListedExitCount = 30;

/// Splits "ID@SECONDS". An ID may itself contain '@' when no number follows it.
std::pair<std::string, Tick> parse_event(std::string_view option, const std::string& text,
                                         Tick default_tick) {
  const size_t separator = text.rfind('@');
  if (separator == std::string::npos) return {text, default_tick};
  const std::optional<double> seconds = convert_to_number<double>(text.substr(separator + 1));
  if (!seconds) return {text, default_tick};
  if (!(*seconds >= kTimeRange.min && *seconds <= kTimeRange.max)) {
    throw InputError("{} {}: the time must be from {} to {} seconds", option, text, kTimeRange.min,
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

void add_event_options(CLI::App& command, EventOptions& options, std::string_view default_time) {
  for (const auto& [name, verb, values] :
       {std::tuple("--close", "Close", &options.closures), {"--open", "Open", &options.openings}}) {
    command
        .add_option(name, *values,
                    fmt::format("{} an exit, door, connector or road, {} by default (repeatable)", verb,
                                default_time))
        ->type_name("ID[@SECONDS]")
        ->allow_extra_args(false);
  }
}

CLI::Option* add_scenario_options(CLI::App& command, ScenarioOptions& options) {
  CLI::Option* scenario = command.add_option("SCENARIO", options.scenario_path, "The scenario file");
  add_integer_option(command, "--ticks", options.last_tick, "Stop at this tick at the latest");
  add_integer_option(command, "--seed", options.seed, "Replace the scenario's seed");
  add_event_options(command, options.events, "from the start");
  return scenario;
}

void add_events(RunDefinition& definition, const Catalog& catalog, const EventOptions& options,
                Tick default_tick) {
  // An event drops the later opposite ones, so they are added in the order of time.
  std::multimap<Tick, std::pair<std::string, bool>> events;
  for (const bool is_close : {true, false}) {
    for (const std::string& text : is_close ? options.closures : options.openings) {
      const auto [id, tick] = parse_event(is_close ? "--close" : "--open", text, default_tick);
      const auto [begin, end] = events.equal_range(tick);
      if (std::any_of(begin, end,
                      [&](const auto& other) { return other.second == std::pair(id, !is_close); }))
        throw InputError("--open {}: --close closes it at the same time", text);
      events.insert({tick, {id, is_close}});
    }
  }
  std::unordered_map<std::string_view, uint32_t> closables;
  for (const uint32_t shape : list_closable_shapes(catalog))
    closables.emplace(catalog.shapes[shape].id, closables.size());
  for (const auto& [tick, event] : events) {
    const auto& [id, is_close] = event;
    try {
      add_event(definition, id,
                {tick, closables.contains(id) ? closables.at(id) : kNoIndex, is_close ? 1U : 0U});
    } catch (const InputError& error) {
      throw InputError("{}{}", error.what(), suggest_closable(catalog, id));
    }
  }
}

void log_warnings(std::span<const std::string> warnings) {
  constexpr size_t kMaxLoggedCount = 100;
  for (const std::string& warning : warnings.first(std::min(warnings.size(), kMaxLoggedCount)))
    spdlog::warn("{}", warning);
  if (warnings.size() > kMaxLoggedCount) spdlog::warn("{} more warnings", warnings.size() - kMaxLoggedCount);
}

void warn_of_late_events(const RunDefinition& definition, Tick end_tick) {
  for (const auto& [option, events] :
       {std::pair("--close", &definition.added_closures), {"--open", &definition.added_openings}}) {
    for (const std::string& text : *events) {
      if (!is_event_late(text, end_tick)) continue;
      spdlog::warn("{} {} has no effect on '{}': the run ends at {} s", option, text,
                   parse_event(option, text, 0).first, convert_ticks_to_seconds(end_tick));
    }
  }
}

void warn_of_late_events(const std::string& run) {
  const std::unique_ptr<RunReader> reader = open_run(run);
  const RunProgress progress = reader->get_progress();
  if (progress.is_finished) warn_of_late_events(reader->get_definition(), progress.committed_tick_count - 1);
}

std::string locate_events(const Scenario& scenario) {
  return scenario.events.empty()
             ? ""
             : fmt::format("{}:{}: ", scenario.path.string(), scenario.events.front().line);
}

PreparedRun prepare_run(const ScenarioOptions& options, ThreadPool& pool) {
  std::vector<std::string> warnings;
  const Scenario scenario = load_scenario(options.scenario_path);
  PreparedRun run{.world = compile_cached_world(scenario, pool, warnings),
                  .events_location = locate_events(scenario)};
  log_warnings(warnings);
  run.definition = make_run_definition(*run.world);
  run.definition.model_version = kModelVersion;
  run.definition.seed = options.seed.value_or(run.definition.seed);
  run.definition.last_tick = std::min(run.definition.last_tick, options.last_tick.value_or(kNoTick));
  add_events(run.definition, parse_catalog(run.world->get_catalog_bytes()), options.events);
  return run;
}

}  // namespace throng
