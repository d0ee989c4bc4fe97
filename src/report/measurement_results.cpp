#include "report/measurement_results.h"

#include "base/units.h"
#include "report/chart.h"
#include "report/html.h"
#include "report/run_tables.h"

namespace throng {
namespace {

/// `get_value(totals, seconds)` of each period, for the measurements with the greatest values.
template <typename Function>
std::string render_measurement_chart(std::string_view caption, const RunAnalysis& analysis,
                                     const Function& get_value) {
  const auto& [period_ticks, periods] = analysis.measurements;
  std::vector<Curve> curves;
  std::vector<double> maxima;
  for (const Catalog::Shape* shape : list_measurements(analysis.catalog)) {
    Curve curve{shape->id};
    for (size_t index = 0; index < periods.size(); ++index) {
      const double start = convert_ticks_to_seconds(index * period_ticks);
      const double end =
          convert_ticks_to_seconds(std::min<Tick>((index + 1) * period_ticks, analysis.evacuation.last_tick));
      curve.points.emplace_back((start + end) / 2,
                                get_value(periods[index].get_totals()[curves.size()], end - start));
    }
    maxima.push_back(std::ranges::max(curve.points | std::views::values));
    curves.push_back(std::move(curve));
  }
  std::vector<Curve> shown_curves;
  for (const size_t index : select_largest(maxima, kMaxCurveCount))
    shown_curves.push_back(std::move(curves[index]));
  return shown_curves.empty() ? std::string() : render_chart(caption, shown_curves);
}

}  // namespace

std::array<Table, 2> tabulate_measurements(const nlohmann::ordered_json& measurements) {
  std::array<Table, 2> tables = {Table{{"Area"}}, Table{{"Line"}}};
  const auto get_table = [&](const MeasurementField& field) -> Table& {
    return tables[field.kind == Catalog::Shape::Kind::kMeasuredArea ? 0 : 1];
  };
  for (const MeasurementField& field : list_measurement_fields())
    get_table(field).headings.emplace_back(field.label);
  for (const auto& [id, values] : measurements.items()) {
    std::vector<std::string>* row = nullptr;
    for (const MeasurementField& field : list_measurement_fields()) {
      if (!values.contains(field.key)) continue;
      if (row == nullptr) row = &get_table(field).rows.emplace_back(1, id);
      const nlohmann::ordered_json& value = values[field.key];
      row->push_back(value.is_object() ? format_change(value) : format_value(value));
    }
  }
  return tables;
}

std::string render_measurements(const RunAnalysis& analysis) {
  if (analysis.document["measurements"].empty()) return {};
  const auto [areas, lines] = tabulate_measurements(analysis.document["measurements"]);
  const auto get_occupancy = [](const MeasurementTotals& totals, double) {
    return static_cast<double>(totals.person_sum) /
           static_cast<double>(std::max<uint64_t>(totals.sample_count, 1));
  };
  const auto get_flow = [](const MeasurementTotals& totals, double seconds) {
    return static_cast<double>(totals.crossing_persons[0] + totals.crossing_persons[1]) /
           std::max(seconds, 1.0);
  };
  return render_figures(
             render_measurement_chart("Persons in the fullest areas", analysis, get_occupancy) +
             render_measurement_chart("Persons per second across the busiest lines", analysis, get_flow)) +
         render_table(areas) + render_table(lines);
}

}  // namespace throng
