#include "report/paired_study.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <unordered_map>

#include "base/units.h"
#include "query/run_outcome.h"
#include "report/district_statistics.h"
#include "report/hot_spots.h"
#include "report/statistics.h"
#include "report/study_verdict.h"
#include "storage/disk_estimate.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kSignificanceLevel = 0.05;
constexpr size_t kMaxListedPassageCount = 5;
/// Indices of kStudyMeasures. The counts follow the times.
constexpr size_t kMeanTimeIndex = 3;
constexpr size_t kNotEvacuatedIndex = 4;

DensityGrid choose_study_grid(const Catalog& catalog) {
  DensityGrid grid = choose_density_grid(catalog);
  grid.interval_ticks = choose_retention(catalog, 1).interval_ticks;
  return grid;
}

/// Corrects the `p_value` of each measure in `differences` that has one, and adds the verdicts. The measures
/// of whole runs are one such family and those of groups, zones and other parts another, each with half of
/// the significance level, so that a thousand groups do not hide a change of the whole.
void judge_family(const std::vector<Json*>& differences) {
  std::vector<Json*> tests;
  std::vector<double> p_values;
  for (Json* difference : differences) {
    for (Json& statistics : *difference) {
      if (!statistics.contains("p_value") || statistics["p_value"].is_null()) continue;
      tests.push_back(&statistics);
      p_values.push_back(statistics["p_value"]);
    }
  }
  const std::vector<double> adjusted = adjust_p_values(p_values);
  for (size_t index = 0; index < tests.size(); ++index) {
    (*tests[index])["p_value"] = std::min(2 * adjusted[index], 1.0);
    (*tests[index])["is_beyond_chance"] = 2 * adjusted[index] < kSignificanceLevel;
  }
}

void judge_variants(Json& variants) {
  std::vector<Json*> whole_differences;
  std::vector<Json*> group_differences;
  for (Json& variant : variants) {
    whole_differences.push_back(&variant["difference"]);
    for (Json& group : variant["groups"]) group_differences.push_back(&group);
    for (const SubjectSection& section : kSubjectSections) {
      for (Json& subject : variant[section.key]) {
        if (subject.contains("difference")) group_differences.push_back(&subject["difference"]);
      }
    }
  }
  judge_family(whole_differences);
  judge_family(group_differences);
}

/// The agents whom `variant` adds to those not evacuated, summed over the seeds. If a run is cut off, they
/// are at least the added trapped agents, who may still be walking in the baseline.
int64_t count_harmed_agents(const Json& variant, const Json& baseline) {
  const auto is_cut_off = [](const Json& run) {
    return run["end_reason"] == "ticks" || run["end_reason"] == "duration";
  };
  int64_t count = 0;
  for (size_t index = 0; index < variant["runs"].size(); ++index) {
    const Json& run = variant["runs"][index];
    const Json& baseline_run = baseline["runs"][index];
    const auto get_change = [&](const char* key) {
      return run[key].get<int64_t>() - baseline_run[key].get<int64_t>();
    };
    const int64_t change = get_change("not_evacuated_count");
    count +=
        is_cut_off(run) || is_cut_off(baseline_run) ? std::max(change, get_change("trapped_count")) : change;
  }
  return count;
}

/// The persons whom `variant` adds to those not evacuated, and then the latest clearance time that both it
/// and the baseline always reach, up to 90%. Zero unless the study is of a district, whose cases can have
/// other agents.
std::pair<double, double> measure_district_harm(const Json& variant) {
  if (!has_person_results(variant)) return {};
  const Json& difference = variant["difference"];
  const Json& time = difference[kClearanceTimes[difference[kClearanceTimes[1].key].is_null() ? 0 : 1].key];
  return {difference[kNotExitedCount.key]["mean"], time.is_null() ? 0 : time["mean"].get<double>()};
}

