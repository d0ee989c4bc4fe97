#include "importer/osm/osm_values.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>
#include <span>
#include <string>

#include "scenario/text.h"

namespace throng {
namespace {

struct NamedValue {
  std::string_view name;
  double value = 0;
};

constexpr double kFootM = 0.3048;
constexpr double kInchM = 0.0254;
constexpr double kMileKm = 1.609344;

constexpr NamedValue kLengthUnits[] = {{"", 1},
                                       {"m", 1},
                                       {"meter", 1},
                                       {"meters", 1},
                                       {"metre", 1},
                                       {"metres", 1},
                                       {"cm", 0.01},
                                       {"mm", 0.001},
                                       {"km", 1000},
                                       {"mi", 1000 * kMileKm},
                                       {"yd", 3 * kFootM},
                                       {"ft", kFootM},
                                       {"feet", kFootM},
                                       {"foot", kFootM},
                                       {"'", kFootM},
                                       {"′", kFootM},
                                       {"in", kInchM},
                                       {"inch", kInchM},
                                       {"inches", kInchM},
                                       {"\"", kInchM},
                                       {"''", kInchM},
                                       {"″", kInchM}};
constexpr NamedValue kSpeedUnits[] = {{"", 1},    {"km/h", 1},      {"kmh", 1},
                                      {"kph", 1}, {"mph", kMileKm}, {"knots", 1.852}};
/// Implicit limits differ between countries; these are common values.
constexpr NamedValue kNamedSpeeds[] = {{"walk", 6},          {"living_street", 10},
                                       {"bicycle_road", 30}, {"urban", 50},
                                       {"rural", 80},        {"nsl_single", 60 * kMileKm},
                                       {"trunk", 100},       {"nsl_dual", 70 * kMileKm},
                                       {"motorway", 120},    {"none", INFINITY}};

std::string_view trim_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

std::optional<double> find_named_value(std::span<const NamedValue> values, std::string_view name) {
  const auto entry = std::ranges::find(values, name, &NamedValue::name);
  return entry == values.end() ? std::nullopt : std::optional(entry->value);
}

/// `text` in lower case, with a decimal point for each comma.
std::string normalize_value(std::string_view text) {
  std::string result = convert_to_lower_case(trim_spaces(text));
  std::ranges::replace(result, ',', '.');
  return result;
}

/// Removes a finite number from the start of `text`.
std::optional<double> consume_number(std::string_view& text) {
  if (text.starts_with('+')) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, std::chars_format::fixed);
  if (error != std::errc() || !std::isfinite(value)) return std::nullopt;
  text = {end, text.end()};
  return value;
}

/// Removes a number and its unit from the start of `text`.
std::optional<double> consume_quantity(std::string_view& text, std::span<const NamedValue> units) {
  const std::optional<double> number = consume_number(text);
  const std::string_view unit = text.substr(0, text.find_first_of("0123456789"));
  text.remove_prefix(unit.size());
  const std::optional<double> factor = find_named_value(units, trim_spaces(unit));
  return number && factor && *number >= 0 ? std::optional(*number * *factor) : std::nullopt;
}

}  // namespace

std::vector<std::string_view> split_tag_value(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (size_t start = 0; start <= text.size();) {
    const size_t end = std::min(text.find(separator, start), text.size());
    parts.push_back(trim_spaces(text.substr(start, end - start)));
    start = end + 1;
  }
  return parts;
}

std::optional<double> parse_osm_length(std::string_view text) {
  const std::string normalized = normalize_value(text);
  text = normalized;
  if (text.starts_with('~')) text = trim_spaces(text.substr(1));
  std::optional<double> length = consume_quantity(text, kLengthUnits);
  if (length && !text.empty()) {
    // Only inches may follow, after feet.
    constexpr NamedValue kInchUnits[] = {{"\"", kInchM}, {"''", kInchM}, {"″", kInchM}, {"in", kInchM}};
    const std::optional<double> inches = consume_quantity(text, kInchUnits);
    length = inches ? std::optional(*length + *inches) : std::nullopt;
  }
  return length > 0 && text.empty() ? length : std::nullopt;
}

std::optional<double> parse_osm_width(std::string_view text) {
  const std::vector<std::string_view> ends = split_tag_value(text, '-');
  if (ends.size() != 2) return parse_osm_length(text);
  constexpr const char* kNumberCharacters = "0123456789.,~";
  std::string first(ends[0]);
  if (first.find_first_not_of(kNumberCharacters) == std::string::npos) {
    // The unit after the second end applies to both.
    const std::string_view unit =
        ends[1].substr(std::min(ends[1].find_first_not_of(kNumberCharacters), ends[1].size()));
    first += unit.substr(0, unit.find_first_of(kNumberCharacters));
  }
  const std::optional<double> first_m = parse_osm_length(first);
  const std::optional<double> second_m = parse_osm_length(ends[1]);
  // 6'-10" is no range, but feet and inches.
  if (const std::optional<double> sum_m = parse_osm_length(first + std::string(ends[1]));
      sum_m && first_m > second_m && second_m < kFootM && first == ends[0] &&
      !std::isdigit(static_cast<unsigned char>(first.back())))
    return sum_m;
  return std::min(first_m, second_m);
}

std::optional<double> parse_osm_speed(std::string_view text) {
  const std::string normalized = normalize_value(text);
  text = normalized;
  if (const size_t zone = text.find("zone"); zone != std::string_view::npos) text.remove_prefix(zone + 4);
  text.remove_prefix(text.rfind(':') + 1);
  if (const std::optional<double> speed = find_named_value(kNamedSpeeds, text)) return speed;
  const std::optional<double> speed = consume_quantity(text, kSpeedUnits);
  return speed > 0 && text.empty() ? speed : std::nullopt;
}

std::optional<std::pair<double, double>> parse_osm_levels(std::string_view text) {
  const std::string normalized = normalize_value(text);
  std::vector<double> levels;
  for (std::string_view part : split_tag_value(normalized, ';')) {
    const std::optional<double> first = consume_number(part);
    std::optional<double> last = first;
    if (part.starts_with('-')) {
      part.remove_prefix(1);
      last = consume_number(part);
    }
    if (!first || !last || !part.empty()) return std::nullopt;
    levels.insert(levels.end(), {*first, *last});
  }
  const auto [min, max] = std::ranges::minmax(levels);
  return std::pair(min, max);
}

}  // namespace throng
