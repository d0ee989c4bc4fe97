#pragma once

#include <string>

#include "report/run_analysis.h"

// The persons and clearance times of a run with households or evacuation zones. For any other run, all
// results are empty.

namespace throng {

/// For a terminal: the totals, each mode, and then up to `max_row_count` rows of zones.
std::string format_clearance_text(const RunAnalysis& analysis, size_t max_row_count);

/// HTML: the curves of the zones and the modes, and the whole table.
std::string render_clearance_results(const RunAnalysis& analysis);

}  // namespace throng
