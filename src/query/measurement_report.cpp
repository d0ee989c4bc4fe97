#include "query/measurement_report.h"

#include "base/units.h"
#include "query/cached_result.h"
#include "query/rounding.h"

namespace throng {
namespace {

constexpr Tick kMaxChartPeriodCount = 120;

std::optional<double> divide_sums(uint64_t dividend, uint64_t divisor) {
  return compute_ratio(static_cast<double>(dividend), static_cast<double>(divisor));
}

template <auto Member>
std::optional<double> get_mean_count(const MeasurementTotals& totals) {
  return divide_sums(totals.*Member, totals.sample_count);
}

template <auto Member, size_t Direction>
std::optional<double> get_crossing_count(const MeasurementTotals& totals) {
  return static_cast<double>((totals.*Member)[Direction]);
}

std::optional<double> convert_tick_if(bool is_present, Tick tick) {
  return is_present ? std::optional(convert_ticks_to_seconds(tick)) : std::nullopt;
}

}  // namespace

MeasurementTotals& MeasurementTotals::operator+=(const MeasurementTotals& later) {
  sample_count += later.sample_count;
  pedestrian_sum += later.pedestrian_sum;
  vehicle_sum += later.vehicle_sum;
  person_sum += later.person_sum;
  pedestrian_speed_sum += later.pedestrian_speed_sum;
  vehicle_speed_sum += later.vehicle_speed_sum;
  if (later.peak_person_count > peak_person_count) {
    peak_person_count = later.peak_person_count;
    peak_tick = later.peak_tick;
  }
  first_tick = std::min(first_tick, later.first_tick);
  last_tick = std::max(last_tick, later.last_tick);
  for (const size_t direction : {0, 1}) {
    crossing_pedestrians[direction] += later.crossing_pedestrians[direction];
    crossing_vehicles[direction] += later.crossing_vehicles[direction];
    crossing_persons[direction] += later.crossing_persons[direction];
  }
  return *this;
}

std::vector<const Catalog::Shape*> list_measurements(const Catalog& catalog) {
  using Kind = Catalog::Shape::Kind;
  std::vector<const Catalog::Shape*> shapes;
  for (const Catalog::Shape& shape : catalog.shapes) {
    if (shape.kind == Kind::kMeasuredArea || shape.kind == Kind::kMeasuredLine) shapes.push_back(&shape);
  }
  return shapes;
}

void MeasurementReport::add_summary(const TickSummary& summary) {
  if (totals_.empty() || summary.tick == 0) return;
  const auto check_index = [&](uint64_t index) {
    if (index < totals_.size()) return index;
    throw CorruptDataError("tick {} has a tally of measurement {} of {}", summary.tick, index,
                           totals_.size());
  };
  const auto add_crossings = [&](TallyKind kind, const auto... members) {
    for (const auto [index, count] : summary.tally.get_counts(kind)) {
      MeasurementTotals& totals = totals_[check_index(index / 2)];
      for (const auto member : {members...}) (totals.*member)[index % 2] += count;
      totals.first_tick = std::min(totals.first_tick, summary.tick);
      totals.last_tick = summary.tick;
    }
  };
  using Totals = MeasurementTotals;
  add_crossings(TallyKind::kLinePedestrians, &Totals::crossing_pedestrians, &Totals::crossing_persons);
  add_crossings(TallyKind::kLineVehicles, &Totals::crossing_vehicles);
  add_crossings(TallyKind::kLineVehicleOccupants, &Totals::crossing_persons);
  if (!is_area_sample_due(summary.tick - 1)) return;
  std::vector<Totals> samples(totals_.size(), {.sample_count = 1, .peak_tick = summary.tick - 1});
  for (const auto& [kind, member] : {std::pair(TallyKind::kAreaPedestrians, &Totals::pedestrian_sum),
                                     {TallyKind::kAreaVehicles, &Totals::vehicle_sum},
                                     {TallyKind::kAreaVehicleOccupants, &Totals::person_sum},
                                     {TallyKind::kAreaPedestrianSpeedSum, &Totals::pedestrian_speed_sum},
                                     {TallyKind::kAreaVehicleSpeedSum, &Totals::vehicle_speed_sum}}) {
    for (const auto [index, count] : summary.tally.get_counts(kind))
      samples[check_index(index)].*member = count;
  }
  for (size_t index = 0; index < totals_.size(); ++index) {
    Totals& sample = samples[index];
    sample.peak_person_count = sample.person_sum += sample.pedestrian_sum;
    totals_[index] += sample;
  }
}

MeasurementReport& MeasurementReport::operator+=(const MeasurementReport& later) {
  for (size_t index = 0; index < totals_.size(); ++index) totals_[index] += later.totals_[index];
  return *this;
}

MeasurementReport MeasurementHistory::sum_periods() const {
  MeasurementReport sum = periods.front();
  for (const MeasurementReport& period : std::span(periods).subspan(1)) sum += period;
  return sum;
}

MeasurementHistory build_measurement_history(RunReader& reader, Tick last_tick) {
  const Tick period_ticks = (last_tick / kAreaSampleTicks / kMaxChartPeriodCount + 1) * kAreaSampleTicks;
  MeasurementHistory history{period_ticks};
  history.periods.assign((std::max<Tick>(last_tick, 1) - 1) / period_ticks + 1,
                         MeasurementReport(reader.get_catalog()));
  if (history.periods.front().get_totals().empty()) return history;
  const bool is_whole_run = last_tick + 1 == reader.get_progress().committed_tick_count;
  compute_cached_result(is_whole_run ? reader.find_cache() : nullptr, "measurements.bin", history.periods,
                        [&] {
                          visit_summaries(
                              reader, last_tick + 1,
                              [&](const TickSummary& summary) {
                                history.periods[(summary.tick - 1) / period_ticks].add_summary(summary);
                              },
                              1);
                        });
  return history;
}

std::span<const MeasurementField> list_measurement_fields() {
  using Totals = MeasurementTotals;
  constexpr auto kArea = Catalog::Shape::Kind::kMeasuredArea;
  constexpr auto kLine = Catalog::Shape::Kind::kMeasuredLine;
  static constexpr MeasurementField kFields[] = {
      {"peak_occupancy", "Most persons", kArea, true,
       [](const Totals& totals) { return divide_sums(totals.peak_person_count, totals.sample_count > 0); }},
      {"peak_time", "At (s)", kArea, false,
       [](const Totals& totals) { return convert_tick_if(totals.peak_person_count > 0, totals.peak_tick); }},
      {"occupancy", "Mean persons", kArea, false, get_mean_count<&Totals::person_sum>},
      {"pedestrian_count", "Mean pedestrians", kArea, false, get_mean_count<&Totals::pedestrian_sum>},
      {"pedestrian_speed", "Their speed (m/s)", kArea, false,
       [](const Totals& totals) {
         return divide_sums(totals.pedestrian_speed_sum, kMillimetresPerMetre * totals.pedestrian_sum);
       }},
      {"vehicle_count", "Mean vehicles", kArea, false, get_mean_count<&Totals::vehicle_sum>},
      {"vehicle_speed", "Their speed (m/s)", kArea, false,
       [](const Totals& totals) {
         return divide_sums(totals.vehicle_speed_sum, kMillimetresPerMetre * totals.vehicle_sum);
       }},
      {"persons_forward", "Persons forward", kLine, true, get_crossing_count<&Totals::crossing_persons, 0>},
      {"persons_backward", "Backward", kLine, true, get_crossing_count<&Totals::crossing_persons, 1>},
      {"pedestrians_forward", "Pedestrians forward", kLine, true,
       get_crossing_count<&Totals::crossing_pedestrians, 0>},
      {"pedestrians_backward", "Backward", kLine, true, get_crossing_count<&Totals::crossing_pedestrians, 1>},
      {"vehicles_forward", "Vehicles forward", kLine, true,
       get_crossing_count<&Totals::crossing_vehicles, 0>},
      {"vehicles_backward", "Backward", kLine, true, get_crossing_count<&Totals::crossing_vehicles, 1>},
      {"first_time", "First (s)", kLine, false,
       [](const Totals& totals) { return convert_tick_if(totals.last_tick > 0, totals.first_tick); }},
      {"last_time", "Last (s)", kLine, false,
       [](const Totals& totals) { return convert_tick_if(totals.last_tick > 0, totals.last_tick); }},
  };
  return kFields;
}

nlohmann::ordered_json convert_measurements(const MeasurementReport& report, const Catalog& catalog) {
  nlohmann::ordered_json::object_t objects;
  for (const Catalog::Shape* shape : list_measurements(catalog)) {
    nlohmann::ordered_json object = {{"kind", get_measurement_kind_name(*shape)}};
    for (const MeasurementField& field : list_measurement_fields()) {
      if (field.kind != shape->kind) continue;
      const std::optional<double> value = field.get_value(report.get_totals()[objects.size()]);
      object[field.key] = value && field.is_count ? nlohmann::ordered_json(static_cast<uint64_t>(*value))
                                                  : convert_rounded(value);
    }
    objects.emplace_back(shape->id, std::move(object));
  }
  return objects;
}

}  // namespace throng
