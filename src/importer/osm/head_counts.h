#pragma once

#include <optional>
#include <set>
#include <string>

#include "scenario/yaml_document.h"

// The names and values of the head counts in a population file.

namespace throng {

/// `text` without thousands separators and with a decimal point, or unchanged if it has another form.
std::string normalize_number(const std::string& text);

/// The one of `names`, which are in lower case, that means the whole population of an area; absent when none
/// does or several do. Any other numeric property may be a code, a size or a part of the population.
std::optional<std::string> find_head_count_name(const std::set<std::string>& names);

/// A number, or text with a decimal comma or with thousands separators. Throws LineError if `value` is
/// neither, or may be both.
double parse_head_count(const YamlNode& value);

/// Whether `text` has the digits and separators of a head count.
bool is_numeric_text(std::string_view text);

}  // namespace throng
