#pragma once

#include "query/closure_intervals.h"
#include "report/run_analysis.h"
#include "report/table.h"

// The wording of reports and comparisons, for both pages and terminals.

namespace throng {

/// The items of a RunAnalysis::document or of a comparison that have a table.
enum class ItemKind : uint8_t { kExit, kDoor, kGroup, kAgent, kHotSpot, kWorsenedLocation };

/// Where and when the density is highest, after `subject`; empty if that is unknown.
std::string describe_worst_congestion(std::string_view subject, const RunAnalysis& analysis);

/// Sentences that say which run is worse, over which time they are compared, and where they are congested.
std::vector<std::string> list_findings(const RunComparison& comparison);

/// A row for each time in which something is closed, before the run's last tick.
Table tabulate_closures(const RunAnalysis& analysis);

/// The closures that start by the run's last tick.
std::vector<ClosureInterval> list_effective_closures(const RunAnalysis& analysis);

/// When and where the runs of the result of compare_runs first differ.
std::string describe_first_difference(const nlohmann::ordered_json& comparison);

/// The measures of the whole run, and their changes.
Table tabulate_run(const nlohmann::ordered_json& document);
Table tabulate_run_changes(const nlohmann::ordered_json& comparison);

/// A row for each of `items`. Exits and doors are in descending order of their count, and groups of their
/// evacuation time.
Table tabulate_items(const nlohmann::ordered_json& items, ItemKind kind);

/// A row for each exit, door or group of a comparison, with the largest change first.
Table tabulate_item_changes(const nlohmann::ordered_json& items, ItemKind kind);

/// Summaries for a terminal.
std::string format_report_text(const RunAnalysis& analysis);
std::string format_comparison_text(const RunComparison& comparison);

}  // namespace throng
