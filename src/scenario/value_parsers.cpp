#include "scenario/value_parsers.h"

#include <algorithm>
#include <cmath>
#include "base/number_text.h"
#include "scenario/text.h"

namespace throng {

std::optional<double> try_parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const std::optional<double> value = convert_to_number<double>(text);
  return value && std::isfinite(*value) ? value : std::nullopt;
}

double parse_number(const YamlNode& node) {
  if (const std::optional<double> value = try_parse_number(node.text)) return *value;
  throw LineError(node.line, "expected a finite number such as 1234.5, found {}", node.describe_value());
}

double parse_number(const YamlNode& node, const ValueRange& range) {
  const double value = parse_number(node);
  if (value < range.min || value > range.max) {
    throw LineError(node.line, "{} is outside the range {} to {}{}", value, range.min, range.max, range.unit);
  }
  return value;
}

uint64_t parse_integer(const YamlNode& node, uint64_t min, uint64_t max) {
  constexpr double kMaxExactInteger = 0x1p53;
  const std::string& text = node.text;
  const std::optional<uint64_t> integer = convert_to_number<uint64_t>(text);
  uint64_t value = integer.value_or(0);
  bool is_integer = integer.has_value();
  // "4e6" and "400.0" are integers; "2.000" may mean two thousand.
  const std::optional<double> number = try_parse_number(text);
  const bool is_ambiguous = text.ends_with(".000") && text.size() <= 7;
  if (!is_integer && !is_ambiguous && number && *number >= 0 && *number < kMaxExactInteger) {
    value = static_cast<uint64_t>(*number);
    is_integer = static_cast<double>(value) == *number;
  }
  if (!is_integer || value < min || value > max) {
    throw LineError(node.line, "expected an integer from {} to {}{}, found {}", min, max,
                    is_ambiguous ? " without separators" : "", node.describe_value());
  }
  return value;
}

Tick parse_time(const YamlNode& node) {
  return static_cast<Tick>(std::lround(parse_number(node, kTimeRange) * kTicksPerSecond));
}

bool parse_boolean(const YamlNode& node) {
  constexpr std::string_view kWords[] = {"false", "true", "no", "yes"};
  return parse_choice(node, kWords) % 2 == 1;
}

const std::string& parse_text(const YamlNode& node) {
  if (node.kind != YamlNode::Kind::kScalar || node.text.empty()) {
    throw LineError(node.line, "expected a string that is not empty, found {}", node.describe_value());
  }
  return node.text;
}

size_t parse_choice(const YamlNode& node, std::span<const std::string_view> choices) {
  const auto choice = std::ranges::find(choices, convert_to_lower_case(node.text));
  if (choice == choices.end()) {
    throw LineError(node.line, "expected one of {}, found {}", fmt::join(choices, ", "),
                    node.describe_value());
  }
  return choice - choices.begin();
}

std::span<const YamlNode* const> parse_list(const YamlNode& node, size_t max_size) {
  if (node.kind != YamlNode::Kind::kSequence) {
    throw LineError(node.line, "expected a list, found {}", node.describe_value());
  }
  if (node.children.size() > max_size) {
    throw LineError(node.line, "{} entries exceed the limit of {}", node.children.size(), max_size);
  }
  return node.children;
}

std::pair<double, double> parse_pair(const YamlNode& node, std::string_view form) {
  if (node.kind != YamlNode::Kind::kSequence || node.children.size() != 2) {
    throw LineError(node.line, "expected {}, found {}", form, node.describe_value());
  }
  return {parse_number(*node.children[0]), parse_number(*node.children[1])};
}

}  // namespace throng
