#include "importer/osm/head_counts.h"

#include <algorithm>
#include <regex>

#include "scenario/text.h"
#include "scenario/value_parsers.h"

namespace throng {
namespace {

constexpr std::string_view kPopulationWords =
    "(pop|population|people|persons|head[ _]?count|residents|inhabitants|einwohner|einwohnerzahl|ewz|"
    "bev(ö|oe)lkerung|habitants|habitantes|abitanti|inwoners|pob|poblaci(o|ó)n|popula(ca|çã)o|popolazione)";
/// Separators and words that leave the meaning of a name as it is.
constexpr std::string_view kNeutralWords =
    "([ _.-]|total|totale|tot|all|sum|num|number|n|of|count|resident|usual|estimate|est|gesamt|aantal)*";
/// As in "pop2021", and in "pop20" and "pop100" of the US census. Other numbers are ages.
constexpr std::string_view kCensusYear = R"(((19|20)\d\d|[012]0|100)?)";
/// Bounds the recursion of std::regex.
constexpr size_t kMaxMatchedSize = 64;

bool matches_pattern(std::string_view text, const std::regex& pattern) {
  return text.size() <= kMaxMatchedSize && std::regex_match(text.begin(), text.end(), pattern);
}

std::string trim_cell_text(std::string_view text) {
  const size_t start = std::min(text.find_first_not_of(" \t"), text.size());
  return std::string(text.substr(start, text.find_last_not_of(" \t") + 1 - start));
}

}  // namespace

std::string normalize_number(const std::string& text) {
  // Each pattern has a group for the thousands separator and one for the decimals.
  static const std::regex kGroupedPatterns[] = {
      std::regex(R"(\+?[1-9]\d{0,2}(,)\d{3}(?:,\d{3})*(?:\.(\d+))?)"),
      std::regex(R"(\+?[1-9]\d{0,2}(\.)\d{3}(?:\.\d{3})*(?:,(\d+))?)"),
      std::regex("\\+?[1-9]\\d{0,2}( |'|\u00A0|\u202F|\u2009|\u2019)\\d{3}(?:\\1\\d{3})*(?:[.,](\\d+))?"),
      std::regex(R"(\+?\d+(),(\d+))")};
  for (const std::regex& pattern : kGroupedPatterns) {
    std::smatch match;
    if (text.size() > kMaxMatchedSize || !std::regex_match(text, match, pattern)) continue;
    std::string number = text.substr(0, match[2].matched ? match.position(2) : text.size());
    std::erase_if(number, [](char character) { return character < '0' || character > '9'; });
    return match[2].matched ? number + "." + match.str(2) : number;
  }
  return text;
}

std::optional<std::string> find_head_count_name(const std::set<std::string>& names) {
  static const std::regex kPatterns[] = {
      std::regex(std::string(kPopulationWords)),
      std::regex(fmt::format("count|{0}{1}{0}{2}{0}", kNeutralWords, kPopulationWords, kCensusYear))};
  for (const std::regex& pattern : kPatterns) {
    std::vector<std::string> matches;
    std::ranges::copy_if(names, std::back_inserter(matches),
                         [&](const std::string& name) { return matches_pattern(name, pattern); });
    if (!matches.empty()) return matches.size() == 1 ? std::optional(matches[0]) : std::nullopt;
  }
  return std::nullopt;
}

bool is_numeric_text(std::string_view text) {
  return try_parse_number(normalize_number(trim_cell_text(text))).has_value();
}

double parse_head_count(const YamlNode& value) {
  static const std::regex kAmbiguousPattern(R"(\+?[1-9]\d{0,2}[.,]\d{3})");
  YamlNode number = value;
  if (value.is_json_string) {
    const std::string text = trim_cell_text(value.text);
    if (matches_pattern(text, kAmbiguousPattern)) {
      throw LineError(value.line,
                      "the {} in the head count {} may separate thousands or decimals; write a number "
                      "without quotes and without a thousands separator",
                      text.find(',') == std::string::npos ? "point" : "comma", quote_text(text));
    }
    number.text = normalize_number(text);
  }
  return parse_number(number, {0, kMaxScenarioAgentCount, " persons"});
}

}  // namespace throng
