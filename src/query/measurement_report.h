#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <tuple>

#include "query/run_reader.h"

// The results of the scenario's `measurements`, from the history alone (docs/measurements.md).

namespace throng {

/// The tallies of one measurement over consecutive steps. An area has no crossings, and a line has no sums.
struct MeasurementTotals {
  /// Over the samples.
  uint64_t sample_count = 0;
  uint64_t pedestrian_sum = 0;
  uint64_t vehicle_sum = 0;
  uint64_t person_sum = 0;
  uint64_t pedestrian_speed_sum = 0;
  uint64_t vehicle_speed_sum = 0;
  /// The most persons in a sample, and the first tick with as many.
  uint64_t peak_person_count = 0;
  Tick peak_tick = 0;
  /// Of the first and the last crossing; kNoTick and 0 without any.
  Tick first_tick = kNoTick;
  Tick last_tick = 0;
  /// Forward, then backward.
  std::array<uint64_t, 2> crossing_pedestrians{};
  std::array<uint64_t, 2> crossing_vehicles{};
  std::array<uint64_t, 2> crossing_persons{};

  /// `later` follows these steps.
  MeasurementTotals& operator+=(const MeasurementTotals& later);
};

/// The shapes of the measurements, in the order of their indices.
std::vector<const Catalog::Shape*> list_measurements(const Catalog& catalog);

inline std::string_view get_measurement_kind_name(const Catalog::Shape& shape) {
  return shape.is_line() ? "line" : "area";
}

/// The totals of each measurement over the summaries that it is given.
class MeasurementReport {
 public:
  /// `catalog` has its shapes.
  explicit MeasurementReport(const Catalog& catalog) : totals_(list_measurements(catalog).size()) {}

  /// Adds the step that produced the next tick. Throws CorruptDataError for an unknown measurement.
  void add_summary(const TickSummary& summary);
  MeasurementReport& operator+=(const MeasurementReport& later);

  const std::vector<MeasurementTotals>& get_totals() const { return totals_; }
  /// For compute_cached_result.
  auto get_fields() { return std::tie(totals_); }

 private:
  std::vector<MeasurementTotals> totals_;
};

/// The reports of consecutive periods of a run, from tick 0.
struct MeasurementHistory {
  Tick period_ticks = 0;
  /// Not empty. The last may be shorter.
  std::vector<MeasurementReport> periods;

  MeasurementReport sum_periods() const;
};

/// Of the steps up to `last_tick`, which is committed, in as many periods as a chart shows.
MeasurementHistory build_measurement_history(RunReader& reader, Tick last_tick);

/// A result that a measurement has.
struct MeasurementField {
  /// In JSON, and as a column.
  const char* key;
  const char* label;
  Catalog::Shape::Kind kind;
  bool is_count;
  std::optional<double> (*get_value)(const MeasurementTotals&);
};

std::span<const MeasurementField> list_measurement_fields();

/// `measurements` of `report --json`: by ID, `kind` and the fields of that kind.
nlohmann::ordered_json convert_measurements(const MeasurementReport& report, const Catalog& catalog);

}  // namespace throng
