#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "world/catalog.h"
#include "world/world.h"

namespace throng {

/// Each is "ID" or "ID@SECONDS".
struct EventOptions {
  std::vector<std::string> closures;
  std::vector<std::string> openings;
};

/// The arguments that define a run, shared by the commands that start one.
struct ScenarioOptions {
  std::string scenario_path;
  std::optional<Tick> last_tick;
  std::optional<uint64_t> seed;
  EventOptions events;
};

struct PreparedRun {
  std::shared_ptr<const World> world;
  RunDefinition definition;
  /// The result of locate_events.
  std::string events_location;
};

struct Scenario;

/// "FILE:LINE: " of the first event of `scenario`, or empty if it has none.
std::string locate_events(const Scenario& scenario);

/// Adds the positional SCENARIO, --ticks, --seed, --close and --open. Returns SCENARIO, which is not marked
/// required.
CLI::Option* add_scenario_options(CLI::App& command, ScenarioOptions& options);

/// Adds the repeatable --close and --open. `default_time` completes their descriptions.
void add_event_options(CLI::App& command, EventOptions& options, std::string_view default_time);

/// Adds the events to `definition`, at `default_tick` where they have no time. Throws InputError.
void add_events(RunDefinition& definition, const Catalog& catalog, const EventOptions& options,
                Tick default_tick = 0);

/// Logs the warnings of compile_world.
void log_warnings(std::span<const std::string> warnings);

/// Warns of each --close and --open of `definition` that has no effect because the run ends at `end_tick`.
void warn_of_late_events(const RunDefinition& definition, Tick end_tick);

/// The same for the finished `run`, a directory or a URL.
void warn_of_late_events(const std::string& run);

/// Loads and compiles the scenario, and applies the options. Throws InputError.
PreparedRun prepare_run(const ScenarioOptions& options, ThreadPool& pool);

}  // namespace throng
