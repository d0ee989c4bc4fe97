#include "scenario/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <utility>

#include "scenario/scenario_limits.h"

namespace throng {
namespace {

constexpr size_t kMaxQuotedSize = 60;

/// The Levenshtein distance.
size_t compute_edit_distance(std::string_view first, std::string_view second) {
  std::vector<size_t> row(second.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : first) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t replacement = diagonal + (character == second[i - 1] ? 0 : 1);
      diagonal = std::exchange(row[i], std::min({replacement, row[i] + 1, row[i - 1] + 1}));
    }
  }
  return row.back();
}

}  // namespace

std::string convert_to_lower_case(std::string_view text) {
  std::string result(text);
  for (char& character : result) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return result;
}

std::string replace_invalid_utf8(std::string_view text) {
  using nlohmann::json;
  return json::parse(json(text).dump(-1, ' ', false, json::error_handler_t::replace));
}

std::string quote_text(std::string_view text) {
  size_t size = std::min(text.size(), kMaxQuotedSize);
  while (size < text.size() && (text[size] & 0xC0) == 0x80) ++size;
  std::string quoted(text.substr(0, size));
  std::ranges::replace_if(quoted, [](unsigned char byte) { return byte < ' ' || byte == 0x7F; }, ' ');
  return fmt::format("'{}{}'", quoted, size < text.size() ? "..." : "");
}

std::string suggest_spelling(std::string_view text, const std::vector<std::string_view>& candidates) {
  if (text.size() > kMaxScenarioIdSize) return "";
  const std::string lower_case = convert_to_lower_case(text);
  size_t best_distance = std::min<size_t>(text.size() / 2, 3) + 1;
  std::string suggestion;
  for (const std::string_view candidate : candidates) {
    const size_t distance = compute_edit_distance(lower_case, convert_to_lower_case(candidate));
    if (distance >= best_distance) continue;
    best_distance = distance;
    suggestion = fmt::format("; did you mean {}?", quote_text(candidate));
  }
  return suggestion;
}

}  // namespace throng
