#pragma once

#include <string>
#include <string_view>
#include <vector>

// Compares and quotes the text of a user's input.

namespace throng {

/// `text` with ASCII letters in lower case.
std::string convert_to_lower_case(std::string_view text);

/// `text` with U+FFFD in place of each byte sequence that is not UTF-8, as a file name may contain.
std::string replace_invalid_utf8(std::string_view text);

/// `text` in quotes for a message: truncated, and with control characters replaced.
std::string quote_text(std::string_view text);

/// "; did you mean 'X'?" for the candidate that `text` most likely misspells; empty when none is close.
std::string suggest_spelling(std::string_view text, const std::vector<std::string_view>& candidates);

}  // namespace throng