/// `mean_times` has the mean time of those who leave, for each variant. It compares variants that leave
/// equally many agents behind, which have no paired difference if the baseline leaves another number.
void rank_variants(Json& variants, const Json& baseline, const std::vector<double>& mean_times) {
  std::vector<size_t> ranking(variants.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking, {}, [&](size_t index) {
    const auto [person_count, clearance_seconds] = measure_district_harm(variants[index]);
    return std::tuple(-person_count, -clearance_seconds, -count_harmed_agents(variants[index], baseline),
                      -measure_harm(variants[index]["difference"]).first, -mean_times[index],
                      describe_case(variants[index]));
  });
  for (size_t index = 0; index < ranking.size(); ++index) variants[ranking[index]]["rank"] = index + 1;
}

}  // namespace

std::pair<double, double> measure_harm(const Json& difference) {
  const Json& time = difference[kMeanEvacuationTime.key];
  return {difference[kNotEvacuatedCount.key]["mean"], time.is_null() ? 0 : time["mean"].get<double>()};
}

StudyWorld::StudyWorld(std::shared_ptr<const World> compiled_world)
    : world(std::move(compiled_world)),
      catalog(parse_catalog(world->get_catalog_bytes())),
      grid(choose_study_grid(catalog)),
      coverage(catalog, grid) {}

PairedStudy::PairedStudy(StudyPlan plan) : plan_(std::move(plan)), results_(get_run_count()) {
  for (const StudyCase& study_case : plan_.cases) {
    const Catalog& catalog = study_case.world->catalog;
    totals_.push_back({std::vector<double>(catalog.exit_ids.size() + catalog.door_ids.size())});
    const Population& population = study_case.world->world->get_population();
    for (const Measure& measure :
         list_district_measures(catalog, population.first_vehicle_cohort < population.cohorts.size())) {
      const auto get_key = [](const Measure& other) { return std::string_view(other.key); };
      if (std::ranges::find(district_measures_, measure.key, get_key) == district_measures_.end())
        district_measures_.push_back(measure);
    }
  }
}

RunDefinition PairedStudy::make_definition(size_t run) const {
  RunDefinition definition = plan_.cases[run % plan_.cases.size()].definition;
  definition.seed += run / plan_.cases.size();
  return definition;
}

PairedStudy::MeasureValues PairedStudy::measure_removals(const EventSeries& removals, uint64_t agent_count,
                                                         double remaining_count) {
  const auto find_time = [&](uint32_t percent) {
    const std::optional<Tick> tick = removals.find_percentile_tick(agent_count, percent);
    return tick ? convert_ticks_to_seconds(*tick) : NAN;
  };
  return {find_time(100),
          find_time(95),
          find_time(50),
          removals.compute_mean_seconds().value_or(NAN),
          static_cast<double>(agent_count - removals.get_count()),
          remaining_count};
}

void PairedStudy::add_result(size_t run, const EvacuationReport& report,
                             const MeasurementReport& measurements, const DensitySummary& density) {
  const RunDefinition definition = make_definition(run);
  auto& [row, values, district] = results_[run];
  for (size_t cohort = 0; cohort < report.cohorts.size(); ++cohort)
    values.push_back(
        measure_removals(report.cohorts[cohort], get_world(run).catalog.cohorts[cohort].count, NAN));
  const MeasureValues& whole = values.emplace_back(
      measure_removals(report.removals, report.scheduled_count, static_cast<double>(report.remaining_count)));
  row["seed"] = definition.seed;
  for (size_t index = 0; index < kMeanTimeIndex; ++index)
    row[kStudyMeasures[index].key] = round_statistic(whole[index]);
  const Json outcome = convert_outcome_to_json(report, definition);
  for (const char* key : {"remaining_count", "ticks", "end_reason", "removal_count", "not_evacuated_count",
                          "trapped_count", "unborn_count"})
    row[key] = outcome[key];
  row[kMeanEvacuationTime.key] = round_statistic(whole[kMeanTimeIndex]);
  district = measure_district(get_world(run).catalog, definition, district_measures_, report, measurements,
                              density.traffic);
  for (const Measure& measure : district_measures_) row[measure.key] = district[measure.key];

  std::vector<MapValue> crowding = collect_values(density, &CellHistory::crowded_person_ticks);
  std::erase_if(crowding, [](const MapValue& entry) { return entry.value == 0; });
  const std::lock_guard lock(totals_mutex_);
  CaseTotals& totals = totals_[run % plan_.cases.size()];
  totals.crowding = add_values(totals.crowding, std::move(crowding), 1);
  auto total = totals.passage_counts.begin();
  for (const std::vector<EventSeries>* passages : {&report.exits, &report.doors}) {
    for (const EventSeries& passage : *passages) *total++ += static_cast<double>(passage.get_count());
  }
  ++finished_run_count_;
}

