#pragma once

#include "report/run_analysis.h"
#include "report/table.h"

// The trains, shuttles and lifts in reports and comparisons.

namespace throng {

/// From `services` of a report or of a comparison; the busiest come first. `is_brief` omits the columns for
/// which a terminal has no room.
Table tabulate_services(const nlohmann::ordered_json& services, bool is_brief);

/// Charts and tables; empty without services.
std::string render_services(const RunAnalysis& analysis);

}  // namespace throng
