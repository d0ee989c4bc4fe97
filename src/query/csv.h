#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace throng {

/// `text` as one CSV field (RFC 4180). Text that a spreadsheet would evaluate as a formula gets a leading
/// apostrophe.
std::string escape_csv_field(std::string_view text);

/// A scalar as one CSV field; null is empty.
std::string format_csv_value(const nlohmann::ordered_json& value);

}  // namespace throng
