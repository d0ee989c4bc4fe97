#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "scenario/scenario.h"

namespace throng {

/// A self-contained scenario file that parse_scenario reads back as `scenario`. The levels come last, because
/// their geometry is long.
std::string format_scenario(const Scenario& scenario);

/// Writes `output_directory`/scenario.yaml, with the line `comment` at its top, and returns its path. It
/// replaces only a file that it wrote itself and that nobody has edited; otherwise it throws InputError.
std::filesystem::path save_scenario(const Scenario& scenario, std::string_view comment,
                                    const std::filesystem::path& output_directory);

}  // namespace throng
