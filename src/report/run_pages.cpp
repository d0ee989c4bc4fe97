#include "report/run_pages.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <future>
#include <numeric>

#include "base/units.h"
#include "report/chart.h"
#include "report/density_map.h"
#include "report/html.h"
#include "report/run_tables.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kNeutralColor = "#e2e6eb";
/// Fruin's levels of service for walkways.
constexpr std::array<ColorClass, 9> kServiceClasses = {{{0.31, "#c6dbef", "A ≤ 0.31"},
                                                        {0.43, "#9ecae1", "B ≤ 0.43"},
                                                        {0.72, "#c7e9b4", "C ≤ 0.72"},
                                                        {1.08, "#fff7bc", "D ≤ 1.08"},
                                                        {2.15, "#fec44f", "E ≤ 2.15"},
                                                        {3, "#fb8c3c", "F ≤ 3"},
                                                        {4, "#e04a22", "F ≤ 4"},
                                                        {5, "#9c1116", "F ≤ 5"},
                                                        {INFINITY, "#330008", "F > 5"}}};
constexpr std::array<ColorClass, 5> kCongestionClasses = {{{0, kNeutralColor, "never"},
                                                           {10, "#fcbba1", "≤ 10 s"},
                                                           {60, "#fb6a4a", "≤ 60 s"},
                                                           {300, "#cb181d", "≤ 300 s"},
                                                           {INFINITY, "#4d000a", "longer"}}};
constexpr std::array<ColorClass, 7> kDifferenceClasses = {{{-2, "#2166ac", "≤ -2"},
                                                           {-1, "#67a9cf", "≤ -1"},
                                                           {-0.51, "#d1e5f0", "< -0.5"},
                                                           {0.5, kNeutralColor, "within 0.5"},
                                                           {0.99, "#fddbc7", "> +0.5"},
                                                           {1.99, "#ef8a62", "≥ +1"},
                                                           {INFINITY, "#b2182b", "≥ +2"}}};
constexpr std::array<ColorClass, 7> kCrowdingChangeClasses = {{{-500, "#2166ac", "≤ -500"},
                                                               {-100, "#67a9cf", "≤ -100"},
                                                               {-20, "#d1e5f0", "≤ -20"},
                                                               {20, kNeutralColor, "within 20"},
                                                               {100, "#fddbc7", "> +20"},
                                                               {500, "#ef8a62", "> +100"},
                                                               {INFINITY, "#b2182b", "> +500"}}};

constexpr size_t kMaxCurveCount = 8;
constexpr size_t kMaxMapCount = 100;
constexpr size_t kDetailMapCount = 3;
constexpr size_t kMarkedHotSpotCount = 5;

