#include "report/run_tables.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/units.h"
#include "report/clearance_results.h"
#include "report/district_tables.h"
#include "report/findings.h"
#include "report/hazard_results.h"
#include "report/measurement_results.h"
#include "report/measures.h"
#include "report/service_results.h"
#include "report/traffic_results.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxTextRowCount = 12;

using Measures = std::vector<Measure>;

const Measures kRunMeasures = {kEvacuationTime,
                               kEvacuationTime95,
                               kEvacuationTime50,
                               {"agent_count", "Agents in the scenario"},
                               {"removal_count", "Agents evacuated"},
                               kNotEvacuatedCount,
                               {"unborn_count", "Agents yet to appear"},
                               kRemainingCount,
                               {"trapped_count", "Agents trapped"}};
const Measures kDensityMeasures = {{"peak_density", "Peak density (1/m²)"},
                                   {"congested_time", "Time above 4/m² anywhere (s)"},
                                   {"congested_person_seconds", "Time above 4/m², all persons (s)"}};
const Measures kTrafficMeasures = {{"vehicle_delay_hours", "Delay of all vehicles (h)"},
                                   {"vehicle_hours", "Their time on the roads (h)"},
                                   {"vehicle_speed", "Their mean speed (m/s)"},
                                   {"peak_queue", "Most vehicles below 2 m/s"},
                                   {"peak_waiting", "Most vehicles waiting to enter"}};

/// The measures of a report or a comparison. The density of pedestrians says nothing of a run that has only
/// vehicles.
Measures list_run_measures(const Json& document) {
  const auto is_positive = [&](const char* key) {
    // A scalar is a range of itself, and null is an empty range.
    return std::ranges::any_of(document.value(key, Json()), [](const Json& value) { return value > 0; });
  };
  const bool has_traffic = is_positive("vehicle_hours");
  Measures measures = kRunMeasures;
  if (!has_traffic || is_positive("peak_density"))
    measures.insert(measures.end(), kDensityMeasures.begin(), kDensityMeasures.end());
  if (has_traffic) measures.insert(measures.end(), kTrafficMeasures.begin(), kTrafficMeasures.end());
  return measures;
}

struct Columns {
  /// Null for items that are an array. The others are sorted by their first measure.
  const char* id_heading;
  Measures measures;
};

Columns get_columns(ItemKind kind) {
  switch (kind) {
    case ItemKind::kGroup:
      return {"Group",
              {{"evacuation_time", "100% (s)"},
               {"evacuation_time_95", "95% (s)"},
               {"evacuation_time_50", "50% (s)"},
               {"not_evacuated_count", "Not evacuated"},
               {"removal_count", "Evacuated"}}};
    case ItemKind::kAgent:
      return {nullptr, {{"id", "Agent"}, {"group", "Group"}, {"x", "x"}, {"y", "y"}, {"z", "z"}}};
    case ItemKind::kHotSpot:
    case ItemKind::kWorsenedLocation: {
      Measures measures = {{"location", "Location"},
                           {"x", "x"},
                           {"y", "y"},
                           {"z", "z"},
                           {"peak_density", "Peak density (1/m²)"},
                           {"peak_time", "At (s)"},
                           {"congested_time", "Time above 4/m² in its cell (s)"}};
      if (kind == ItemKind::kWorsenedLocation)
        measures.push_back({"added_person_seconds", "Added person-seconds above 2.15/m²"});
      return {nullptr, measures};
    }
    default:
      return {kind == ItemKind::kExit ? "Exit" : "Door",
              {{"count", "Agents"},
               {"first_time", "First (s)"},
               {"last_time", "Last (s)"},
               {"flow", "Flow (1/s)"}}};
  }
}

/// A time that is never reached is the largest.
double get_magnitude(const Json& value) {
  return value.is_number() ? std::abs(value.get<double>()) : INFINITY;
}

/// `format_cell` receives each measure of each item, and `get_rank` the first measure.
Table tabulate_measures(const Json& items, ItemKind kind,
                        const std::function<std::string(const Json&)>& format_cell,
                        const std::function<double(const Json&)>& get_rank) {
  auto [id_heading, measures] = get_columns(kind);
  if (std::ranges::any_of(items, [](const Json& item) { return item.contains("capacity"); }))
    measures.insert(measures.end(), {{"capacity", "Capacity"}, {"full_time", "Full at (s)"}});
  if (std::ranges::any_of(items, [](const Json& item) { return item.contains("parking"); })) {
    measures.insert(measures.end(), {{"parking", "Parking"},
                                     {"parked_count", "Parked cars"},
                                     {"parking_full_time", "Parking full at (s)"}});
  }
  Table table;
  if (id_heading != nullptr) table.headings.emplace_back(id_heading);
  for (const Measure& measure : measures) table.headings.emplace_back(measure.label);
  std::multimap<double, std::vector<std::string>, std::greater<>> ranked_rows;
  for (const auto& [id, item] : items.items()) {
    std::vector<std::string> row(id_heading != nullptr ? 1 : 0, id);
    for (const Measure& measure : measures)
      row.push_back(item.contains(measure.key) ? format_cell(item[measure.key]) : format_value(nullptr));
    ranked_rows.emplace(id_heading != nullptr ? get_rank(item.at(measures[0].key)) : 0, std::move(row));
  }
  for (auto& [rank, row] : ranked_rows) table.rows.push_back(std::move(row));
  return table;
}

