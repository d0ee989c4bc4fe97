#include "report/traffic_results.h"

#include "base/units.h"
#include "query/rounding.h"
#include "report/chart.h"
#include "report/html.h"
#include "report/location_names.h"
#include "report/run_tables.h"

namespace throng {
namespace {

constexpr size_t kMarkedBottleneckCount = 5;
constexpr size_t kMaxTrafficPointCount = 300;

constexpr std::array<ColorClass, 5> kRoadDelayClasses = {{{1, "#74b9a0", "≤ 1"},
                                                          {10, "#f2c744", "≤ 10"},
                                                          {100, "#f07c2b", "≤ 100"},
                                                          {1000, "#cb181d", "≤ 1,000"},
                                                          {INFINITY, "#4d000a", "more"}}};
constexpr std::array<ColorClass, 5> kRoadVolumeClasses = {{{30, "#b3cde3", "≤ 30"},
                                                           {300, "#6baed6", "≤ 300"},
                                                           {1000, "#2b7bba", "≤ 1,000"},
                                                           {3000, "#54278f", "≤ 3,000"},
                                                           {INFINITY, "#1a0033", "more"}}};
constexpr std::array<ColorClass, 5> kRoadChangeClasses = {{{-100, "#2166ac", "≤ -100"},
                                                           {-10, "#67a9cf", "≤ -10"},
                                                           {10, "#b8bfc8", "within 10"},
                                                           {100, "#ef8a62", "> +10"},
                                                           {INFINITY, "#b2182b", "> +100"}}};

bool has_traffic(const RunAnalysis& analysis) {
  return analysis.density && !analysis.density->traffic.roads.empty();
}

std::vector<RoadResult> list_road_results(const RunAnalysis& analysis) {
  std::vector<RoadResult> results;
  if (!has_traffic(analysis)) return results;
  const RoadCatalog roads(analysis.catalog);
  for (const RoadTotals& totals : analysis.density->traffic.roads)
    results.push_back(roads.compute_result(analysis.density->traffic, totals));
  return results;
}

/// In vehicle-hours per kilometre.
double compute_delay_density(const RoadResult& road) {
  constexpr double kMetresPerKilometre = 1000;
  return road.delay_hours / road.length_m * kMetresPerKilometre;
}

template <typename Function>
std::vector<RoadValue> collect_road_values(std::span<const RoadResult> roads, const Function& get_value) {
  std::vector<RoadValue> values;
  for (const RoadResult& road : roads) values.push_back({road.shape, get_value(road)});
  return values;
}

/// Covers the roads with traffic in either run.
LayerMap make_road_map(const RunAnalysis& analysis, std::span<const RoadResult> roads,
                       std::span<const RoadResult> other_roads = {}) {
  Box2 bounds;
  for (const std::span<const RoadResult> results : {roads, other_roads}) {
    for (const RoadResult& road : results) bounds.add_box(measure_shape(*road.shape));
  }
  const int32_t side_mm = std::max(bounds.max.x - bounds.min.x, bounds.max.y - bounds.min.y);
  return {analysis.catalog, analysis.density->grid, bounds.get_grown(side_mm / 25)};
}

MapOverlay make_road_overlay(const RunAnalysis& analysis, bool has_markers) {
  MapOverlay overlay = make_map_overlay(analysis);
  if (!has_markers || !has_traffic(analysis)) return overlay;
  const RoadCatalog roads(analysis.catalog);
  for (const RoadTotals& totals : rank_bottlenecks(analysis.density->traffic, kMarkedBottleneckCount))
    overlay.markers.push_back(roads.compute_result(analysis.density->traffic, totals).get_end_point());
  return overlay;
}

std::string render_delay_map(const LayerMap& map, std::string_view prefix, const RunAnalysis& analysis,
                             std::span<const RoadResult> roads) {
  return map.render_roads(fmt::format("{} (vehicle-hours per km)", prefix),
                          collect_road_values(roads, compute_delay_density), kRoadDelayClasses,
                          make_road_overlay(analysis, true));
}

/// Each point is the mean of consecutive samples.
Curve make_traffic_curve(std::string label, const RunAnalysis& analysis, uint32_t TrafficCounts::* count) {
  Curve curve{std::move(label)};
  if (!analysis.density) return curve;
  const std::span<const TrafficCounts> counts = analysis.density->traffic.counts;
  const size_t stride = counts.size() / kMaxTrafficPointCount + 1;
  for (size_t first = 0; first < counts.size(); first += stride) {
    const auto part = counts.subspan(first, std::min(stride, counts.size() - first));
    double sum = 0;
    for (const TrafficCounts& sample : part) sum += sample.*count;
    curve.points.emplace_back(convert_ticks_to_seconds(part.front().tick + part.back().tick) / 2,
                              sum / static_cast<double>(part.size()));
  }
  return curve;
}

std::string render_bottlenecks(std::string_view heading, const RunAnalysis& analysis) {
  const std::string table = render_table(tabulate_bottlenecks(analysis.document));
  return table.empty() ? table : fmt::format("<h3>{}</h3>{}", heading, table);
}

std::string render_road_maps(const RunAnalysis& analysis, const std::string& figures) {
  return fmt::format(
      R"(<p class="note">Sampled every {} s. Delay is the time lost against the speed limit, and by waiting to )"
      R"(enter a road. A two-way road shows its greater value. Numbers refer to the bottlenecks, and mark )"
      R"(their downstream ends.</p><div class="maps">{}</div>)",
      convert_ticks_to_seconds(analysis.density->traffic.interval_ticks), render_figures(figures));
}

}  // namespace

nlohmann::ordered_json convert_bottlenecks(const TrafficSummary& traffic, const Catalog& catalog) {
  const RoadCatalog roads(catalog);
  const CoordinateConverter converter(catalog.frame);
  const DensityGrid grid = choose_density_grid(catalog);
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const RoadTotals& totals : rank_bottlenecks(traffic, kListedBottleneckCount)) {
    const RoadResult road = roads.compute_result(traffic, totals);
    list.push_back(convert_bottleneck(road, totals));
    list.back().update(convert_position(converter, road.get_end_point()));
    list.back()["toward"] = describe_road_end(catalog, grid, *road.shape, road.get_end_point());
  }
  return list;
}

