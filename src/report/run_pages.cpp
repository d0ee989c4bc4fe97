#include "report/run_pages.h"

#include <algorithm>
#include <array>
#include <cmath>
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
constexpr std::array<ColorClass, 6> kServiceClasses = {{{0.31, "#c6dbef", "A ≤ 0.31"},
                                                        {0.43, "#9ecae1", "B ≤ 0.43"},
                                                        {0.72, "#c7e9b4", "C ≤ 0.72"},
                                                        {1.08, "#fee391", "D ≤ 1.08"},
                                                        {2.15, "#fe9929", "E ≤ 2.15"},
                                                        {INFINITY, "#cc2a1f", "F"}}};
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

constexpr size_t kMaxCurveCount = 8;
constexpr size_t kMaxMapCount = 100;
constexpr size_t kDetailMapCount = 3;

std::string render_figures(const std::string& figures) {
  return "<div class=\"figures\">" + figures + "</div>\n";
}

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
  for (const auto& [label, run] : runs) {
    totals.push_back(make_cumulative_curve(label, run->removals, run->last_tick));
    flows.push_back(make_flow_curve(label, run->removals, run->last_tick));
  }
  return render_figures(render_chart("Agents evacuated", totals) +
                        render_chart("Agents evacuated per second", flows));
}

template <typename Projection>
std::vector<MapValue> collect_values(const DensitySummary& density, const Projection& get_value) {
  std::vector<MapValue> values;
  for (const CellHistory& history : density.cells)
    values.push_back({history.cell, std::invoke(get_value, history)});
  return values;
}

/// Calls `render_maps` for the layers with the largest sum of `values`' magnitudes, and for the surroundings
/// of the largest magnitudes in the layers that are too large to show each cell.
template <typename Renderer>
std::string render_layers(const RunAnalysis& analysis, std::span<const MapValue> values,
                          const Renderer& render_maps) {
  const DensityGrid& grid = analysis.density->grid;
  std::vector<double> weights(grid.layer_elevations_mm.size());
  for (const auto& [cell, value] : values) weights.at(cell.layer) += std::abs(value);
  std::vector<size_t> layers = select_largest(weights, kMaxMapCount);
  std::ranges::sort(layers);
  std::string html = fmt::format(
      "<p class=\"note\">Persons per walkable square metre in cells of {} m, sampled every {} s. Stairs "
      "count toward the nearest level. At most the {} most affected elevations are shown.</p>",
      grid.cell_size_mm / kMillimetresPerMetre, grid.interval_ticks / kTicksPerSecond, kMaxMapCount);
  for (const size_t layer : layers) {
    const LayerMap map(analysis.catalog, grid, layer);
    html += fmt::format("<h3>{}</h3>{}", escape_html(map.describe_layer()), render_figures(render_maps(map)));
    for (const LayerMap& detail : map.make_detail_maps(values, kDetailMapCount))
      html +=
          fmt::format("<h4>Around {}</h4>{}", detail.describe_center(), render_figures(render_maps(detail)));
  }
  return html;
}

/// b - a for each cell of either; both are sorted by cell.
std::vector<MapValue> subtract_values(std::vector<MapValue> a, const std::vector<MapValue>& b) {
  for (MapValue& entry : a) entry.value = -entry.value;
  std::vector<MapValue> merged;
  const auto get_key = [](const MapValue& entry) { return get_cell_key(entry.cell); };
  std::ranges::merge(a, b, std::back_inserter(merged), {}, get_key, get_key);
  std::vector<MapValue> differences;
  for (const MapValue& entry : merged) {
    if (differences.empty() || get_key(differences.back()) != get_key(entry))
      differences.push_back({entry.cell});
    differences.back().value += entry.value;
  }
  return differences;
}

