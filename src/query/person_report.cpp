#include "query/person_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "query/evacuation_report.h"

namespace throng {
namespace {

nlohmann::ordered_json convert_selection(const PersonReport& report, const CohortSelection& selection) {
  const PersonCounts counts = report.sum_counts(selection);
  nlohmann::ordered_json object = {{"person_count", counts.person_count},
                                   {"at_home_count", counts.at_home_count},
                                   {"present_count", counts.present_count},
                                   {"exited_count", counts.exited_count},
                                   {"caught_count", counts.caught_count}};
  const ClearanceTicks ticks = report.find_clearance_ticks(selection);
  for (size_t index = 0; index < ticks.size(); ++index)
    object[fmt::format("clearance_time_{}", kClearancePercents[index])] = convert_to_seconds(ticks[index]);
  return object;
}

}  // namespace

CohortSelection select_cohorts(const Catalog& catalog, uint32_t zone, std::string_view mode) {
  CohortSelection selection = {.is_all = zone == kNoIndex && mode.empty()};
  for (uint32_t index = 0; index < catalog.cohorts.size(); ++index) {
    const Catalog::Cohort& cohort = catalog.cohorts[index];
    if ((zone == kNoIndex || cohort.zone == zone) && (mode.empty() || cohort.mode == mode))
      selection.cohorts.push_back(index);
  }
  return selection;
}

std::vector<std::string_view> list_modes(const Catalog& catalog) {
  std::vector<std::string_view> modes;
  for (const Catalog::Cohort& cohort : catalog.cohorts) {
    if (cohort.is_households() && std::ranges::find(modes, cohort.mode) == modes.end())
      modes.push_back(cohort.mode);
  }
  return modes;
}

void PersonReport::CohortCounts::set_cleared(Tick tick, int64_t count) {
  if (count != cleared) changes.push_back({tick, static_cast<int32_t>(count - cleared)});
  cleared = count;
}

PersonReport::PersonReport(const Catalog& catalog)
    : has_evacuation_area_(!catalog.evacuation_zone_ids.empty()), exit_counts_(catalog.exit_ids.size()) {
  for (const Catalog::Cohort& cohort : catalog.cohorts) cohorts_.push_back({.total = cohort.count_persons()});
}

void PersonReport::add_area_sample(Tick tick, const StepTally& tally) {
  std::vector<int64_t> outside_counts(cohorts_.size());
  for (const auto [cohort, count] : tally.get_counts(TallyKind::kOutsidePersons))
    outside_counts.at(cohort) = static_cast<int64_t>(count);
  for (size_t index = 0; index < cohorts_.size(); ++index)
    cohorts_[index].set_cleared(tick, cohorts_[index].exited + outside_counts[index]);
}

void PersonReport::add_summary(const TickSummary& summary) {
  const StepTally& tally = summary.tally;
  if (has_evacuation_area_ && summary.tick > 0 && is_evacuation_sample_due(summary.tick - 1))
    add_area_sample(summary.tick - 1, tally);
  const auto add_counts = [&](TallyKind kind, int64_t CohortCounts::* field, int64_t factor = 1) {
    for (const auto [cohort, count] : tally.get_counts(kind))
      cohorts_.at(cohort).*field += factor * static_cast<int64_t>(count);
  };
  other_birth_count_ += tally.birth_count;
  for (const auto [cohort, count] : tally.get_counts(TallyKind::kHouseholdBirths))
    other_birth_count_ -= count;
  add_counts(TallyKind::kHouseholdBirths, &CohortCounts::born);
  add_counts(TallyKind::kPassengerBirths, &CohortCounts::born);
  add_counts(TallyKind::kPassengerRemovals, &CohortCounts::exited);
  add_counts(TallyKind::kCaughtPersons, &CohortCounts::exited, -1);
  add_counts(TallyKind::kCaughtPersons, &CohortCounts::caught);
  add_counts(TallyKind::kCaughtUnbornPersons, &CohortCounts::caught_unborn);
  for (const auto& [index, count] : tally.cohort_removal_counts.get_entries()) {
    CohortCounts& cohort = cohorts_.at(index);
    cohort.exited += count;
    // Between samples, it is unknown whether those who exit were outside already.
    cohort.set_cleared(summary.tick, std::max(cohort.cleared, cohort.exited));
  }
  for (const auto& [exit, count] : tally.exit_counts.get_entries()) exit_counts_.at(exit) += count;
  for (const auto [exit, count] : tally.get_counts(TallyKind::kExitPassengers))
    exit_counts_.at(exit) += count;
}

PersonCounts PersonReport::sum_counts(const CohortSelection& selection) const {
  PersonCounts counts = {.present_count = selection.is_all ? other_birth_count_ : 0};
  for (const uint32_t index : selection.cohorts) {
    const CohortCounts& cohort = cohorts_[index];
    counts.person_count += cohort.total;
    counts.present_count += cohort.born - cohort.exited - cohort.caught;
    counts.exited_count += cohort.exited;
    counts.caught_count += cohort.caught + cohort.caught_unborn;
  }
  counts.at_home_count =
      counts.person_count - counts.present_count - counts.exited_count - counts.caught_count;
  return counts;
}

std::vector<std::pair<Tick, uint64_t>> PersonReport::list_uncleared_counts(
    const CohortSelection& selection) const {
  std::vector<ClearedChange> changes;
  uint64_t count = 0;
  for (const uint32_t index : selection.cohorts) {
    count += cohorts_[index].total;
    changes.insert(changes.end(), cohorts_[index].changes.begin(), cohorts_[index].changes.end());
  }
  std::ranges::sort(changes, {}, &ClearedChange::tick);
  std::vector<std::pair<Tick, uint64_t>> counts = {{0, count}};
  for (const auto& [tick, difference] : changes) {
    if (tick != counts.back().first) counts.emplace_back(tick, counts.back().second);
    counts.back().second -= difference;
  }
  return counts;
}

ClearanceTicks PersonReport::find_clearance_ticks(const CohortSelection& selection) const {
  const std::vector<std::pair<Tick, uint64_t>> counts = list_uncleared_counts(selection);
  ClearanceTicks ticks;
  for (size_t index = 0; index < ticks.size(); ++index) {
    const uint64_t max_count = counts.front().second * (100 - kClearancePercents[index]) / 100;
    for (auto entry = counts.rbegin(); entry != counts.rend() && entry->second <= max_count; ++entry)
      ticks[index] = entry->first;
  }
  return ticks;
}

nlohmann::ordered_json convert_persons_to_json(const PersonReport& report, const Catalog& catalog) {
  using Object = nlohmann::ordered_json::object_t;
  const std::vector<std::string_view> modes = list_modes(catalog);
  const auto convert_zone = [&](uint32_t zone) {
    nlohmann::ordered_json object = convert_selection(report, select_cohorts(catalog, zone));
    Object by_mode;
    for (const std::string_view mode : modes)
      by_mode.emplace_back(mode, convert_selection(report, select_cohorts(catalog, zone, mode)));
    object["modes"] = std::move(by_mode);
    return object;
  };
  nlohmann::ordered_json document = convert_zone(kNoIndex);
  Object zones;
  for (uint32_t zone = 0; zone < catalog.evacuation_zone_ids.size(); ++zone)
    zones.emplace_back(catalog.evacuation_zone_ids[zone], convert_zone(zone));
  document["evacuation_zones"] = std::move(zones);
  return document;
}

}  // namespace throng
