#include "compiler/households/household_plan.h"

#include <cmath>

#include "spatial/area_index.h"
#include "world/sections.h"

namespace throng {

uint32_t PlannedRow::select_mode(uint32_t household) const {
  // The multiples of the golden ratio are evenly spread in any run of households.
  constexpr uint32_t kGoldenFraction = 0x9E3779B9;
  const double fraction = static_cast<uint32_t>((first_household + household) * kGoldenFraction) * 0x1p-32;
  const std::vector<ModeSpec>& modes = households->modes;
  double share_sum = 0;
  uint32_t selected = 0;
  for (uint32_t mode = 0; mode < modes.size() && share_sum <= fraction; ++mode) {
    if (modes[mode].share > 0) selected = mode;
    share_sum += modes[mode].share;
  }
  return selected;
}

HouseholdPlan::HouseholdPlan(const Scenario& scenario) : scenario_(&scenario) {
  for (const HouseholdsSpec& households : scenario.households) add_rows(households);
}

void HouseholdPlan::add_rows(const HouseholdsSpec& households) {
  const size_t first_cohort = cohorts_.size();
  const auto zone_count = static_cast<uint32_t>(scenario_->evacuation_zones.size());
  for (uint32_t zone = 0; zone < std::max(zone_count, 1U); ++zone) {
    const CensusRow row = {.zone = zone_count == 0 ? kNoIndex : zone};
    for (const ModeSpec& mode : households.modes)
      cohorts_.push_back(
          {find_cohort({&households, &row}, mode), &households, {.zone = row.zone, .mode = mode.id}});
  }
  uint32_t first_household = 0;
  // The households that earlier rows have lost by rounding.
  double carry = 0;
  for (const CensusRow& census : households.census.rows) {
    const double exact_count = census.person_count / households.size;
    const double count = std::max(
        std::clamp(std::floor(exact_count + carry + 0.5), std::floor(exact_count), std::ceil(exact_count)),
        1.0);
    carry += exact_count - count;
    const PlannedRow row = {&households,
                            &census,
                            {id_count_, census.person_count, static_cast<uint32_t>(count)},
                            first_household};
    id_count_ += census.person_count;
    first_household += row.persons.household_count;
    if (!census.is_included) continue;
    rows_.push_back(row);
    CohortPlan* cohorts =
        &cohorts_[first_cohort + (zone_count == 0 ? 0 : census.zone) * households.modes.size()];
    for (uint32_t household = 0; household < row.persons.household_count; ++household) {
      const uint32_t mode = row.select_mode(household);
      const uint32_t member_count = row.persons.count_members(household);
      const uint32_t agent_count = households.modes[mode].is_vehicle ? 1 : member_count;
      cohorts[mode].counts.count += agent_count;
      cohorts[mode].counts.passenger_count += member_count - agent_count;
    }
  }
}

std::vector<HouseholdRow> HouseholdPlan::list_household_rows() const {
  std::vector<HouseholdRow> rows(rows_.size());
  std::ranges::transform(rows_, rows.begin(), &PlannedRow::persons);
  return rows;
}

uint32_t HouseholdPlan::find_cohort(const PlannedRow& row, const ModeSpec& mode) const {
  const size_t first = scenario_->groups.size() + (mode.is_vehicle ? scenario_->sources.size() : 0);
  return static_cast<uint32_t>(first + mode.first_spec +
                               (row.census->zone == kNoIndex ? 0 : row.census->zone));
}

std::vector<OriginBirths> distribute_households(const PlannedRow& row, uint32_t mode, uint32_t site_count,
                                                std::vector<EntityId>& ids, CompileErrors& errors) {
  const HouseholdRow& persons = row.persons;
  const bool is_vehicle = row.households->modes[mode].is_vehicle;
  std::vector<OriginBirths> origins;
  for (uint32_t site = 0; site < site_count; ++site) {
    OriginBirths origin = {site, static_cast<uint32_t>(ids.size())};
    for (uint32_t household = site; household < persons.household_count; household += site_count) {
      if (row.select_mode(household) != mode) continue;
      const uint32_t member_count = persons.count_members(household);
      for (uint32_t member = 0; member < (is_vehicle ? 1 : member_count); ++member)
        ids.push_back(persons.get_first_id(household) + member);
      origin.person_count += member_count;
    }
    origin.birth_count = static_cast<uint32_t>(ids.size()) - origin.first_index;
    if (origin.person_count > kMaxOriginPersonCount) {
      errors.add_error(
          row.households->name,
          "{}: its {} persons have {} origins, which hold at most {} each; give it a larger area",
          row.households->census.describe_row(row.census->number), persons.person_count, site_count,
          kMaxOriginPersonCount);
      return {};
    }
    if (origin.birth_count > 0) origins.push_back(origin);
  }
  return origins;
}

uint32_t count_origins(const PlannedRow& row, std::span<const uint32_t> modes, uint32_t site_count) {
  uint32_t count = 0;
  for (const uint32_t mode : modes) {
    for (uint32_t site = 0; site < site_count; ++site) {
      uint32_t household = site;
      while (household < row.persons.household_count && row.select_mode(household) != mode)
        household += site_count;
      count += household < row.persons.household_count ? 1 : 0;
    }
  }
  return count;
}

void check_censuses(const Scenario& scenario, CompileErrors& errors) {
  std::vector<bool> has_persons(scenario.evacuation_zones.size(), scenario.households.empty());
  for (const HouseholdsSpec& households : scenario.households) {
    const CensusSpec& census = households.census;
    for (const auto& [numbers, noun] :
         {std::pair(&census.rows_without_count, "rows without a count"),
          {&census.rows_without_geometry, "totals and rows without coordinates"}}) {
      if (numbers->empty()) continue;
      errors.add_warning(households.name, "{} are left out: {}, first at {}", noun, numbers->size(),
                         census.describe_row(numbers->front()));
    }
    for (const CensusRow& row : census.rows) {
      if (row.zone != kNoIndex) has_persons[row.zone] = true;
    }
  }
  for (size_t zone = 0; zone < has_persons.size(); ++zone) {
    if (has_persons[zone]) continue;
    errors.add_warning(scenario.evacuation_zones[zone].name,
                       "no census row with persons has its centroid in the zone");
  }
}

void add_evacuation_area_section(const Scenario& scenario, WorldFileWriter& writer) {
  Area polygons;
  for (const EvacuationZoneSpec& zone : scenario.evacuation_zones)
    polygons.insert(polygons.end(), zone.area.begin(), zone.area.end());
  if (!polygons.empty())
    writer.add_section(kEvacuationAreaSection, AreaIndex::list_edges(unite_polygons(polygons)));
}

}  // namespace throng
