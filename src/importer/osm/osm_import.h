#pragma once

#include <filesystem>
#include <optional>

#include "scenario/scenario.h"

namespace throng {

/// A runnable scenario in degrees from an OpenStreetMap extract (docs/importing.md), with `agent_count`
/// births in all; by default, a count that suits the walkable area. Throws InputError.
Scenario import_osm(const std::filesystem::path& path, std::optional<uint32_t> agent_count);

}  // namespace throng
