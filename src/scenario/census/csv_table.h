#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace throng {

/// Some columns of one row of a table.
struct CsvRow {
  uint32_t line = 0;
  std::vector<std::string> values;
  /// Its first field is a label such as "Total".
  bool is_total = false;
};

/// The rows of the UTF-8 `text` after its header, without blank ones. The header is the first row that has a
/// name of each element of `columns`, in any letter case, with a comma, semicolon, tab or bar as delimiter.
/// Throws LineError, also for more than `max_row_count` rows.
std::vector<CsvRow> read_csv_columns(std::string_view text,
                                     const std::vector<std::vector<std::string>>& columns,
                                     size_t max_row_count);

}  // namespace throng
