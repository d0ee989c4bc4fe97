#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace throng {

/// std::from_chars of all of `text`, with its optional `base`. Absent if anything follows the number, or if
/// the number is outside the range of `Number`.
template <typename Number, typename... Base>
std::optional<Number> convert_to_number(std::string_view text, Base... base) {
  Number value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base...);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace throng
