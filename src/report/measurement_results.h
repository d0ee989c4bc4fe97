#pragma once

#include "report/run_analysis.h"
#include "report/table.h"

// The scenario's measurements in reports and comparisons.

namespace throng {

/// A table of the areas and one of the lines, from `measurements` of a report or of a comparison.
std::array<Table, 2> tabulate_measurements(const nlohmann::ordered_json& measurements);

/// Charts and tables; empty without measurements.
std::string render_measurements(const RunAnalysis& analysis);

}  // namespace throng
