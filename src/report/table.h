#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace throng {

/// Cells of plain text; each row has one for each heading.
struct Table {
  std::vector<std::string> headings;
  std::vector<std::vector<std::string>> rows;
};

/// A number with thousands separators, a string, or a dash for null. `is_signed` adds a plus sign.
std::string format_value(const nlohmann::ordered_json& value, bool is_signed = false);

/// A blank line and the first `max_row_count` rows in aligned columns, for a terminal; empty without rows.
std::string format_text_table(Table table, size_t max_row_count = SIZE_MAX);

}  // namespace throng
