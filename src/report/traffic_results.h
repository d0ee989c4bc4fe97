#pragma once

#include "report/density_map.h"
#include "report/run_analysis.h"
#include "report/table.h"

// The roads in reports and comparisons.

namespace throng {

/// `bottlenecks` of `report --json`.
nlohmann::ordered_json convert_bottlenecks(const TrafficSummary& traffic, const Catalog& catalog);

/// A sentence that starts with `subject`; empty without a bottleneck in the `document` of a report.
std::string describe_worst_bottleneck(std::string_view subject, const nlohmann::ordered_json& document);

/// The rows are numbered like the markers of the maps.
Table tabulate_bottlenecks(const nlohmann::ordered_json& document);

/// Charts, tables and maps; empty if no run has samples of roads.
std::string render_traffic(const RunAnalysis& analysis);
std::string render_traffic_change(const RunAnalysis& a, const RunAnalysis& b);

}  // namespace throng
