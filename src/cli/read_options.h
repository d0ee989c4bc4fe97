#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <optional>
#include <string>

#include "base/types.h"
#include "scenario/coordinate_converter.h"

// Arguments shared by the commands that read a run.

namespace throng {

/// Adds a required positional that names a run.
void add_run_argument(CLI::App& command, std::string& run, const std::string& name = "RUN");

/// Adds the required --tick.
void add_tick_option(CLI::App& command, Tick& tick);

/// Parses X0,Y0,Z0,X1,Y1,Z1. Throws InputError.
ScenarioBox parse_box(const std::string& text);

/// Adds --box; `box` stays absent without it.
void add_box_option(CLI::App& command, std::optional<ScenarioBox>& box);

/// Adds --output; `path` receives the result of resolve_output_file.
CLI::Option* add_output_file_option(CLI::App& command, std::filesystem::path& path,
                                    const std::string& description);

}  // namespace throng
