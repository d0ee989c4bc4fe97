#include "report/run_tables.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/units.h"
#include "query/run_outcome.h"
#include "report/measures.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxTextRowCount = 12;
constexpr const char* kNotEvacuatedHeading = "Not evacuated";

using Measures = std::vector<Measure>;

const Measures kRunMeasures = {kEvacuationTime,
                               kEvacuationTime95,
                               kEvacuationTime50,
                               {"agent_count", "Agents in the scenario"},
                               {"removal_count", "Agents evacuated"},
                               kNotEvacuatedCount,
                               {"unborn_count", "Agents yet to appear"},
                               kRemainingCount,
                               {"trapped_count", "Agents trapped"},
                               {"peak_density", "Peak density (1/m²)"},
                               {"congested_time", "Time above 4/m² anywhere (s)"},
                               {"congested_person_seconds", "Time above 4/m², all persons (s)"}};

struct Columns {
  /// Null for items that are an array. The others are sorted by their agents who are not evacuated, and then
  /// by their first measure.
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
               {kNotEvacuatedCount.key, kNotEvacuatedHeading},
               {"removal_count", "Evacuated"}}};
    case ItemKind::kAgent:
      return {nullptr, {{"id", "Agent"}, {"group", "Group"}, {"x", "x"}, {"y", "y"}, {"z", "z"}}};
    case ItemKind::kHotSpot:
    case ItemKind::kWorsenedLocation: {
      Measures measures = {{"near", "Near"},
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

/// `format_cell` receives each measure of each item, and `get_rank` those by which the items are sorted.
Table tabulate_measures(const Json& items, ItemKind kind,
                        const std::function<std::string(const Json&)>& format_cell,
                        const std::function<double(const Json&)>& get_rank) {
  auto [id_heading, measures] = get_columns(kind);
  if (std::ranges::any_of(items, [](const Json& item) { return item.contains("capacity"); }))
    measures.insert(measures.end(), {{"capacity", "Capacity"}, {"full_time", "Full at (s)"}});
  Table table;
  if (id_heading != nullptr) table.headings.emplace_back(id_heading);
  for (const Measure& measure : measures) table.headings.emplace_back(measure.label);
  std::multimap<std::pair<double, double>, std::vector<std::string>, std::greater<>> ranked_rows;
  for (const auto& [id, item] : items.items()) {
    std::vector<std::string> row(id_heading != nullptr ? 1 : 0, id);
    for (const Measure& measure : measures)
      row.push_back(item.contains(measure.key) ? format_cell(item[measure.key]) : format_value(nullptr));
    std::pair<double, double> rank;
    if (kind == ItemKind::kGroup) rank.first = get_rank(item.at(kNotEvacuatedCount.key));
    if (id_heading != nullptr) rank.second = get_rank(item.at(measures[0].key));
    ranked_rows.emplace(rank, std::move(row));
  }
  for (auto& [rank, row] : ranked_rows) table.rows.push_back(std::move(row));
  return table;
}

std::string format_change(const Json& change) {
  if (change["a"] == change["b"]) return format_value(change["a"]);
  return fmt::format(
      "{} → {}{}", format_value(change["a"]), format_value(change["b"]),
      change["difference"].is_null() ? "" : " (" + format_value(change["difference"], true) + ")");
}

/// A terminal has room for the ID and the first measures only. The agents who are not evacuated are listed if
/// there are any, since their groups have no time.
std::string format_item_tables(const Json& document, Table (*tabulate)(const Json&, ItemKind),
                               size_t column_count) {
  std::string text;
  for (const auto& [key, kind] :
       {std::pair("exits", ItemKind::kExit), {"doors", ItemKind::kDoor}, {"groups", ItemKind::kGroup}}) {
    Table table = tabulate(document[key], kind);
    for (size_t column = table.headings.size(); column-- > column_count;) {
      const auto is_nonzero = [&](const std::vector<std::string>& row) { return row[column] != "0"; };
      if (table.headings[column] == kNotEvacuatedHeading && std::ranges::any_of(table.rows, is_nonzero))
        continue;
      table.headings.erase(table.headings.begin() + column);
      for (std::vector<std::string>& row : table.rows) row.erase(row.begin() + column);
    }
    text += format_text_table(std::move(table), kMaxTextRowCount);
  }
  return text;
}

/// Agents who do not get out outweigh any time.
std::string describe_outcome_change(const Json& comparison, bool is_partial) {
  if (const int64_t change = comparison["not_evacuated_count"]["difference"]; change != 0) {
    const char* side = change > 0 ? "B" : "A";
    const std::string count = format_value(std::abs(change));
    if (is_partial) return fmt::format("By then, {} has {} more agents who are not evacuated.", side, count);
    return fmt::format("{} is worse, whatever its times and densities: {} more agents are not evacuated.",
                       side, count);
  }
  std::vector<std::string> changes;
  for (const auto& [measure, share] :
       {std::pair(kEvacuationTime50, "50%"), {kEvacuationTime95, "95%"}, {kEvacuationTime, "100%"}}) {
    const Json& change = comparison[measure.key]["difference"];
    if (change.is_number() && change != 0)
      changes.push_back(
          fmt::format("{} evacuated {} s {}", share, get_magnitude(change), change > 0 ? "later" : "sooner"));
  }
  return changes.empty() ? "" : fmt::format("B has {} than A.", fmt::join(changes, ", "));
}

}  // namespace

std::string describe_worst_congestion(std::string_view subject, const RunAnalysis& analysis) {
  if (analysis.hot_spots.empty()) return {};
  const Json& spot = analysis.document["hot_spots"][0];
  return fmt::format("{} is {} persons/m² at {} s, at {}.", subject, spot["peak_density"].dump(),
                     spot["peak_time"].dump(), describe_location(spot));
}

std::vector<std::string> list_findings(const RunComparison& comparison) {
  const Json& document = comparison.document;
  const Tick last_tick = document["compared_ticks"];
  std::vector<std::string> cut_off_sides;
  for (const auto& [side, key] : {std::pair(0, "a"), {1, "b"}}) {
    const RunAnalysis& run = comparison.runs[side];
    if (document["ticks"][key] == last_tick && is_cut_off(run.evacuation, run.definition))
      cut_off_sides.emplace_back(side == 0 ? "A" : "B");
  }
  std::vector<std::string> sentences;
  const RunDefinition& a = comparison.runs[0].definition;
  const RunDefinition& b = comparison.runs[1].definition;
  if (a.is_inferred() || b.is_inferred()) {
    sentences.emplace_back(
        "A run's seed, closures and model version are unknown, so a difference need not come from a "
        "closure.");
  } else if (a.model_version != b.model_version) {
    sentences.emplace_back(
        "A and B were computed with different model versions, which changes results without any closure; "
        "compute both with one build.");
  } else if (a.world_hash != b.world_hash) {
    sentences.emplace_back("A and B have different scenarios, so a difference need not come from a closure.");
  } else if (a.seed != b.seed) {
    sentences.emplace_back("A and B have different seeds, so a difference need not come from a closure.");
  }
  if (!cut_off_sides.empty()) {
    sentences.push_back(
        fmt::format("{0} {1} cut off at {2} s, so the counts, flows and densities of both runs cover only "
                    "the first {2} s.",
                    fmt::join(cut_off_sides, " and "), cut_off_sides.size() == 1 ? "was" : "were",
                    convert_ticks_to_seconds(last_tick)));
  }
  if (const int64_t change = document["trapped_count"]["difference"]; change != 0 && !cut_off_sides.empty()) {
    sentences.push_back(fmt::format("By then, {} has {} more agents who are trapped.", change > 0 ? "B" : "A",
                                    format_value(std::abs(change))));
  }
  sentences.push_back(describe_outcome_change(document, !cut_off_sides.empty()));
  if (have_different_cell_sizes(comparison.runs[0], comparison.runs[1])) {
    sentences.push_back(
        fmt::format("The densities are not comparable: A has cells of {} m and B of {} m, and larger cells "
                    "give lower peaks.",
                    comparison.runs[0].document["density_cell_size"].get<double>(),
                    comparison.runs[1].document["density_cell_size"].get<double>()));
  }
  sentences.push_back(describe_worst_congestion("The worst congestion of A", comparison.runs[0]));
  sentences.push_back(describe_worst_congestion("The worst congestion of B", comparison.runs[1]));
  if (!comparison.worsened_locations.empty()) {
    const Json& location = document["worsened_locations"][0];
    sentences.push_back(fmt::format("B adds the most crowding at {}, where it peaks at {} s.",
                                    describe_location(location), location["peak_time"].dump()));
  }
  std::erase(sentences, "");
  return sentences;
}

std::vector<ClosureInterval> list_effective_closures(const RunAnalysis& analysis) {
  std::vector<ClosureInterval> closures =
      list_closure_intervals(analysis.catalog, analysis.definition, analysis.evacuation);
  std::erase_if(closures, [&](const ClosureInterval& closure) {
    return closure.first_tick > analysis.evacuation.last_tick;
  });
  return closures;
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
  for (const auto& [key, label] : kRunMeasures)
    table.rows.push_back({label, format_value(document.value(key, Json()))});
  return table;
}

Table tabulate_run_changes(const Json& comparison) {
  Table table{{"Measure", "A", "B", "B - A"}};
  for (const auto& [key, label] : kRunMeasures) {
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
  return fmt::format("{}\n{}\n{}{}{}",
                     describe_run(analysis.catalog, analysis.definition, analysis.evacuation),
                     describe_worst_congestion("The worst congestion", analysis),
                     format_text_table(tabulate_run(analysis.document)),
                     format_text_table(tabulate_closures(analysis), kMaxTextRowCount),
                     format_item_tables(analysis.document, tabulate_items, 5));
}

std::string format_comparison_text(const RunComparison& comparison) {
  const Json& document = comparison.document;
  return fmt::format("A: {}\nB: {}\n{}\n{}\n{}{}", comparison.descriptions[0], comparison.descriptions[1],
                     fmt::join(list_findings(comparison), "\n"), describe_first_difference(document),
                     format_text_table(tabulate_run_changes(document)),
                     format_item_tables(document, tabulate_item_changes, 2));
}

}  // namespace throng