std::string describe_worst_bottleneck(std::string_view subject, const nlohmann::ordered_json& document) {
  const auto bottlenecks = document.find("bottlenecks");
  if (bottlenecks == document.end() || bottlenecks->empty()) return {};
  const nlohmann::ordered_json& road = bottlenecks->front();
  return fmt::format(
      "{} is the road {} toward {}, with {:.2f} vehicle-hours of delay: up to {} vehicles queue on it{}.",
      subject, road["road"].get<std::string>(), road["toward"].get<std::string>(),
      road["delay_hours"].get<double>(), format_value(road["peak_queue"]),
      road["peak_waiting"] == 0 ? ""
                                : fmt::format(", and {} wait to enter", format_value(road["peak_waiting"])));
}

Table tabulate_bottlenecks(const nlohmann::ordered_json& document) {
  Table table{
      {"Bottleneck", "Toward", "Delay (h)", "Queue", "Waiting", "Worst at (s)", "Speed (m/s)", "Flow (1/h)"}};
  for (const auto& road : document.value("bottlenecks", nlohmann::ordered_json::array())) {
    std::vector<std::string>& row = table.rows.emplace_back();
    row.push_back(fmt::format("{}. {}", table.rows.size(), format_value(road["road"])));
    for (const auto& [key, decimal_count] : {std::pair("toward", 0),
                                             {"delay_hours", 2},
                                             {"peak_queue", 0},
                                             {"peak_waiting", 0},
                                             {"peak_time", 0},
                                             {"speed", 1},
                                             {"flow", 0}}) {
      row.push_back(road[key].is_number_float()
                        ? fmt::format("{:.{}f}", road[key].get<double>(), decimal_count)
                        : format_value(road[key]));
    }
  }
  return table;
}

std::string render_traffic(const RunAnalysis& analysis) {
  if (!has_traffic(analysis)) return {};
  const std::vector<RoadResult> roads = list_road_results(analysis);
  const LayerMap map = make_road_map(analysis, roads);
  const std::vector<Curve> curves = {
      make_traffic_curve("on the roads", analysis, &TrafficCounts::vehicle_count),
      make_traffic_curve("of those, below 2 m/s", analysis, &TrafficCounts::queued_count),
      make_traffic_curve("waiting to enter", analysis, &TrafficCounts::waiting_count)};
  return render_bottlenecks("Bottlenecks, by delay", analysis) +
         render_road_maps(
             analysis,
             render_delay_map(map, "Delay", analysis, roads) +
                 map.render_roads("Vehicles that pass",
                                  collect_road_values(roads, std::mem_fn(&RoadResult::passage_count)),
                                  kRoadVolumeClasses, make_road_overlay(analysis, false)) +
                 render_chart("Vehicles", curves));
}

std::string render_traffic_change(const RunAnalysis& a, const RunAnalysis& b) {
  if (!has_traffic(a) || !has_traffic(b)) return render_traffic(has_traffic(a) ? a : b);
  const std::vector<RoadResult> roads_a = list_road_results(a);
  const std::vector<RoadResult> roads_b = list_road_results(b);
  std::string figures;
  if (a.catalog.frame == b.catalog.frame) {
    std::map<std::pair<std::string_view, bool>, RoadValue> changes_by_road;
    for (const auto& [roads, factor] : {std::pair(&roads_a, -1), {&roads_b, 1}}) {
      for (const RoadResult& road : *roads) {
        RoadValue& change = changes_by_road[{road.shape->id, road.is_backward}];
        change = {road.shape, change.value + factor * compute_delay_density(road)};
      }
    }
    std::vector<RoadValue> changes;
    std::ranges::copy(changes_by_road | std::views::values, std::back_inserter(changes));
    const LayerMap map = make_road_map(b, roads_a, roads_b);
    figures = render_delay_map(map, "A: delay", a, roads_a) + render_delay_map(map, "B: delay", b, roads_b) +
              map.render_roads("Delay, B - A (vehicle-hours per km)", changes, kRoadChangeClasses,
                               make_road_overlay(b, false));
  }
  figures += render_chart("Vehicles below 2 m/s", {make_traffic_curve("A", a, &TrafficCounts::queued_count),
                                                   make_traffic_curve("B", b, &TrafficCounts::queued_count)});
  return render_bottlenecks("Bottlenecks of A", a) + render_bottlenecks("Bottlenecks of B", b) +
         render_road_maps(b, figures);
}

}  // namespace throng
