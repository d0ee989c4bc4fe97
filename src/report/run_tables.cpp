#include "report/run_tables.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "report/measures.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxTextRowCount = 12;

using Measures = std::vector<Measure>;

const Measures kRunMeasures = {kEvacuationTime,
                               kEvacuationTime95,
                               kEvacuationTime50,
                               {"removal_count", "Agents evacuated"},
                               kRemainingCount,
                               {"trapped_count", "Agents trapped"},
                               {"peak_density", "Peak density (1/m²)"},
                               {"congested_time", "Time above 4/m² anywhere (s)"},
                               {"congested_person_seconds", "Time above 4/m², all persons (s)"}};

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
               {"removal_count", "Evacuated"}}};
    case ItemKind::kAgent:
      return {nullptr, {{"id", "Agent"}, {"group", "Group"}, {"x", "x"}, {"y", "y"}, {"z", "z"}}};
    case ItemKind::kHotSpot:
      return {nullptr,
              {{"x", "x"},
               {"y", "y"},
               {"z", "z"},
               {"peak_density", "Peak density (1/m²)"},
               {"peak_time", "At (s)"},
               {"congested_time", "Time above 4/m² (s)"}}};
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
  const auto [id_heading, measures] = get_columns(kind);
  Table table;
  if (id_heading != nullptr) table.headings.emplace_back(id_heading);
  for (const Measure& measure : measures) table.headings.emplace_back(measure.label);
  std::multimap<double, std::vector<std::string>, std::greater<>> ranked_rows;
  for (const auto& [id, item] : items.items()) {
    std::vector<std::string> row(id_heading != nullptr ? 1 : 0, id);
    for (const Measure& measure : measures) row.push_back(format_cell(item.at(measure.key)));
    ranked_rows.emplace(id_heading != nullptr ? get_rank(item.at(measures[0].key)) : 0, std::move(row));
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
  return text;
}

}  // namespace

std::string describe_run(const RunAnalysis& analysis) {
  const auto closures = analysis.document["closures"].get<std::vector<std::string>>();
  return fmt::format(
      "{}, seed {}{}{}; {} at tick {}", analysis.catalog.name, analysis.document["seed"].dump(),
      closures.empty() ? "" : ", closed: ", fmt::join(closures, ", "),
      analysis.evacuation.is_finished ? "ended" : "not finished,", analysis.evacuation.last_tick);
}

std::string describe_first_difference(const Json& comparison) {
  const Json& tick = comparison["first_different_tick"];
  if (tick.is_null()) return "The runs are identical in every tick that both have.";
  const Json& location = comparison["first_difference"];
  if (!location.contains("agents")) return fmt::format("The runs first differ at tick {}.", tick.dump());
  const auto format_position = [](const Json& position) {
    return fmt::format("({}, {}, {})", position["x"].dump(), position["y"].dump(), position["z"].dump());
  };
  return fmt::format("The runs first differ at tick {}, in {} agents between {} and {}.", tick.dump(),
                     format_value(location["agent_count"]), format_position(location["min"]),
                     format_position(location["max"]));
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
  return fmt::format("{}\n{}{}", describe_run(analysis), format_text_table(tabulate_run(analysis.document)),
                     format_item_tables(analysis.document, tabulate_items, 5));
}

std::string format_comparison_text(const RunAnalysis& a, const RunAnalysis& b, const Json& comparison) {
  return fmt::format("A: {}\nB: {}\n{}\n{}{}", describe_run(a), describe_run(b),
                     describe_first_difference(comparison),
                     format_text_table(tabulate_run_changes(comparison)),
                     format_item_tables(comparison, tabulate_item_changes, 2));
}

}  // namespace throng
