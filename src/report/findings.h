#pragma once

#include "report/run_analysis.h"

// The sentences with which reports and comparisons start, for both pages and terminals.

namespace throng {

/// Whether and when everybody has left.
std::string describe_answer(const RunAnalysis& analysis);

/// Which run is worse; empty if one is cut off, since that needs the explanation of list_findings.
std::string describe_answer(const RunComparison& comparison);

/// Where agents are stuck, which exits they take, and where they are congested.
std::vector<std::string> list_findings(const RunAnalysis& analysis);

/// Over which time the runs are compared, which exits and doors change, and where the runs are congested.
std::vector<std::string> list_findings(const RunComparison& comparison);

}  // namespace throng
