#include "report/clearance_results.h"

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "report/chart.h"
#include "report/html.h"

namespace throng {
namespace {

constexpr size_t kMaxClearanceCurveCount = 8;
constexpr Tick kClearancePointCount = 300;

bool has_clearance_results(const Catalog& catalog) {
  return !catalog.household_rows.empty() || !catalog.evacuation_zone_ids.empty();
}

Table tabulate_clearance(const nlohmann::ordered_json& document) {
  Table table = {{"Zone", "Mode", "Persons", "At home", "Present", "Exited", "Caught"}};
  for (const uint32_t percent : kClearancePercents) table.headings.push_back(fmt::format("{}% (s)", percent));
  const auto add_row = [&](const std::string& zone, const std::string& mode, const auto& results) {
    std::vector<std::string>& row = table.rows.emplace_back(std::vector{zone, mode});
    for (const char* key : {"person_count", "at_home_count", "present_count", "exited_count", "caught_count"})
      row.push_back(format_value(results[key]));
    for (const uint32_t percent : kClearancePercents)
      row.push_back(format_value(results[fmt::format("clearance_time_{}", percent)]));
  };
  const auto add_zone = [&](const std::string& zone, const auto& results) {
    add_row(zone, "all", results);
    if (results["modes"].size() < 2) return;
    for (const auto& [mode, mode_results] : results["modes"].items()) add_row(zone, mode, mode_results);
  };
  add_zone("all", document);
  for (const auto& [zone, results] : document["evacuation_zones"].items()) add_zone(zone, results);
  return table;
}

Curve make_uncleared_curve(std::string_view label, const EvacuationReport& report,
                           const CohortSelection& selection) {
  const std::vector<std::pair<Tick, uint64_t>> counts = report.persons.list_uncleared_counts(selection);
  Curve curve = {std::string(label)};
  for (uint64_t index = 0; index <= kClearancePointCount; ++index) {
    const auto tick = static_cast<Tick>(index * report.last_tick / kClearancePointCount);
    const auto next = std::ranges::upper_bound(counts, tick, {}, &std::pair<Tick, uint64_t>::first);
    curve.points.emplace_back(convert_ticks_to_seconds(tick), next[-1].second);
  }
  return curve;
}

}  // namespace

std::string format_clearance_text(const RunAnalysis& analysis, size_t max_row_count) {
  if (!has_clearance_results(analysis.catalog)) return {};
  return format_text_table(tabulate_clearance(analysis.document),
                           1 + analysis.document["modes"].size() + max_row_count);
}

std::string render_clearance_results(const RunAnalysis& analysis) {
  const Catalog& catalog = analysis.catalog;
  if (!has_clearance_results(catalog)) return {};
  std::vector<Curve> zone_curves = {
      make_uncleared_curve("all", analysis.evacuation, select_cohorts(catalog))};
  for (uint32_t zone = 0; zone < std::min(catalog.evacuation_zone_ids.size(), kMaxClearanceCurveCount - 1);
       ++zone) {
    zone_curves.push_back(make_uncleared_curve(catalog.evacuation_zone_ids[zone], analysis.evacuation,
                                               select_cohorts(catalog, zone)));
  }
  std::vector<Curve> mode_curves;
  for (const std::string_view mode : list_modes(catalog)) {
    if (mode_curves.size() == kMaxClearanceCurveCount) break;
    mode_curves.push_back(
        make_uncleared_curve(mode, analysis.evacuation, select_cohorts(catalog, kNoIndex, mode)));
  }
  return render_figures(
             render_chart("Persons not cleared, by zone", zone_curves) +
             (mode_curves.empty() ? "" : render_chart("Persons not cleared, by mode", mode_curves))) +
         render_table(tabulate_clearance(analysis.document)) +
         render_paragraph(
             "A share is cleared from the time at which it has left the evacuation area or entered an exit "
             "for "
             "good. The caught are never cleared.");
}

}  // namespace throng