/// The indices of the `max_count` largest positive weights, in descending order of weight.
std::vector<size_t> select_largest(const std::vector<double>& weights, size_t max_count) {
  std::vector<size_t> indices(weights.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::erase_if(indices, [&](size_t index) { return weights[index] <= 0; });
  std::ranges::stable_sort(indices, std::greater(), [&](size_t index) { return weights[index]; });
  indices.resize(std::min(indices.size(), max_count));
  return indices;
}

std::string render_flow_charts(std::string_view noun, const std::vector<std::string>& ids,
                               const std::vector<EventSeries>& series, Tick last_tick) {
  std::vector<double> counts;
  for (const EventSeries& events : series) counts.push_back(static_cast<double>(events.get_count()));
  std::vector<Curve> totals;
  std::vector<Curve> flows;
  for (const size_t index : select_largest(counts, kMaxCurveCount)) {
    totals.push_back(make_cumulative_curve(ids[index], series[index], last_tick));
    flows.push_back(make_flow_curve(ids[index], series[index], last_tick));
  }
  if (totals.empty()) return {};
  return render_figures(render_chart(fmt::format("Agents through the busiest {}", noun), totals) +
                        render_chart("Flow (agents per second)", flows));
}

std::string render_egress_charts(const std::vector<std::pair<std::string, const EvacuationReport*>>& runs) {
  std::vector<Curve> totals;
  std::vector<Curve> flows;
  const Tick last_tick = std::max(runs.front().second->last_tick, runs.back().second->last_tick);
  for (const auto& [label, run] : runs) {
    totals.push_back(make_cumulative_curve(label, run->removals, last_tick));
    flows.push_back(make_flow_curve(label, run->removals, last_tick));
  }
  const auto agent_count = static_cast<double>(runs.back().second->scheduled_count);
  totals.push_back({"all agents", {{0, agent_count}, {convert_ticks_to_seconds(last_tick), agent_count}}});
  return render_figures(render_chart("Agents evacuated", totals) +
                        render_chart("Agents evacuated per second", flows));
}

MapOverlay make_overlay(const RunAnalysis& analysis, std::span<const HotSpot> hot_spots) {
  return {analysis.catalog, list_effective_closures(analysis),
          hot_spots.first(std::min(hot_spots.size(), kMarkedHotSpotCount)), analysis.stuck_positions};
}

/// The rows are numbered like the markers of the maps.
std::string render_locations(std::string_view heading, const Json& locations, ItemKind kind) {
  Table table = tabulate_items(locations, kind);
  if (table.rows.empty()) return {};
  for (size_t index = 0; index < table.rows.size(); ++index)
    table.rows[index][0] = fmt::format("{}. {}", index + 1, table.rows[index][0]);
  return fmt::format("<h3>{}</h3>{}", heading, render_table(table));
}

/// Calls `render_maps` for the layers with the largest sum of `values`' magnitudes, and for the surroundings
/// of the largest magnitudes in the layers that are too large to show each cell. A layer with a closure or a
/// stuck agent of `b` counts as affected.
template <typename Renderer>
std::string render_layers(const RunAnalysis& a, const RunAnalysis& b, std::span<const MapValue> values,
                          const Renderer& render_maps) {
  const DensityGrid& grid = a.density->grid;
  std::vector<double> weights(grid.layer_elevations_mm.size());
  for (const auto& [cell, value] : values) weights.at(cell.layer) += std::abs(value);
  for (const Point3& position : b.stuck_positions) ++weights[grid.find_layer(position.z)];
  for (const ClosureInterval& closure : list_effective_closures(b))
    ++weights.at(find_layer_range(grid, b.catalog.shapes[closure.shape]).second);
  std::vector<size_t> layers = select_largest(weights, kMaxMapCount);
  std::ranges::sort(layers);
  std::string html = fmt::format(
      "<p class=\"note\">Persons per walkable square metre in cells of {} m, sampled every {} s. Stairs "
      "count toward the nearest level. At most the {} most affected elevations are shown. Numbers refer to "
      "the "
      "tables of congestion.</p>",
      grid.cell_size_mm / kMillimetresPerMetre, grid.interval_ticks / kTicksPerSecond, kMaxMapCount);
  for (const size_t layer : layers) {
    const LayerMap map(a.catalog, b.catalog, grid, layer);
    html += fmt::format(R"(<div class="maps"><h3>{}</h3>{}</div>)", escape_html(map.describe_layer()),
                        render_figures(render_maps(map)));
    for (const LayerMap& detail : map.make_detail_maps(values, kDetailMapCount)) {
      html += fmt::format(R"(<div class="maps"><h4>Around {}</h4>{}</div>)", detail.describe_center(),
                          render_figures(render_maps(detail)));
    }
  }
  return html;
}

std::string render_density(const RunAnalysis& analysis) {
  const std::vector<MapValue> peaks = collect_values(*analysis.density, &CellHistory::get_peak_density);
  const std::vector<MapValue> congestion = collect_values(*analysis.density, [](const CellHistory& cell) {
    return convert_ticks_to_seconds(cell.congested_ticks);
  });
  return render_layers(analysis, analysis, peaks, [&](const LayerMap& map) {
    return map.render_values("Peak density as Fruin level of service (1/m²)", peaks, kServiceClasses,
                             make_overlay(analysis, analysis.hot_spots)) +
           map.render_values("Time above 4/m²", congestion, kCongestionClasses, make_overlay(analysis, {}));
  });
}

/// For each cell, the sum of the magnitudes of both changes, each in units of its map's neutral class. A
/// queue that only lasts longer changes no peak.
std::vector<MapValue> combine_changes(std::vector<MapValue> peak_changes,
                                      std::vector<MapValue> crowding_changes) {
  const auto normalize_values = [](std::span<MapValue> changes, std::span<const ColorClass> classes) {
    for (MapValue& change : changes)
      change.value = std::abs(change.value) / classes[classes.size() / 2].upper_bound;
  };
  normalize_values(peak_changes, kDifferenceClasses);
  normalize_values(crowding_changes, kCrowdingChangeClasses);
  return add_values(peak_changes, crowding_changes, 1);
}

std::string render_density_change(const RunComparison& comparison) {
  const RunAnalysis& a = comparison.runs[0];
  const RunAnalysis& b = comparison.runs[1];
  if (!a.density || !b.density) return {};
  if (!have_comparable_densities(a, b))
    return render_paragraph(
        "The runs have different levels, origins or cell sizes, so their densities cannot be subtracted.");
  auto future_changes =
      std::async(std::launch::async, [&] { return subtract_crowding(*b.density, *a.density); });
  const std::vector<MapValue> peaks_a = collect_values(*a.density, &CellHistory::get_peak_density);
  const std::vector<MapValue> peaks_b = collect_values(*b.density, &CellHistory::get_peak_density);
  const std::vector<MapValue> differences = add_values(peaks_b, peaks_a, -1);
  std::vector<MapValue> crowding_changes = future_changes.get();
  for (MapValue& change : crowding_changes) change.value /= kTicksPerSecond;
  return render_layers(a, b, combine_changes(differences, crowding_changes), [&](const LayerMap& map) {
    return map.render_values("A: worst level of service (1/m²)", peaks_a, kServiceClasses,
                             make_overlay(a, a.hot_spots)) +
           map.render_values("B: worst level of service (1/m²)", peaks_b, kServiceClasses,
                             make_overlay(b, b.hot_spots)) +
           map.render_values("Peak density, B - A (1/m²)", differences, kDifferenceClasses,
                             make_overlay(b, {})) +
           map.render_values("Person-seconds above 2.15/m², B - A", crowding_changes, kCrowdingChangeClasses,
                             make_overlay(b, comparison.worsened_locations));
  });
}

}  // namespace

