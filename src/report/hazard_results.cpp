#include "report/hazard_results.h"

#include <algorithm>
#include <map>

#include "report/chart.h"
#include "report/html.h"
#include "report/location_names.h"
#include "report/measures.h"
#include "report/table.h"
#include "scenario/coordinate_converter.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

/// A location is a square of this many cells across.
constexpr uint32_t kCaughtLocationCellCount = 20;
constexpr size_t kMaxCaughtLocationCount = 20;

struct CaughtLocation {
  uint64_t person_count = 0;
  Tick first_tick = kNoTick;
  Tick last_tick = 0;
  /// By site.
  std::map<uint32_t, uint64_t> person_counts;
};

nlohmann::ordered_json convert_site_to_json(const Catalog& catalog, const CoordinateConverter& converter,
                                            uint32_t index) {
  const HazardSite site = locate_hazard_site(catalog, index);
  const auto [x, y] = converter.convert_to_scenario(get_box_center(site.box));
  return {{"hazard", catalog.hazards[site.hazard].id},
          {"level", catalog.levels[site.level].id},
          {"x", x},
          {"y", y}};
}

void add_hazard_row(Table& table, const nlohmann::ordered_json& item, std::span<const Measure> measures,
                    std::vector<std::string> row = {}) {
  for (const Measure& measure : measures) row.push_back(format_value(item.at(measure.key)));
  table.rows.push_back(std::move(row));
}

Table make_hazard_table(std::span<const Measure> measures, std::vector<std::string> headings = {}) {
  for (const Measure& measure : measures) headings.emplace_back(measure.label);
  return {std::move(headings)};
}

/// By hazard, by hazard and group, and by location.
std::array<Table, 3> tabulate_hazards(const nlohmann::ordered_json& document) {
  const Measure caught = {"caught_count", "Persons caught"};
  const Measure first = {"first_caught_time", "First (s)"};
  const Measure last = {"last_caught_time", "Last (s)"};
  const Measure exposure = {"exposure", "Exposure (person-s)"};
  const std::array hazard_measures = {Measure{"start_time", "Start (s)"}, caught, first, last, exposure};
  const std::span group_measures = std::span(hazard_measures).subspan(1);
  const std::array location_measures = {Measure{"hazard", "Caught by"},
                                        Measure{"location", "Location"},
                                        Measure{"x", "x"},
                                        Measure{"y", "y"},
                                        caught,
                                        first,
                                        last};
  std::array tables = {make_hazard_table(hazard_measures, {"Hazard"}),
                       make_hazard_table(group_measures, {"Exposed group", "Hazard"}),
                       make_hazard_table(location_measures)};
  std::multimap<std::pair<uint64_t, uint64_t>, std::pair<std::vector<std::string>, nlohmann::ordered_json>,
                std::greater<>>
      groups;
  for (const auto& [id, hazard] : document.at("hazards").items()) {
    add_hazard_row(tables[0], hazard, hazard_measures, {id});
    for (const auto& [group_id, group] : hazard.at("groups").items())
      groups.insert({{group.at(caught.key), group.at(exposure.key)}, {{group_id, id}, group}});
  }
  for (const auto& [rank, group] : groups)
    add_hazard_row(tables[1], group.second, group_measures, group.first);
  for (const auto& location : document.at("caught_locations"))
    add_hazard_row(tables[2], location, location_measures);
  return tables;
}

}  // namespace

Point3 get_site_center(const Catalog& catalog, uint32_t index) {
  const HazardSite site = locate_hazard_site(catalog, index);
  const auto [x, y] = get_box_center(site.box);
  return {x, y, catalog.levels.at(site.level).elevation_mm};
}

nlohmann::ordered_json convert_catches_to_json(std::span<const Catch> catches, const Catalog& catalog) {
  const CoordinateConverter converter(catalog.frame);
  auto list = nlohmann::ordered_json::array();
  for (const Catch& caught : catches) {
    nlohmann::ordered_json entry = {{"time", convert_to_seconds(caught.tick)},
                                    {"group", catalog.cohorts[caught.cohort].id},
                                    {"person_count", caught.person_count}};
    entry.update(convert_site_to_json(catalog, converter, caught.site));
    list.push_back(std::move(entry));
  }
  return list;
}

void locate_caught_persons(RunAnalysis& analysis) {
  const Catalog& catalog = analysis.catalog;
  if (catalog.hazards.empty()) return;
  std::map<std::array<uint32_t, 4>, CaughtLocation> squares;
  for (const Catch& caught : analysis.evacuation.hazards.catches) {
    const HazardSite site = locate_hazard_site(catalog, caught.site);
    const GridPosition cell = catalog.hazards[site.hazard].grid.find_cell(site.box.min);
    CaughtLocation& location = squares[{site.hazard, site.level, cell.row / kCaughtLocationCellCount,
                                        cell.column / kCaughtLocationCellCount}];
    location.person_count += caught.person_count;
    location.first_tick = std::min(location.first_tick, caught.tick);
    location.last_tick = caught.tick;
    location.person_counts[caught.site] += caught.person_count;
  }
  std::multimap<uint64_t, const CaughtLocation*, std::greater<>> ranked_locations;
  for (const auto& [key, location] : squares) ranked_locations.emplace(location.person_count, &location);
  const CoordinateConverter converter(catalog.frame);
  const DensityGrid grid = choose_density_grid(catalog);
  auto& list = analysis.document["caught_locations"] = nlohmann::ordered_json::array();
  for (const auto& [person_count, location] : ranked_locations) {
    if (list.size() == kMaxCaughtLocationCount) break;
    const auto worst_site =
        std::ranges::max_element(location->person_counts, {}, [](const auto& entry) { return entry.second; });
    list.push_back(convert_site_to_json(catalog, converter, worst_site->first));
    const Point3 center = get_site_center(catalog, worst_site->first);
    list.back().update(nlohmann::ordered_json{{"location", describe_position(catalog, grid, center)},
                                              {"caught_count", person_count},
                                              {"first_caught_time", convert_to_seconds(location->first_tick)},
                                              {"last_caught_time", convert_to_seconds(location->last_tick)}});
  }
}

std::string format_hazard_text(const RunAnalysis& analysis, size_t max_row_count) {
  std::string text;
  if (analysis.catalog.hazards.empty()) return text;
  for (const Table& table : tabulate_hazards(analysis.document))
    text += format_text_table(table, max_row_count);
  return text;
}

std::string render_hazard_results(const RunAnalysis& analysis) {
  const Catalog& catalog = analysis.catalog;
  if (catalog.hazards.empty()) return {};
  std::vector<EventSeries> series(catalog.hazards.size());
  for (const Catch& caught : analysis.evacuation.hazards.catches)
    series[locate_hazard_site(catalog, caught.site).hazard].add_events(caught.tick, caught.person_count);
  std::vector<Curve> curves;
  for (size_t hazard = 0; hazard < series.size(); ++hazard) {
    if (series[hazard].get_count() == 0) continue;
    curves.push_back(
        make_cumulative_curve(catalog.hazards[hazard].id, series[hazard], analysis.evacuation.last_tick));
  }
  std::string html = curves.empty() ? "" : render_figures(render_chart("Persons caught", curves));
  for (const Table& table : tabulate_hazards(analysis.document)) html += render_table(table);
  return html;
}

}  // namespace throng
