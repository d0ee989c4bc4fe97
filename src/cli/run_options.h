#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "world/world.h"

namespace throng {

/// The arguments that define a run, shared by the commands that start one.
struct ScenarioOptions {
  std::string scenario_path;
  std::optional<Tick> last_tick;
  std::optional<uint64_t> seed;
  /// "ID" or "ID@SECONDS".
  std::vector<std::string> closures;
};

struct PreparedRun {
  std::shared_ptr<const World> world;
  RunDefinition definition;
};

/// Adds the positional SCENARIO, --ticks, --seed and --close. Returns SCENARIO, which is not marked required.
CLI::Option* add_scenario_options(CLI::App& command, ScenarioOptions& options);

/// Adds the repeatable --close.
CLI::Option* add_close_option(CLI::App& command, std::vector<std::string>& closures,
                              const std::string& description);

/// Adds each "ID[@SECONDS]" to `definition`, at `default_tick` when it has no time. Throws InputError.
void add_closures(RunDefinition& definition, const World& world, const std::vector<std::string>& closures,
                  Tick default_tick = 0);

/// Loads and compiles the scenario, and applies the options. Throws InputError.
PreparedRun prepare_run(const ScenarioOptions& options, ThreadPool& pool);

}  // namespace throng