std::vector<PairedStudy::CohortPair> PairedStudy::pair_cohorts(size_t case_index) const {
  std::unordered_map<std::string_view, size_t> baseline_indices;
  for (const Catalog::Cohort& cohort : get_world(0).catalog.cohorts)
    baseline_indices.emplace(cohort.id, baseline_indices.size());
  std::vector<CohortPair> pairs;
  const std::vector<Catalog::Cohort>& cohorts = get_world(case_index).catalog.cohorts;
  for (size_t index = 0; index < cohorts.size(); ++index) {
    if (const auto entry = baseline_indices.find(cohorts[index].id); entry != baseline_indices.end())
      pairs.push_back({index, entry->second});
  }
  return pairs;
}

PairedStudy::CohortPair PairedStudy::pair_all_agents(size_t case_index) const {
  return {get_world(case_index).catalog.cohorts.size(), get_world(0).catalog.cohorts.size()};
}

bool PairedStudy::has_same_counts(size_t run, std::span<const CohortPair> cohorts) const {
  return std::ranges::all_of(cohorts, [&](const CohortPair& cohort) {
    return results_[run].values[cohort.own][kNotEvacuatedIndex] ==
           results_[get_baseline_run(run)].values[cohort.baseline][kNotEvacuatedIndex];
  });
}

Json PairedStudy::summarize_case(size_t case_index, const CohortPair& cohort, bool is_paired) const {
  const bool is_whole = cohort.own == pair_all_agents(case_index).own;
  std::vector<CohortPair> counted_cohorts = is_whole ? pair_cohorts(case_index) : std::vector<CohortPair>();
  counted_cohorts.push_back(cohort);
  Json summary;
  for (size_t measure = 0; measure < (is_whole ? kStudyMeasures.size() : kNotEvacuatedIndex + 1); ++measure) {
    std::vector<double> sample;
    for (size_t run = case_index; run < get_run_count(); run += plan_.cases.size()) {
      const MeasureValues& values = results_[run].values[cohort.own];
      const MeasureValues& baseline = results_[get_baseline_run(run)].values[cohort.baseline];
      // The mean time falls when the slowest never leave.
      const bool is_biased = measure == kMeanTimeIndex && (is_paired ? !has_same_counts(run, counted_cohorts)
                                                                     : values[kNotEvacuatedIndex] != 0);
      sample.push_back(is_biased ? NAN : values[measure] - (is_paired ? baseline[measure] : 0));
    }
    summary[kStudyMeasures[measure].key] =
        summarize_sample(std::move(sample), measure < kNotEvacuatedIndex ? convert_ticks_to_seconds(1) : 1,
                         is_paired && measure <= kNotEvacuatedIndex);
  }
  return summary;
}

Json PairedStudy::list_busier_passages(size_t case_index) const {
  const auto list_passage_ids = [&](size_t index) {
    const Catalog& catalog = get_world(index).catalog;
    std::vector<std::string_view> ids(catalog.exit_ids.begin(), catalog.exit_ids.end());
    ids.insert(ids.end(), catalog.door_ids.begin(), catalog.door_ids.end());
    return ids;
  };
  std::unordered_map<std::string_view, double> baseline_counts;
  for (const std::string_view id : list_passage_ids(0))
    baseline_counts.emplace(id, totals_[0].passage_counts[baseline_counts.size()]);
  const std::vector<std::string_view> ids = list_passage_ids(case_index);
  std::multimap<double, size_t, std::greater<>> added_counts;
  for (size_t passage = 0; passage < ids.size(); ++passage) {
    const double count =
        (totals_[case_index].passage_counts[passage] - baseline_counts[ids[passage]]) / plan_.seed_count;
    if (count >= 1) added_counts.emplace(count, passage);
  }
  Json passages = Json::array();
  for (const auto& [count, passage] : added_counts) {
    if (passages.size() == kMaxListedPassageCount) break;
    passages.push_back({{"id", ids[passage]},
                        {"kind", passage < get_world(case_index).catalog.exit_ids.size() ? "exit" : "door"},
                        {"added_count", round_statistic(count)}});
  }
  return passages;
}

