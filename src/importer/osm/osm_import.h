#pragma once

#include <filesystem>
#include <optional>

#include "scenario/scenario.h"

namespace throng {

struct OsmImportOptions {
  /// Births in all; by default, a count that suits the walkable area.
  std::optional<uint32_t> agent_count;
  /// The cars among `agent_count`, by default 1%; or beside the population, by default none.
  std::optional<uint32_t> vehicle_count;
  /// GeoJSON areas with head counts, which replace `agent_count`.
  std::filesystem::path population_path;
  /// The property with the head count; empty to detect it.
  std::string population_property;
  /// Makes each railway station an exit that admits this many persons per second.
  std::optional<double> station_flow;
  /// Likewise for each ferry terminal.
  std::optional<double> ferry_flow;
  /// By default, the side that the map shows.
  std::optional<DrivingSide> driving_side;
};

struct OsmImportResult {
  Scenario scenario;
  /// Lines that say what was imported, and what was assumed, changed, ignored or left out.
  std::vector<std::string> summary;
};

/// A runnable scenario in degrees from an OpenStreetMap extract (docs/importing.md). Throws InputError.
OsmImportResult import_osm(const std::filesystem::path& path, const OsmImportOptions& options);

}  // namespace throng
