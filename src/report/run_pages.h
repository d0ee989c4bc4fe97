#pragma once

#include <string>

#include "report/run_analysis.h"

namespace throng {

std::string render_report_page(const RunAnalysis& analysis);

/// `comparison` is the result of compare_runs for `a` and `b`.
std::string render_comparison_page(const RunAnalysis& a, const RunAnalysis& b,
                                   const nlohmann::ordered_json& comparison);

}  // namespace throng
