#include "report/paired_study.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/units.h"
#include "query/closure_intervals.h"
#include "query/run_outcome.h"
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

/// Null for NaN.
Json round_value(double value) {
  return std::isnan(value) ? Json() : Json(std::round(value * 100) / 100 + 0.0);
}

DensityGrid choose_study_grid(const Catalog& catalog) {
  DensityGrid grid = choose_density_grid(catalog);
  grid.interval_ticks = choose_retention(catalog, 1).interval_ticks;
  return grid;
}

/// Corrects the `p_value` of each measure in `differences` that has one, and adds the verdicts. The measures
/// of whole runs are one such family and those of groups another, each with half of the significance level,
/// so that a thousand groups do not hide a change of the whole.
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
  }
  judge_family(whole_differences);
  judge_family(group_differences);
}

/// The added events of `definition` that some of the runs in `rows` end before.
Json list_late_events(const RunDefinition& definition, const Json& rows) {
  Json late_events = Json::array();
  for (const auto& [kind, events] :
       {std::pair("closure", &definition.added_closures), {"opening", &definition.added_openings}}) {
    for (const std::string& text : *events) {
      const auto run_count =
          std::ranges::count_if(rows, [&](const Json& row) { return is_event_late(text, row["ticks"]); });
      if (run_count > 0) late_events.push_back({{"kind", kind}, {"event", text}, {"run_count", run_count}});
    }
  }
  return late_events;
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

/// `mean_times` has the mean time of those who leave, for each variant. It compares variants that leave
/// equally many agents behind, which have no paired difference if the baseline leaves another number.
void rank_variants(Json& variants, const Json& baseline, const std::vector<double>& mean_times) {
  std::vector<size_t> ranking(variants.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking, {}, [&](size_t index) {
    return std::tuple(-count_harmed_agents(variants[index], baseline),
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

PairedStudy::PairedStudy(StudyPlan plan)
    : plan_(std::move(plan)),
      catalog_(parse_catalog(plan_.world->get_catalog_bytes())),
      grid_(choose_study_grid(catalog_)),
      coverage_(catalog_, grid_),
      results_(get_run_count()),
      totals_(plan_.cases.size(),
              {std::vector<double>(catalog_.exit_ids.size() + catalog_.door_ids.size())}) {}

RunDefinition PairedStudy::make_definition(size_t run) const {
  RunDefinition definition = plan_.cases[run % plan_.cases.size()];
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

void PairedStudy::add_result(size_t run, const EvacuationReport& report, const DensitySummary& density,
                             const std::function<std::vector<Entity>()>& read_last_entities) {
  const RunDefinition definition = make_definition(run);
  auto& [row, values] = results_[run];
  for (size_t cohort = 0; cohort < report.cohorts.size(); ++cohort)
    values.push_back(measure_removals(report.cohorts[cohort], catalog_.cohorts[cohort].count, NAN));
  const MeasureValues& whole = values.emplace_back(
      measure_removals(report.removals, report.scheduled_count, static_cast<double>(report.remaining_count)));
  row["seed"] = definition.seed;
  for (size_t index = 0; index < kMeanTimeIndex; ++index)
    row[kStudyMeasures[index].key] = round_value(whole[index]);
  const Json outcome = convert_outcome_to_json(report, definition);
  for (const char* key : {"remaining_count", "ticks", "end_reason", "removal_count", "not_evacuated_count",
                          "trapped_count", "unborn_count"})
    row[key] = outcome[key];
  row[kMeanEvacuationTime.key] = round_value(whole[kMeanTimeIndex]);

  std::vector<MapValue> crowding = collect_values(density, &CellHistory::crowded_person_ticks);
  std::erase_if(crowding, [](const MapValue& entry) { return entry.value == 0; });
  std::vector<MapValue> remaining_crowding;
  if (report.remaining_count > 0 && !is_cut_off(report, definition)) {
    remaining_crowding =
        collect_values(summarize_remaining_crowd(coverage_, grid_, report.last_tick, read_last_entities()),
                       &CellHistory::crowded_person_ticks);
  }
  const Tick last_sample_index = report.last_tick / grid_.interval_ticks;
  crowding = add_values(crowding, remaining_crowding, -1.0 * last_sample_index);
  const std::lock_guard lock(totals_mutex_);
  CaseTotals& totals = totals_[run % plan_.cases.size()];
  totals.crowding = add_values(totals.crowding, crowding, 1);
  totals.remaining_crowding = add_values(totals.remaining_crowding, remaining_crowding, 1);
  totals.last_sample_index = std::max(totals.last_sample_index, last_sample_index);
  auto total = totals.passage_counts.begin();
  for (const std::vector<EventSeries>* passages : {&report.exits, &report.doors}) {
    for (const EventSeries& passage : *passages) *total++ += static_cast<double>(passage.get_count());
  }
  ++finished_run_count_;
}

bool PairedStudy::has_same_counts(size_t run, size_t cohort) const {
  const std::vector<MeasureValues>& values = results_[run].values;
  const std::vector<MeasureValues>& baseline = results_[get_baseline_run(run)].values;
  const auto get_count = [](const MeasureValues& measures) { return measures[kNotEvacuatedIndex]; };
  return cohort < catalog_.cohorts.size() ? get_count(values[cohort]) == get_count(baseline[cohort])
                                          : std::ranges::equal(values, baseline, {}, get_count, get_count);
}

Json PairedStudy::summarize_case(size_t case_index, size_t cohort, bool is_paired) const {
  Json summary;
  for (size_t measure = 0; measure < kStudyMeasures.size(); ++measure) {
    if (measure > kNotEvacuatedIndex && cohort < catalog_.cohorts.size()) break;
    std::vector<double> sample;
    for (size_t run = case_index; run < get_run_count(); run += plan_.cases.size()) {
      const MeasureValues& values = results_[run].values[cohort];
      const MeasureValues& baseline = results_[get_baseline_run(run)].values[cohort];
      // The mean time falls when the slowest never leave.
      const bool is_biased = measure == kMeanTimeIndex &&
                             (is_paired ? !has_same_counts(run, cohort) : values[kNotEvacuatedIndex] != 0);
      sample.push_back(is_biased ? NAN : values[measure] - (is_paired ? baseline[measure] : 0));
    }
    Json& result = summary[kStudyMeasures[measure].key];
    // Omitting the slowest runs would bias the statistics.
    if (std::ranges::any_of(sample, [](double value) { return std::isnan(value); })) continue;
    const bool has_changed = std::ranges::any_of(sample, [](double value) { return value != 0; });
    const auto [mean, percentile, deviation, half_width, p_value] =
        compute_statistics(std::move(sample), measure < kNotEvacuatedIndex ? convert_ticks_to_seconds(1) : 1);
    result = {{"mean", round_value(mean)},
              {"standard_deviation", round_value(deviation)},
              {"percentile_95", round_value(percentile)},
              {"confidence_interval", std::isnan(half_width) ? Json()
                                                             : Json{round_value(mean - half_width),
                                                                    round_value(mean + half_width)}}};
    if (!is_paired || measure > kNotEvacuatedIndex) continue;
    result["p_value"] = has_changed && !std::isnan(p_value) ? Json(p_value) : Json();
    result["is_beyond_chance"] = false;
  }
  return summary;
}

void PairedStudy::add_effects(size_t case_index, Json& variant) const {
  variant["difference"] = summarize_case(case_index, catalog_.cohorts.size(), true);
  Json::object_t groups;
  for (size_t cohort = 0; cohort < catalog_.cohorts.size(); ++cohort) {
    const auto is_changed = [&](size_t run) {
      const auto is_same = [](double a, double b) { return a == b || (std::isnan(a) && std::isnan(b)); };
      return !std::ranges::equal(results_[run].values[cohort], results_[get_baseline_run(run)].values[cohort],
                                 is_same);
    };
    size_t run = case_index;
    while (run < get_run_count() && !is_changed(run)) run += plan_.cases.size();
    if (run < get_run_count())
      groups.emplace_back(catalog_.cohorts[cohort].id, summarize_case(case_index, cohort, true));
  }
  variant["groups"] = std::move(groups);

  const CaseTotals& totals = totals_[case_index];
  const double seed_count = plan_.seed_count;
  const auto get_added_count = [&](size_t passage) {
    return (totals.passage_counts[passage] - totals_[0].passage_counts[passage]) / seed_count;
  };
  std::vector<size_t> passages(totals.passage_counts.size());
  std::iota(passages.begin(), passages.end(), 0);
  std::erase_if(passages, [&](size_t passage) { return get_added_count(passage) < 1; });
  std::ranges::stable_sort(passages, std::greater(), get_added_count);
  passages.resize(std::min(passages.size(), kMaxListedPassageCount));
  variant["busier_passages"] = Json::array();
  for (const size_t passage : passages) {
    const size_t exit_count = catalog_.exit_ids.size();
    variant["busier_passages"].push_back(
        {{"id", passage < exit_count ? catalog_.exit_ids[passage] : catalog_.door_ids[passage - exit_count]},
         {"kind", passage < exit_count ? "exit" : "door"},
         {"added_count", round_value(get_added_count(passage))}});
  }

  const CaseTotals& baseline = totals_[0];
  std::vector<MapValue> changes =
      add_values(add_values(totals.crowding, baseline.crowding, -1),
                 add_values(totals.remaining_crowding, baseline.remaining_crowding, -1),
                 std::max(totals.last_sample_index, baseline.last_sample_index));
  for (MapValue& change : changes) change.value /= seed_count;
  variant["worsened_locations"] = Json::array();
  for (const HotSpot& spot : find_worsened_locations(std::move(changes)))
    variant["worsened_locations"].push_back(convert_worsened_location(catalog_, grid_, spot));
}

Json PairedStudy::convert_to_json() const {
  Json study = {
      {"name", catalog_.name}, {"seed_count", plan_.seed_count}, {"agent_count", catalog_.count_agents()}};
  for (size_t index = 0; index < plan_.cases.size(); ++index) {
    Json rows;
    Json end_reasons;
    for (size_t run = index; run < get_run_count(); run += plan_.cases.size()) {
      Json& count = end_reasons[results_[run].row["end_reason"].get<std::string>()];
      count = count.is_null() ? 1 : count.get<int>() + 1;
      rows.push_back(results_[run].row);
    }
    Json result = {{"closures", plan_.cases[index].added_closures},
                   {"openings", plan_.cases[index].added_openings},
                   {"late_events", list_late_events(plan_.cases[index], rows)},
                   {"incomplete_count", plan_.seed_count - end_reasons.value("evacuated", 0U)},
                   {"end_reasons", end_reasons},
                   {"statistics", summarize_case(index, catalog_.cohorts.size(), false)}};
    if (index > 0) add_effects(index, result);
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
