#pragma once

#include <span>
#include <vector>

#include "scenario/scenario.h"
#include "world/placement_run.h"
#include "world/population.h"

// The agents of a patched scenario keep the IDs that they have in its baseline, and added ones are numbered
// last.

namespace throng {

/// Sets the members of `cohorts` that Cohort::get_agent_id reads. They are numbered consecutively.
void keep_baseline_ids(const Scenario& scenario, std::span<Cohort> cohorts);

/// `runs` count their IDs from Cohort::first_id. The results have those of Cohort::get_agent_id.
std::vector<PlacementRun> renumber_runs(std::vector<PlacementRun> runs, std::span<const Cohort> cohorts);

}  // namespace throng