std::string render_report_page(const RunAnalysis& analysis) {
  const Json& document = analysis.document;
  const EvacuationReport& evacuation = analysis.evacuation;
  std::string body = render_paragraph(describe_run(analysis.catalog, analysis.definition, evacuation),
                                      evacuation.count_not_evacuated() > 0);
  body += render_paragraph(describe_worst_congestion("The worst congestion", analysis));
  body += render_table(tabulate_run(document));
  body += render_section("Closures", render_table(tabulate_closures(analysis)));
  body += render_section("Egress", render_egress_charts({{"all exits", &evacuation}}));
  body += render_section("Exits", render_flow_charts("exits", analysis.catalog.exit_ids, evacuation.exits,
                                                     evacuation.last_tick) +
                                      render_table(tabulate_items(document["exits"], ItemKind::kExit)));
  body += render_section("Doors", render_flow_charts("doors", analysis.catalog.door_ids, evacuation.doors,
                                                     evacuation.last_tick) +
                                      render_table(tabulate_items(document["doors"], ItemKind::kDoor)));
  body += render_section("Groups", render_table(tabulate_items(document["groups"], ItemKind::kGroup)));
  if (analysis.density) {
    body += render_section("Congestion",
                           render_locations("Densest locations", document["hot_spots"], ItemKind::kHotSpot));
    body += render_section("Density", render_density(analysis));
  }
  body += render_section(
      fmt::format("Trapped agents ({} in all)", evacuation.trapped_count),
      render_table(tabulate_items(document.value("trapped", Json::array()), ItemKind::kAgent)));
  return render_page("Evacuation report: " + analysis.catalog.name, body);
}

std::string render_comparison_page(const RunComparison& comparison) {
  const Json& document = comparison.document;
  const auto& [a, b] = comparison.runs;
  std::string body =
      render_paragraph("A: " + comparison.descriptions[0], document["end_reason"]["a"] != "evacuated") +
      render_paragraph("B: " + comparison.descriptions[1], document["end_reason"]["b"] != "evacuated");
  for (const std::string& sentence : list_findings(comparison)) body += render_paragraph(sentence);
  body += render_table(tabulate_run_changes(document));
  body +=
      "<p class=\"note\">One pair of runs cannot separate a change from chance; <code>throng study</code> "
      "repeats the pair over many seeds.</p>";
  body += render_section("Closures of A", render_table(tabulate_closures(a)));
  body += render_section("Closures of B", render_table(tabulate_closures(b)));
  body += render_section("Egress", render_egress_charts({{"A", &a.evacuation}, {"B", &b.evacuation}}));
  body += render_section(
      "Congestion",
      render_locations("Where B is more crowded than A", document["worsened_locations"],
                       ItemKind::kWorsenedLocation) +
          render_locations("Densest locations of A", document["hot_spots"]["a"], ItemKind::kHotSpot) +
          render_locations("Densest locations of B", document["hot_spots"]["b"], ItemKind::kHotSpot));
  body += render_section("Density", render_density_change(comparison));
  for (const auto& [heading, key, kind] : {std::tuple("Exits, A → B", "exits", ItemKind::kExit),
                                           {"Doors, A → B", "doors", ItemKind::kDoor},
                                           {"Groups, A → B", "groups", ItemKind::kGroup}})
    body += render_section(heading, render_table(tabulate_item_changes(document[key], kind)));
  body += render_section("First difference", render_paragraph(describe_first_difference(document)));
  if (const Json& location = document["first_difference"]; location.contains("agents"))
    body += render_table(tabulate_items(location["agents"], ItemKind::kAgent));
  return render_page("Comparison: " + a.catalog.name, body);
}

}  // namespace throng
