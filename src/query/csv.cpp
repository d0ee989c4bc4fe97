#include "query/csv.h"

#include <nlohmann/json.hpp>

#include "base/terminal_text.h"

namespace throng {

std::string escape_csv_field(std::string_view text) {
  std::string field = text.find_first_of("=+-@\t\r") == 0 ? "'" : "";
  for (const char character : escape_control_characters(text))
    field.append(character == '"' ? 2 : 1, character);
  return text.find_first_of(",;\"\r\n") == std::string_view::npos ? field : '"' + field + '"';
}

std::string format_csv_value(const nlohmann::ordered_json& value) {
  if (value.is_string()) return escape_csv_field(value.get<std::string>());
  return value.is_null() ? "" : value.dump();
}

}  // namespace throng