/// A terminal has room for the ID and the first measures only.
std::string format_item_tables(const Json& document, Table (*tabulate)(const Json&, ItemKind),
                               size_t column_count) {
  std::string text;
  for (const auto& [key, kind] :
       {std::pair("exits", ItemKind::kExit), {"doors", ItemKind::kDoor}, {"groups", ItemKind::kGroup}}) {
    Table table = tabulate(document[key], kind);
    table.headings.resize(column_count);
    for (std::vector<std::string>& row : table.rows) row.resize(column_count);
    text += format_text_table(std::move(table), kMaxTextRowCount);
  }
  text += format_text_table(tabulate_services(document["services"], true), kMaxTextRowCount);
  for (const Table& table : tabulate_measurements(document["measurements"]))
    text += format_text_table(table, kMaxTextRowCount);
  return text;
}

}  // namespace

std::string format_change(const Json& change) {
  if (change["a"] == change["b"]) return format_value(change["a"]);
  return fmt::format(
      "{} → {}{}", format_value(change["a"]), format_value(change["b"]),
      change["difference"].is_null() ? "" : " (" + format_value(change["difference"], true) + ")");
}

std::vector<ClosureInterval> list_effective_closures(const RunAnalysis& analysis) {
  std::vector<ClosureInterval> closures =
      list_closure_intervals(analysis.catalog, analysis.definition, analysis.evacuation);
  std::erase_if(closures, [&](const ClosureInterval& closure) {
    return closure.first_tick > analysis.evacuation.last_tick;
  });
  return closures;
}

MapOverlay make_map_overlay(const RunAnalysis& analysis) {
  MapOverlay overlay = {analysis.catalog, list_effective_closures(analysis), {}, analysis.stuck_positions};
  for (const Catch& caught : analysis.evacuation.hazards.catches)
    overlay.caught_positions.push_back(get_site_center(analysis.catalog, caught.site));
  return overlay;
}

Table tabulate_closures(const RunAnalysis& analysis) {
  Table table{{"Closed", "Cause", "From (s)", "Until (s)"}};
  for (const auto& [shape, first_tick, end_tick, is_full] : list_effective_closures(analysis)) {
    table.rows.push_back({analysis.catalog.shapes[shape].id, is_full ? "full" : "event",
                          format_value(convert_to_seconds(first_tick)),
                          end_tick == kNoTick ? "the end" : format_value(convert_to_seconds(end_tick))});
  }
  return table;
}

std::string describe_first_difference(const Json& comparison) {
  const Json& tick = comparison["first_different_tick"];
  if (tick.is_null()) return "The runs are identical in every tick that both have.";
  const Json& location = comparison["first_difference"];
  if (!location.contains("agents")) return fmt::format("The runs first differ at tick {}.", tick.dump());
  return fmt::format("The runs first differ at tick {}, in {} agents between {} and {}.", tick.dump(),
                     format_value(location["agent_count"]), describe_location(location["min"]),
                     describe_location(location["max"]));
}

Table tabulate_run(const Json& document) {
  Table table{{"Measure", "Value"}};
  for (const auto& [key, label] : list_run_measures(document))
    table.rows.push_back({label, format_value(document.value(key, Json()))});
  return table;
}

Table tabulate_run_changes(const Json& comparison) {
  Table table{{"Measure", "A", "B", "B - A"}};
  Measures measures = list_run_measures(comparison);
  if (comparison["exposure"]["a"].is_number() || comparison["exposure"]["b"].is_number())
    measures.insert(measures.end(),
                    {{"caught_count", "Persons caught"}, {"exposure", "Exposure (person-s)"}});
  for (const auto& [key, label] : measures) {
    const Json& change = comparison[key];
    table.rows.push_back({label, format_value(change["a"]), format_value(change["b"]),
                          format_value(change["difference"], true)});
  }
  return table;
}

Table tabulate_items(const Json& items, ItemKind kind) {
  return tabulate_measures(items, kind, [](const Json& value) { return format_value(value); }, get_magnitude);
}

Table tabulate_item_changes(const Json& items, ItemKind kind) {
  return tabulate_measures(items, kind, format_change, [](const Json& change) {
    return change["a"] == change["b"] ? 0 : get_magnitude(change["difference"]);
  });
}

std::string format_report_text(const RunAnalysis& analysis) {
  return fmt::format(
      "{}\n{}\n{}{}{}{}", describe_run(analysis.catalog, analysis.definition, analysis.evacuation),
      fmt::join(list_findings(analysis), "\n"),
      format_clearance_text(analysis, kMaxTextRowCount) + format_text_table(tabulate_run(analysis.document)) +
          format_hazard_text(analysis, kMaxTextRowCount),
      format_text_table(tabulate_closures(analysis), kMaxTextRowCount),
      format_text_table(tabulate_bottlenecks(analysis.document), kMaxTextRowCount),
      format_item_tables(analysis.document, tabulate_items, 5));
}

std::string format_comparison_text(const RunComparison& comparison) {
  const Json& document = comparison.document;
  std::vector<std::string> sentences = list_findings(comparison);
  if (std::string answer = describe_answer(comparison); !answer.empty())
    sentences.insert(sentences.begin(), std::move(answer));
  return fmt::format(
      "A: {}\nB: {}\n{}\n{}\n{}{}", comparison.descriptions[0], comparison.descriptions[1],
      fmt::join(sentences, "\n"), describe_first_difference(document),
      (comparison.is_of_persons() ? format_text_table(tabulate_person_changes(document), kMaxTextRowCount)
                                  : "") +
          format_text_table(tabulate_run_changes(document)),
      format_item_tables(document, tabulate_item_changes, 2));
}

}  // namespace throng
