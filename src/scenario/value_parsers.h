#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/types.h"
#include "scenario/scenario_limits.h"
#include "scenario/yaml_document.h"

// Conversions of one YAML node each. They throw LineError.

namespace throng {

/// The finite decimal number that all of `text` spells.
std::optional<double> try_parse_number(std::string_view text);

double parse_number(const YamlNode& node);

double parse_number(const YamlNode& node, const ValueRange& range);

uint64_t parse_integer(const YamlNode& node, uint64_t min, uint64_t max);

/// Seconds, rounded to the nearest tick.
Tick parse_time(const YamlNode& node);

bool parse_boolean(const YamlNode& node);

const std::string& parse_text(const YamlNode& node);

/// The index of the node's text in `choices`, which are in lower case; the text may be in any case.
size_t parse_choice(const YamlNode& node, std::span<const std::string_view> choices);

/// The items of a sequence of at most `max_size`.
std::span<const YamlNode* const> parse_list(const YamlNode& node, size_t max_size);

/// Two numbers, "[A, B]"; `form` names them in an error.
std::pair<double, double> parse_pair(const YamlNode& node, std::string_view form);

}  // namespace throng