void PairedStudy::add_effects(size_t case_index, Json& variant) const {
  const StudyWorld& world = get_world(case_index);
  variant["difference"] = summarize_case(case_index, pair_all_agents(case_index), true);
  Json::object_t groups;
  for (const CohortPair& cohort : pair_cohorts(case_index)) {
    const auto is_changed = [&](size_t run) {
      const auto is_same = [](double a, double b) { return a == b || (std::isnan(a) && std::isnan(b)); };
      return !std::ranges::equal(results_[run].values[cohort.own],
                                 results_[get_baseline_run(run)].values[cohort.baseline], is_same);
    };
    size_t run = case_index;
    while (run < get_run_count() && !is_changed(run)) run += plan_.cases.size();
    if (run < get_run_count())
      groups.emplace_back(world.catalog.cohorts[cohort.own].id, summarize_case(case_index, cohort, true));
  }
  variant["groups"] = std::move(groups);
  variant["busier_passages"] = list_busier_passages(case_index);

  variant["worsened_locations"] = Json::array();
  if (world.grid != get_world(0).grid || world.catalog.frame != get_world(0).catalog.frame) return;
  std::vector<MapValue> changes = add_values(totals_[case_index].crowding, totals_[0].crowding, -1);
  for (MapValue& change : changes) change.value /= plan_.seed_count;
  for (const HotSpot& spot : find_worsened_locations(std::move(changes)))
    variant["worsened_locations"].push_back(convert_worsened_location(world.catalog, world.grid, spot));
}

std::vector<const Json*> PairedStudy::list_district_results(size_t case_index) const {
  std::vector<const Json*> runs;
  for (size_t run = case_index; run < get_run_count(); run += plan_.cases.size())
    runs.push_back(&results_[run].district);
  return runs;
}

Json PairedStudy::convert_to_json() const {
  const Catalog& catalog = get_world(0).catalog;
  Json study = {
      {"name", catalog.name}, {"seed_count", plan_.seed_count}, {"agent_count", catalog.count_agents()}};
  for (size_t index = 0; index < plan_.cases.size(); ++index) {
    Json rows;
    Json end_reasons;
    for (size_t run = index; run < get_run_count(); run += plan_.cases.size()) {
      Json& count = end_reasons[results_[run].row["end_reason"].get<std::string>()];
      count = count.is_null() ? 1 : count.get<int>() + 1;
      rows.push_back(results_[run].row);
    }
    const RunDefinition& definition = plan_.cases[index].definition;
    Json result = {{"variant", definition.variant.empty() ? Json() : Json(definition.variant)},
                   {"closures", definition.added_closures},
                   {"openings", definition.added_openings},
                   {"agent_count", get_world(index).catalog.count_agents()},
                   {"person_count", get_world(index).catalog.count_persons()},
                   {"incomplete_count", plan_.seed_count - end_reasons.value("evacuated", 0U)},
                   {"end_reasons", end_reasons},
                   {"statistics", summarize_case(index, pair_all_agents(index), false)}};
    if (index > 0) add_effects(index, result);
    add_district_statistics(district_measures_, list_district_results(index),
                            index > 0 ? list_district_results(0) : std::vector<const Json*>(), result);
    result["runs"] = std::move(rows);
    (index == 0 ? study["baseline"] : study["variants"].emplace_back()) = std::move(result);
  }
  judge_variants(study["variants"]);
  std::vector<double> mean_times(plan_.cases.size() - 1);
  for (size_t run = 0; run < get_run_count(); ++run) {
    const double time = results_[run].values.back()[kMeanTimeIndex];
    if (const size_t case_index = run % plan_.cases.size(); case_index > 0 && !std::isnan(time))
      mean_times[case_index - 1] += time / plan_.seed_count;
  }
  rank_variants(study["variants"], study["baseline"], mean_times);
  return study;
}

}  // namespace throng
