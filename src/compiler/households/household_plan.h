#pragma once

#include <vector>

#include "compiler/compile_errors.h"
#include "world/catalog.h"
#include "world/population.h"
#include "world/world_file.h"

// Divides the censuses into households and modes (docs/households.md#persons-and-households).

namespace throng {

/// A census row with persons in the evacuation area.
struct PlannedRow {
  const HouseholdsSpec* households = nullptr;
  const CensusRow* census = nullptr;
  HouseholdRow persons;
  /// The number of the households of its census before it, omitted ones included.
  uint32_t first_household = 0;

  /// Bounds its sites, so that a census of many small rows does not get an origin for each household.
  uint32_t get_max_site_count() const { return (persons.household_count + 3) / 4; }

  /// The index of the mode of `household`.
  uint32_t select_mode(uint32_t household) const;
};

/// The agents that one origin gives birth to.
struct OriginBirths {
  /// An index of the row's sites.
  uint32_t site = 0;
  /// A range of the list of IDs.
  uint32_t first_index = 0;
  uint32_t birth_count = 0;
  uint32_t person_count = 0;
};

class HouseholdPlan {
 public:
  /// Of a scenario without households.
  HouseholdPlan() = default;
  /// `scenario` must outlive the plan.
  explicit HouseholdPlan(const Scenario& scenario);

  /// Ascending by ID.
  const std::vector<PlannedRow>& get_rows() const { return rows_; }
  std::vector<HouseholdRow> list_household_rows() const;

  /// The persons of all censuses, omitted ones included.
  uint32_t get_id_count() const { return id_count_; }

  /// The cohort of the households of `row` with the mode `mode`.
  uint32_t find_cohort(const PlannedRow& row, const ModeSpec& mode) const;

  struct CohortPlan {
    uint32_t cohort = 0;
    const HouseholdsSpec* households = nullptr;
    Catalog::Cohort counts;
  };

  /// The cohorts of households.
  const std::vector<CohortPlan>& get_cohorts() const { return cohorts_; }

 private:
  void add_rows(const HouseholdsSpec& households);

  const Scenario* scenario_ = nullptr;
  std::vector<PlannedRow> rows_;
  std::vector<CohortPlan> cohorts_;
  uint32_t id_count_ = 0;
};

/// Lets `site_count` sites take the households of `row` in turn. Returns those that get a household with the
/// mode `mode`, and appends the IDs of their agents to `ids`. Adds an error for one with too many persons.
std::vector<OriginBirths> distribute_households(const PlannedRow& row, uint32_t mode, uint32_t site_count,
                                                std::vector<EntityId>& ids, CompileErrors& errors);

/// The number of origins that distribute_households returns, summed over `modes`.
uint32_t count_origins(const PlannedRow& row, std::span<const uint32_t> modes, uint32_t site_count);

/// Warns of the rows that have no count or no geometry, and of evacuation zones without persons.
void check_censuses(const Scenario& scenario, CompileErrors& errors);

/// Adds kEvacuationAreaSection if there are evacuation zones.
void add_evacuation_area_section(const Scenario& scenario, WorldFileWriter& writer);

}  // namespace throng