std::string render_density_change(const RunAnalysis& a, const RunAnalysis& b) {
  if (!a.density || !b.density) return {};
  if (a.density->grid != b.density->grid || a.catalog.frame != b.catalog.frame) {
    return "<p>The runs have different levels, origins or cell sizes, so their densities cannot be "
           "subtracted.</p>";
  }
  const std::vector<MapValue> peaks_a = collect_values(*a.density, &CellHistory::get_peak_density);
  const std::vector<MapValue> peaks_b = collect_values(*b.density, &CellHistory::get_peak_density);
  const std::vector<MapValue> differences = subtract_values(peaks_a, peaks_b);
  return render_layers(a, differences, [&](const LayerMap& map) {
    return map.render_values("A: worst level of service", peaks_a, kServiceClasses) +
           map.render_values("B: worst level of service", peaks_b, kServiceClasses) +
           map.render_values("Peak density, B - A (1/m²)", differences, kDifferenceClasses);
  });
}

}  // namespace

std::string render_report_page(const RunAnalysis& analysis) {
  const Json& document = analysis.document;
  const EvacuationReport& evacuation = analysis.evacuation;
  std::string body =
      fmt::format("<p>{}</p>{}", escape_html(describe_run(analysis)), render_table(tabulate_run(document)));
  body += render_section("Egress", render_egress_charts({{"all exits", &evacuation}}));
  body += render_section(
      fmt::format("Trapped agents ({} in all)", evacuation.trapped_count),
      render_table(tabulate_items(document.value("trapped", Json::array()), ItemKind::kAgent)));
  body += render_section("Exits", render_flow_charts("exits", analysis.catalog.exit_ids, evacuation.exits,
                                                     evacuation.last_tick) +
                                      render_table(tabulate_items(document["exits"], ItemKind::kExit)));
  body += render_section("Doors", render_flow_charts("doors", analysis.catalog.door_ids, evacuation.doors,
                                                     evacuation.last_tick) +
                                      render_table(tabulate_items(document["doors"], ItemKind::kDoor)));
  body += render_section("Groups", render_table(tabulate_items(document["groups"], ItemKind::kGroup)));
  if (analysis.density) {
    const std::vector<MapValue> peaks = collect_values(*analysis.density, &CellHistory::get_peak_density);
    const std::vector<MapValue> congestion = collect_values(*analysis.density, [](const CellHistory& cell) {
      return convert_ticks_to_seconds(cell.congested_ticks);
    });
    body += render_section("Densest locations",
                           render_table(tabulate_items(document["hot_spots"], ItemKind::kHotSpot)));
    body += render_section("Density", render_layers(analysis, peaks, [&](const LayerMap& map) {
                             return map.render_values("Peak density as Fruin level of service (1/m²)", peaks,
                                                      kServiceClasses) +
                                    map.render_values("Time above 4/m²", congestion, kCongestionClasses);
                           }));
  }
  return render_page("Evacuation report: " + analysis.catalog.name, body);
}

std::string render_comparison_page(const RunAnalysis& a, const RunAnalysis& b, const Json& comparison) {
  std::string body =
      fmt::format("<p>A: {}<br>B: {}</p>{}", escape_html(describe_run(a)), escape_html(describe_run(b)),
                  render_table(tabulate_run_changes(comparison)));
  body +=
      "<p class=\"note\">One pair of runs cannot separate a change from chance; <code>throng study</code> "
      "repeats the pair over many seeds.</p>";
  body += render_section("Egress", render_egress_charts({{"A", &a.evacuation}, {"B", &b.evacuation}}));
  body += render_section("Density", render_density_change(a, b));
  body += render_section("Exits, A → B",
                         render_table(tabulate_item_changes(comparison["exits"], ItemKind::kExit)));
  body += render_section("Doors, A → B",
                         render_table(tabulate_item_changes(comparison["doors"], ItemKind::kDoor)));
  body += render_section("Groups, A → B",
                         render_table(tabulate_item_changes(comparison["groups"], ItemKind::kGroup)));
  body += render_section("First difference", "<p>" + describe_first_difference(comparison) + "</p>");
  if (const Json& location = comparison["first_difference"]; location.contains("agents"))
    body += render_table(tabulate_items(location["agents"], ItemKind::kAgent));
  return render_page("Comparison: " + a.catalog.name, body);
}

}  // namespace throng
