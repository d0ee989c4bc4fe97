#include "report/district_tables.h"

#include <algorithm>

#include "report/district_statistics.h"
#include "report/run_tables.h"
#include "report/study_verdict.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kTabulatedBottleneckCount = 5;

/// The names of a row, and its `statistics` and `difference`.
using ResultRow = std::pair<std::vector<std::string>, const Json*>;

std::string format_result(const Json& result, const char* key) {
  const auto statistics = result["statistics"].find(key);
  if (statistics == result["statistics"].end() || statistics->is_null()) return "-";
  const Json change = result.contains("difference") ? result["difference"][key] : Json();
  if (change.is_null()) return format_mean((*statistics)["mean"]);
  return fmt::format("{} ({}{})", format_mean((*statistics)["mean"]), format_mean(change["mean"], true),
                     change["is_beyond_chance"] == true ? "*" : "");
}

/// It has a column for each of `measures` that a row has, and no rows without one.
Table tabulate_results(std::vector<std::string> headings, std::span<const ResultRow> rows,
                       std::span<const Measure> measures) {
  std::vector<Measure> columns;
  std::ranges::copy_if(measures, std::back_inserter(columns), [&](const Measure& measure) {
    return std::ranges::any_of(
        rows, [&](const ResultRow& row) { return (*row.second)["statistics"].contains(measure.key); });
  });
  Table table{std::move(headings)};
  if (columns.empty()) return table;
  for (const Measure& measure : columns) table.headings.emplace_back(measure.label);
  for (const auto& [names, result] : rows) {
    std::vector<std::string>& cells = table.rows.emplace_back(names);
    for (const Measure& measure : columns) cells.push_back(format_result(*result, measure.key));
  }
  return table;
}

Table tabulate_subjects(std::span<const Json* const> cases, const SubjectSection& section) {
  std::vector<ResultRow> rows;
  for (const Json* study_case : cases) {
    for (const auto& [id, result] : (*study_case)[section.key].items())
      rows.push_back({{id, describe_case(*study_case)}, &result});
  }
  std::ranges::stable_sort(rows, {}, [](const ResultRow& row) { return row.first[0]; });
  return tabulate_results({section.heading, "Case"}, rows, kSubjectMeasures);
}

Table tabulate_case_bottlenecks(std::span<const Json* const> cases) {
  Table table{{"Case", "Bottleneck", "Delay (h)", "Longest queue", "Most waiting to enter"}};
  for (const Json* study_case : cases) {
    const Json& roads = (*study_case)["bottlenecks"];
    for (size_t index = 0; index < std::min(roads.size(), kTabulatedBottleneckCount); ++index) {
      const Json& road = roads[index];
      table.rows.push_back(
          {describe_case(*study_case),
           fmt::format("{} {}", road["road"].get<std::string>(), road["direction"].get<std::string>()),
           format_mean(road["delay_hours"]), format_mean(road["peak_queue"]),
           format_mean(road["peak_waiting"])});
    }
  }
  return table;
}

}  // namespace

std::vector<TitledTable> tabulate_district(std::span<const Json* const> cases) {
  std::vector<ResultRow> rows;
  for (const Json* study_case : cases) rows.push_back({{describe_case(*study_case)}, study_case});
  std::vector<Measure> measures(kClearanceTimes.begin(), kClearanceTimes.end());
  measures.insert(measures.end(), {kNotExitedCount, kCaughtCount, kExposure, kVehicleDelay});
  std::vector<TitledTable> tables = {
      {"Means, and their changes", tabulate_results({"Case"}, rows, measures)}};
  for (const SubjectSection& section : kSubjectSections)
    tables.push_back({fmt::format("{}s", section.heading), tabulate_subjects(cases, section)});
  tables.push_back({"Bottlenecks", tabulate_case_bottlenecks(cases)});
  std::erase_if(tables, [](const TitledTable& entry) { return entry.table.rows.empty(); });
  return tables;
}

Table tabulate_person_changes(const Json& comparison) {
  std::vector<Measure> measures = {{"person_count", "Persons"}, {"exited_count", "Exited"}, kCaughtCount};
  measures.insert(measures.end(), kClearanceTimes.begin(), kClearanceTimes.end());
  Table table{{"A → B"}};
  for (const Measure& measure : measures) table.headings.emplace_back(measure.label);
  const auto add_row = [&](const std::string& name, const Json& changes) {
    std::vector<std::string>& row = table.rows.emplace_back(1, name);
    for (const Measure& measure : measures) row.push_back(format_change(changes[measure.key]));
  };
  add_row("all", comparison);
  for (const auto& [id, changes] : comparison["evacuation_zones"].items()) add_row("zone " + id, changes);
  for (const auto& [id, changes] : comparison["modes"].items()) add_row("mode " + id, changes);
  return table;
}

}  // namespace throng
