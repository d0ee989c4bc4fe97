#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "query/evacuation_report.h"
#include "report/density_summary.h"

namespace throng {

/// Everything that `report` shows of a run.
struct RunAnalysis {
  Catalog catalog;
  EvacuationReport evacuation;
  /// Absent for a run that stores only digests.
  std::optional<DensitySummary> density;
  /// The output of `report --json`.
  nlohmann::ordered_json document;
};

/// `min_density_interval_ticks` is zero, or the retention interval of a run that this one is compared with.
RunAnalysis analyze_run(RunReader& reader, Tick min_density_interval_ticks = 0);

/// The output of `compare --json`.
nlohmann::ordered_json compare_runs(RunReader& run_a, const RunAnalysis& a, RunReader& run_b,
                                    const RunAnalysis& b);

/// The scalars of `document` as CSV rows `section,id,measure,value`; with `is_comparison`, its measures as
/// rows `section,id,measure,a,b,difference`.
std::string convert_to_csv(const nlohmann::ordered_json& document, bool is_comparison);

}  // namespace throng
