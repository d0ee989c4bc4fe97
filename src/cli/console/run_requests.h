#pragma once

#include <nlohmann/json_fwd.hpp>

#include "runtime/process.h"

// Turns the JSON of the console's requests (docs/console.md) into the arguments of commands. Each value is
// joined to its option, so that none can be taken for another option. The functions throw InputError.

namespace throng {

/// The optional `name` of `request`; empty without one.
std::string read_run_name(const nlohmann::json& request);

/// The arguments of `submit` and `run` for the `scenario`, `seed` and `variant` of `request`.
CommandLine make_scenario_arguments(const nlohmann::json& request,
                                    const std::filesystem::path& upload_directory);

/// The arguments of `fork` for the `events` of `request`.
CommandLine make_event_arguments(const nlohmann::json& request);

/// Such as "hall (closed: north@30)", within the size limit of a name.
std::string make_variant_name(const std::string& parent_name, const nlohmann::json& request);

}  // namespace throng
