#include "report/district_statistics.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "report/statistics.h"
#include "report/traffic_results.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;
using RunValues = std::span<const Json* const>;

constexpr size_t kStudiedBottleneckCount = 10;

/// The step in which the values of `key` change.
double get_resolution(std::string_view key) {
  return key.ends_with("_speed") || key.ends_with("_hours") || key == "occupancy" ? 0.01 : 1;
}

Json select_subject_measures(const Json& subject) {
  Json selected = Json::object();
  for (const Measure& measure : kSubjectMeasures) {
    if (subject.contains(measure.key)) selected[measure.key] = subject[measure.key];
  }
  return selected;
}

/// Adds `key` to the `statistics` of `result`, and unless `baseline_runs` is empty to its `difference`.
void add_measure(const std::string& key, RunValues runs, RunValues baseline_runs, Json& result) {
  const auto get_value = [&](const Json* run) {
    const auto value = run->find(key);
    return value != run->end() && value->is_number() ? value->get<double>() : NAN;
  };
  std::vector<double> sample(runs.size());
  std::ranges::transform(runs, sample.begin(), get_value);
  result["statistics"][key] = summarize_sample(sample, get_resolution(key), false);
  if (baseline_runs.empty()) return;
  for (size_t seed = 0; seed < sample.size(); ++seed) sample[seed] -= get_value(baseline_runs[seed]);
  result["difference"][key] = summarize_sample(std::move(sample), get_resolution(key), true);
}

/// By ID: that subject of `section` in each of `runs`.
std::unordered_map<std::string_view, std::vector<const Json*>> index_subjects(RunValues runs,
                                                                              const char* section) {
  std::unordered_map<std::string_view, std::vector<const Json*>> subjects;
  for (const Json* run : runs) {
    for (const auto& [id, subject] : (*run)[section].get_ref<const Json::object_t&>())
      subjects[id].push_back(&subject);
  }
  return subjects;
}

/// The roads with the most delay on average. A run in which one is not listed adds nothing to it.
Json average_bottlenecks(RunValues runs) {
  std::map<std::pair<std::string, std::string>, Json> roads;
  for (const Json* run : runs) {
    for (const Json& bottleneck : (*run)["bottlenecks"]) {
      const auto [entry, is_new] =
          roads.try_emplace({bottleneck["road"], bottleneck["direction"]}, bottleneck);
      Json& road = entry->second;
      for (const char* key : {"delay_hours", "peak_queue", "peak_waiting"})
        road[key] = (is_new ? 0 : road[key].get<double>()) +
                    bottleneck[key].get<double>() / static_cast<double>(runs.size());
    }
  }
  std::multimap<double, Json, std::greater<>> ranking;
  for (auto& [name, road] : roads) {
    for (const char* key : {"peak_time", "speed", "flow"}) road.erase(key);
    for (const char* key : {"delay_hours", "peak_queue", "peak_waiting"})
      road[key] = round_statistic(road[key]);
    ranking.emplace(road["delay_hours"].get<double>(), road);
  }
  Json list = Json::array();
  for (const auto& [delay_hours, road] : ranking) {
    if (list.size() < kStudiedBottleneckCount) list.push_back(road);
  }
  return list;
}

}  // namespace

bool is_district(const Catalog& catalog) {
  return !catalog.household_rows.empty() || !catalog.evacuation_zone_ids.empty() || !catalog.hazards.empty();
}

std::vector<Measure> list_district_measures(const Catalog& catalog, bool has_vehicles) {
  std::vector<Measure> measures;
  if (is_district(catalog)) {
    measures.assign(kClearanceTimes.begin(), kClearanceTimes.end());
    measures.push_back(kNotExitedCount);
  }
  if (!catalog.hazards.empty()) measures.insert(measures.end(), {kCaughtCount, kExposure});
  if (has_vehicles) measures.push_back(kVehicleDelay);
  return measures;
}

Json measure_district(const Catalog& catalog, const RunDefinition& definition,
                      std::span<const Measure> measures, const EvacuationReport& report,
                      const MeasurementReport& measurements, const TrafficSummary& traffic) {
  Json document = convert_persons_to_json(report.persons, catalog);
  document.update(convert_hazards_to_json(report.hazards, catalog, definition));
  document.update(convert_traffic_totals(traffic));
  document["services"] = convert_services_to_json(report.services, catalog, definition);
  document["measurements"] = convert_measurements(measurements, catalog);
  document[kNotExitedCount.key] =
      document["person_count"].get<uint64_t>() - document["exited_count"].get<uint64_t>();
  Json result;
  // Only another case has hazards or vehicles.
  for (const Measure& measure : measures) result[measure.key] = document.value(measure.key, Json(0));
  for (const SubjectSection& section : kSubjectSections) {
    Json::object_t subjects;
    for (const auto& [id, subject] : document[section.key].items())
      subjects.emplace_back(id, select_subject_measures(subject));
    result[section.key] = std::move(subjects);
  }
  result["bottlenecks"] = convert_bottlenecks(traffic, catalog);
  return result;
}

void add_district_statistics(std::span<const Measure> measures, RunValues runs, RunValues baseline_runs,
                             Json& study_case) {
  for (const Measure& measure : measures) add_measure(measure.key, runs, baseline_runs, study_case);
  for (const SubjectSection& section : kSubjectSections) {
    auto subjects = index_subjects(runs, section.key);
    auto baseline_subjects = index_subjects(baseline_runs, section.key);
    Json::object_t results;
    for (const auto& [id, subject] : (*runs[0])[section.key].items()) {
      Json result;
      for (const auto& measure : subject.items())
        add_measure(measure.key(), subjects[id], baseline_subjects[id], result);
      results.emplace_back(id, std::move(result));
    }
    study_case[section.key] = std::move(results);
  }
  study_case["bottlenecks"] = average_bottlenecks(runs);
}

}  // namespace throng
