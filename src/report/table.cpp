#include "report/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace throng {
namespace {

/// All bytes of UTF-8 but the continuation bytes.
size_t count_characters(const std::string& text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace

std::string format_value(const nlohmann::ordered_json& value, bool is_signed) {
  if (value.is_null()) return "–";
  if (value.is_string()) return value.get<std::string>();
  const std::string sign = is_signed && value > 0 ? "+" : "";
  return sign + (value.is_number_integer() ? fmt::format("{}{}", value < 0 ? "-" : "",
                                                         fmt::group_digits(std::abs(value.get<int64_t>())))
                                           : value.dump());
}

std::string format_text_table(Table table, size_t max_row_count) {
  if (table.rows.empty()) return {};
  const size_t omitted_count = table.rows.size() - std::min(table.rows.size(), max_row_count);
  table.rows.resize(table.rows.size() - omitted_count);
  table.rows.insert(table.rows.begin(), table.headings);
  std::vector<size_t> widths(table.headings.size());
  for (const std::vector<std::string>& row : table.rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], count_characters(row[column]));
  }
  std::string text = "\n";
  for (const std::vector<std::string>& row : table.rows) {
    text += fmt::format("{:<{}}", row[0], widths[0]);
    for (size_t column = 1; column < row.size(); ++column)
      text += fmt::format("   {:>{}}", row[column], widths[column]);
    text += '\n';
  }
  return omitted_count == 0 ? text : text + fmt::format("and {} more (see --csv)\n", omitted_count);
}

}  // namespace throng
