#include "report/service_results.h"

#include <algorithm>
#include <map>

#include "base/units.h"
#include "report/chart.h"
#include "report/html.h"
#include "report/measures.h"
#include "report/run_tables.h"

namespace throng {
namespace {

constexpr size_t kBriefServiceMeasureCount = 5;
constexpr std::array kServiceMeasures = {kBoardedCount,
                                         Measure{"departure_count", "Departures"},
                                         kMeanLoad,
                                         kMeanWaitingTime,
                                         kMaxWaitingCount,
                                         Measure{"capacity", "Capacity"},
                                         Measure{"alighted_count", "Alighted"},
                                         kLastBoardingTime,
                                         Measure{"kind", "Kind"}};
constexpr Tick kMaxWaitingPointCount = 400;

/// The greatest number who waited in each of at most kMaxWaitingPointCount periods.
Curve make_waiting_curve(const std::string& id, const ServiceHistory& history, Tick last_tick) {
  const Tick period_ticks = (last_tick / kTicksPerSecond / kMaxWaitingPointCount + 1) * kTicksPerSecond;
  Curve curve{id};
  for (Tick tick = 0; tick <= last_tick; tick += period_ticks)
    curve.points.emplace_back(convert_ticks_to_seconds(tick), 0);
  for (const auto& [tick, count] : history.waiting_counts) {
    double& max_count = curve.points.at(tick / period_ticks).second;
    max_count = std::max<double>(max_count, count);
  }
  return curve;
}

Table tabulate_departures(const nlohmann::ordered_json& services) {
  Table table{{"Train", "Departure (s)", "Load"}};
  for (const auto& [id, service] : services.items()) {
    for (const auto& departure : service.value("departures", nlohmann::ordered_json::array()))
      table.rows.push_back({id, format_value(departure["time"]), format_value(departure["load"])});
  }
  return table;
}

}  // namespace

Table tabulate_services(const nlohmann::ordered_json& services, bool is_brief) {
  const auto measures =
      std::span(kServiceMeasures).first(is_brief ? kBriefServiceMeasureCount : kServiceMeasures.size());
  Table table{{"Service"}};
  for (const Measure& measure : measures) table.headings.emplace_back(measure.label);
  std::multimap<nlohmann::ordered_json, std::vector<std::string>, std::greater<>> ranked_rows;
  for (const auto& [id, service] : services.items()) {
    std::vector<std::string> row = {id};
    for (const Measure& measure : measures) {
      const nlohmann::ordered_json& value = service.at(measure.key);
      row.push_back(value.is_object() ? format_change(value) : format_value(value));
    }
    const nlohmann::ordered_json& count = service.at(kBoardedCount.key);
    ranked_rows.emplace(count.is_object() ? std::max(count["a"], count["b"]) : count, std::move(row));
  }
  for (auto& [count, row] : ranked_rows) table.rows.push_back(std::move(row));
  return table;
}

std::string render_services(const RunAnalysis& analysis) {
  const nlohmann::ordered_json& services = analysis.document["services"];
  std::vector<double> max_waiting_counts;
  for (const auto& service : services) max_waiting_counts.push_back(service.at(kMaxWaitingCount.key));
  std::vector<Curve> curves;
  for (const size_t index : select_largest(max_waiting_counts, kMaxCurveCount)) {
    curves.push_back(make_waiting_curve(analysis.catalog.services[index].id,
                                        analysis.evacuation.services.histories[index],
                                        analysis.evacuation.last_tick));
  }
  return (curves.empty() ? "" : render_figures(render_chart("Persons waiting", curves))) +
         render_table(tabulate_services(services, false)) + render_table(tabulate_departures(services));
}

}  // namespace throng
