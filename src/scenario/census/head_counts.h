#pragma once

#include <optional>
#include <set>
#include <string>

#include "scenario/yaml_document.h"

// The names and values of the head counts in a census.

namespace throng {

/// The one of `names`, which are in lower case, that means the whole population of an area; absent when none
/// does or several do. Any other numeric property may be a code, a size or a part of the population.
std::optional<std::string> find_head_count_name(const std::set<std::string>& names);

/// A number, or text with a decimal comma or with thousands separators. Throws LineError if `value` is
/// neither, or may be both.
double parse_head_count(const YamlNode& value);

/// Whether `text` has the digits and separators of a head count.
bool is_numeric_text(std::string_view text);

/// A number that may have a decimal comma, or thousands separators besides. A single separator is decimal.
std::optional<double> try_parse_local_number(std::string_view text);

/// Parses the head counts of one column. Whether "1.234" has decimals follows from the other values.
class HeadCountColumn {
 public:
  /// With `may_be_typed`, the texts may be those of floating-point fields.
  explicit HeadCountColumn(bool may_be_typed) : may_be_typed_(may_be_typed) {}

  /// Call it for each value before the first parse_text.
  void inspect_text(std::string_view text);

  /// As parse_head_count.
  double parse_text(const std::string& text, uint32_t line) const;

 private:
  bool may_be_typed_;
  bool has_plain_integer_ = false;
  bool has_decimal_point_ = false;
  bool has_decimal_comma_ = false;
};

}  // namespace throng
