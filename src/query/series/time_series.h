#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string_view>
#include <variant>
#include <vector>

#include "query/run_reader.h"

// The results of a run by period, as tables (docs/measurements.md#time-series).

namespace throng {

inline constexpr uint32_t kDefaultSeriesIntervalSeconds = 300;
inline constexpr uint32_t kMaxSeriesPeriodCount = 100'000;

/// What a user asks for.
struct PeriodRequest {
  uint32_t interval_seconds = kDefaultSeriesIntervalSeconds;
  Tick first_tick = 0;
  /// By default the last committed tick.
  std::optional<Tick> last_tick;
};

/// The states at the ticks from `first_tick` to before `last_tick`, and the steps from them.
struct Period {
  Tick first_tick = 0;
  Tick last_tick = 0;
};

/// Consecutive; the last may be shorter. With `is_sampled`, each starts at a tick with a density record.
/// Throws InputError for a request that the run cannot answer, or with over kMaxSeriesPeriodCount periods.
std::vector<Period> list_periods(RunReader& reader, const PeriodRequest& request, bool is_sampled);

struct SeriesColumn {
  enum class Type : uint8_t { kInteger, kReal, kText };
  std::string_view name;
  Type type = Type::kReal;
};

/// Null, or a value of the column's type. Text refers to the catalog or to a literal.
using SeriesValue = std::variant<std::monostate, int64_t, double, std::string_view>;

SeriesValue make_count_value(uint64_t count);
/// Rounded to three decimals.
SeriesValue make_real_value(std::optional<double> value);

struct SeriesRow {
  Period period;
  /// The object that it describes, or null.
  const Catalog::Shape* shape = nullptr;
  /// It describes the traffic against the direction of the shape's lines.
  bool is_backward = false;
  /// By column.
  std::span<const SeriesValue> values;
};

using SeriesRowVisitor = std::function<void(const SeriesRow&)>;

struct SeriesTable {
  std::string_view name;
  /// They follow `start_time` and `end_time`.
  std::vector<SeriesColumn> columns;
  /// Whether it reads density records or states, and not only the history.
  bool is_sampled = false;
  /// Visits the rows in the order of `periods`, which is a result of list_periods.
  void (*visit_rows)(RunReader& reader, std::span<const Period> periods,
                     const SeriesRowVisitor& visit) = nullptr;
};

SeriesTable make_person_table();
SeriesTable make_exit_table();
SeriesTable make_door_table();
SeriesTable make_measurement_table();
SeriesTable make_road_table();

std::vector<SeriesTable> list_series_tables();

/// Throws InputError for an unknown `name`.
SeriesTable find_series_table(std::string_view name);

}  // namespace throng
