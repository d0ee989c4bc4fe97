#pragma once

#include <vector>

#include "compiler/index_sets.h"
#include "scenario/scenario.h"
#include "world/population.h"

namespace throng {

/// The storage of a Population, except for its spawn points.
struct CohortTables {
  std::vector<Cohort> cohorts;
  std::vector<Via> vias;
  std::vector<int32_t> quantiles;
  IndexSets exit_sets;

  Population get_view() const {
    return {cohorts, vias, quantiles, exit_sets.get_offsets(), exit_sets.get_members()};
  }
};

CohortTables build_cohort_tables(const Scenario& scenario);

/// The group or source with the index `cohort`.
const CohortSpec& get_cohort_spec(const Scenario& scenario, uint32_t cohort);

}  // namespace throng
