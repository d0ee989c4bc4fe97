#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "query/evacuation_report.h"
#include "report/hot_spots.h"

namespace throng {

/// Everything that `report` shows of a run.
struct RunAnalysis {
  Catalog catalog;
  RunDefinition definition;
  EvacuationReport evacuation;
  /// Absent for a run that stores only digests.
  std::optional<DensitySummary> density;
  /// The densest first.
  std::vector<HotSpot> hot_spots;
  /// At the last tick: of the trapped agents, and of all in a stalled run.
  std::vector<Point3> stuck_positions;
  /// The output of `report --json`.
  nlohmann::ordered_json document;
};

/// Of the ticks that `evacuation` covers. `min_density_interval_ticks` is zero, or the density interval of
/// a run that this one is compared with. Up to `compared_tick`, the last tick of that run, the densities
/// count the stuck agents where this run has left them.
RunAnalysis analyze_run(RunReader& reader, EvacuationReport evacuation, Tick min_density_interval_ticks = 0,
                        bool is_density_by_layer = false, Tick compared_tick = 0);

/// Everything that `compare` shows. Each array has A, then B.
struct RunComparison {
  /// The results of describe_run for the whole runs.
  std::array<std::string, 2> descriptions;
  /// If one run is cut off, the other is analysed only up to the same tick.
  std::array<RunAnalysis, 2> runs;
  /// Where B is more crowded than A.
  std::vector<HotSpot> worsened_locations;
  /// The output of `compare --json`.
  nlohmann::ordered_json document;
};

RunComparison compare_runs(const std::array<RunReader*, 2>& readers, std::array<EvacuationReport, 2> reports);

bool have_different_cell_sizes(const RunAnalysis& a, const RunAnalysis& b);

/// Whether both have densities, on the same grid.
bool have_comparable_densities(const RunAnalysis& a, const RunAnalysis& b);

/// The scenario, seed, added events and outcome.
std::string describe_run(const Catalog& catalog, const RunDefinition& definition,
                         const EvacuationReport& report);

/// The scalars of `document` as CSV rows `section,id,measure,value`; with `is_comparison`, its measures as
/// rows `section,id,measure,a,b,difference`.
std::string convert_to_csv(const nlohmann::ordered_json& document, bool is_comparison);

}  // namespace throng
