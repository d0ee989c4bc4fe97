#include "query/csv.h"

namespace throng {

std::string escape_csv_field(std::string_view text) {
  std::string field = text.find_first_of("=+-@\t\r") == 0 ? "'" : "";
  for (const char character : text) field.append(character == '"' ? 2 : 1, character);
  return text.find_first_of(",;\"\r\n") == std::string_view::npos ? field : '"' + field + '"';
}

}  // namespace throng
