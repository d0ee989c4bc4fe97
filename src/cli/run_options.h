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
  /// The ID of one of the scenario's variants; absent for the baseline.
  std::optional<std::string> variant;
  /// Unless empty, `scenario_path` is relative to it, and the scenario may name no file outside it.
  std::string upload_directory;
};

struct PreparedRun {
  std::shared_ptr<const World> world;
  RunDefinition definition;
  /// The result of locate_events.
  std::string events_location;
  /// Of the compiler.
  std::vector<std::string> warnings;
};

struct Scenario;
struct VariantSpec;

/// "FILE:LINE: " of the first event of `scenario`, or empty if it has none.
std::string locate_events(const Scenario& scenario);

/// Adds the positional SCENARIO, --ticks, --seed, --close and --open. Returns SCENARIO, which is not marked
/// required.
CLI::Option* add_scenario_options(CLI::App& command, ScenarioOptions& options);

/// Adds the hidden --upload-directory, with which the console starts a command that calls prepare_run.
void add_upload_option(CLI::App& command, ScenarioOptions& options);

/// Adds --variant ID.
void add_variant_option(CLI::App& command, std::optional<std::string>& variant);

/// Adds the repeatable --close and --open. `default_time` completes their descriptions.
void add_event_options(CLI::App& command, EventOptions& options, std::string_view default_time);

/// Adds the events to `definition`, at `default_tick` where they have no time; kNoTick requires one. Throws
/// InputError.
void add_events(RunDefinition& definition, const Catalog& catalog, const EventOptions& options,
                Tick default_tick = 0);

/// Logs the warnings of compile_world.
void log_warnings(std::span<const std::string> warnings);

/// Warns of each --close and --open of `definition` that has no effect because the run ends at `end_tick`.
void warn_of_late_events(const RunDefinition& definition, Tick end_tick);

/// The same for the finished `run`, a directory or a URL.
void warn_of_late_events(const std::string& run);

/// Compiles `scenario`, and applies the seed and the tick limit of `options`. Throws InputError.
PreparedRun prepare_baseline(const Scenario& scenario, const ScenarioOptions& options, ThreadPool& pool);

/// The same for `variant`, which is one of `scenario` and has a patch.
PreparedRun prepare_patched_variant(const Scenario& scenario, const VariantSpec& variant,
                                    const ScenarioOptions& options, ThreadPool& pool);

/// Loads and compiles the scenario, and applies the options. Throws InputError.
PreparedRun prepare_run(const ScenarioOptions& options, ThreadPool& pool);

}  // namespace throng
