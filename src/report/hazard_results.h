#pragma once

#include "report/run_analysis.h"

// Who was caught by the hazards of a run, where and when. Each result is empty for a run without hazards.

namespace throng {

/// The middle of the hazard site with `index`, on its level.
Point3 get_site_center(const Catalog& catalog, uint32_t index);

/// Each Catch, with the centre of its cell in the scenario's coordinates.
nlohmann::ordered_json convert_catches_to_json(std::span<const Catch> catches, const Catalog& catalog);

/// Adds `caught_locations` to the document of `analysis`.
void locate_caught_persons(RunAnalysis& analysis);

/// For a terminal.
std::string format_hazard_text(const RunAnalysis& analysis, size_t max_row_count);

/// The body of the page's section.
std::string render_hazard_results(const RunAnalysis& analysis);

}  // namespace throng
