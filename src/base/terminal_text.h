#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace throng {

/// Writes the control characters of the UTF-8 `text`, except line feeds and tabs, as `\xNN`, so that a
/// terminal shows them.
inline std::string escape_control_characters(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    const bool is_two_bytes =
        text[index] == '\xc2' && index + 1 < text.size() && (text[index + 1] & 0xe0) == 0x80;
    const auto code = static_cast<unsigned char>(text[is_two_bytes ? ++index : index]);
    if (is_two_bytes || code == 0x7f || (code < ' ' && code != '\n' && code != '\t')) {
      result += fmt::format("\\x{:02x}", code);
    } else {
      result += text[index];
    }
  }
  return result;
}

}  // namespace throng
