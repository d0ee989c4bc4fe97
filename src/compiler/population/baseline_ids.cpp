#include "compiler/population/baseline_ids.h"

#include <ranges>
#include <unordered_map>

namespace throng {

void keep_baseline_ids(const Scenario& scenario, std::span<Cohort> cohorts) {
  auto listed_cohorts =
      cohorts | std::views::filter([](const Cohort& cohort) { return cohort.is_households == 0; });
  if (scenario.baseline_cohorts.empty() || listed_cohorts.empty()) return;
  EntityId next_id = listed_cohorts.front().first_id;
  // By ID: the first agent and the count.
  std::unordered_map<std::string_view, std::pair<EntityId, uint32_t>> baseline_ranges;
  for (const auto& [id, count] : scenario.baseline_cohorts) {
    baseline_ranges[id] = {next_id, count};
    next_id += count;
  }
  const std::vector<CohortSize> sizes = list_cohort_sizes(scenario);
  for (auto size = sizes.begin(); Cohort & cohort : listed_cohorts) {
    const auto [first_id, baseline_count] = baseline_ranges[size++->id];
    cohort.kept_count = std::min(cohort.count, baseline_count);
    cohort.kept_id_shift = first_id - cohort.first_id;
    cohort.added_id_shift = next_id - cohort.first_id - cohort.kept_count;
    next_id += cohort.count - cohort.kept_count;
  }
}

std::vector<PlacementRun> renumber_runs(std::vector<PlacementRun> runs, std::span<const Cohort> cohorts) {
  for (size_t row = 0, end = runs.size(); row < end; ++row) {
    PlacementRun& run = runs[row];
    const Cohort& cohort = cohorts[run.cohort];
    const uint32_t index = run.first_id - cohort.first_id;
    run.first_id = cohort.get_agent_id(index);
    if (index >= cohort.kept_count || index + run.count <= cohort.kept_count) continue;
    PlacementRun added = run;
    run.count = static_cast<uint8_t>(cohort.kept_count - index);
    added.first_id = cohort.get_agent_id(cohort.kept_count);
    added.first_rank += run.count;
    added.count -= run.count;
    runs.push_back(added);
  }
  return runs;
}

}  // namespace throng
