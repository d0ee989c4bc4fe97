#pragma once

#include <string>
#include <string_view>

namespace throng {

/// `text` as one CSV field (RFC 4180). Text that a spreadsheet would evaluate as a formula gets a leading
/// apostrophe.
std::string escape_csv_field(std::string_view text);

}  // namespace throng
