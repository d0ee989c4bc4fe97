#include "query/series/series_text.h"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

#include "base/units.h"
#include "query/csv.h"

namespace throng {
namespace {

constexpr size_t kSeriesPartSize = 1 << 16;

void append_series_value(const SeriesValue& value, SeriesFormat format, std::string& text) {
  const bool is_csv = format == SeriesFormat::kCsv;
  std::visit(
      [&]<typename Value>(const Value& field) {
        if constexpr (std::is_same_v<Value, std::monostate>) {
          if (!is_csv) text += "null";
        } else if constexpr (std::is_same_v<Value, std::string_view>) {
          text += is_csv ? escape_csv_field(field) : nlohmann::json(field).dump();
        } else {
          fmt::format_to(std::back_inserter(text), FMT_COMPILE("{}"), field);
        }
      },
      value);
}

}  // namespace

std::string format_series_head(const SeriesTable& table, SeriesFormat format) {
  std::vector<std::string_view> names = {"start_time", "end_time"};
  for (const SeriesColumn& column : table.columns) names.push_back(column.name);
  if (format == SeriesFormat::kCsv) return fmt::format("{}\n", fmt::join(names, ","));
  return fmt::format(R"({{"series":"{}","columns":["{}"],"rows":[)", table.name, fmt::join(names, R"(",")"));
}

void write_series(RunReader& reader, const SeriesTable& table, const PeriodRequest& request,
                  SeriesFormat format, const std::function<void(std::string_view)>& write) {
  const std::vector<Period> periods = list_periods(reader, request, table.is_sampled);
  const bool is_csv = format == SeriesFormat::kCsv;
  std::string text = format_series_head(table, format);
  const char* row_prefix = "\n[";
  table.visit_rows(reader, periods, [&](const SeriesRow& row) {
    if (!is_csv) text += std::exchange(row_prefix, ",\n[");
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{},{}"),
                   convert_ticks_to_seconds(row.period.first_tick),
                   convert_ticks_to_seconds(row.period.last_tick));
    for (const SeriesValue& value : row.values) append_series_value(value, format, text += ',');
    text += is_csv ? '\n' : ']';
    if (text.size() < kSeriesPartSize) return;
    write(text);
    text.clear();
  });
  write(is_csv ? text : text + "\n]}\n");
}

}  // namespace throng
