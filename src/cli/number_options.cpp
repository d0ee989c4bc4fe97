#include "cli/number_options.h"

#include <fmt/format.h>

#include "base/number_text.h"

namespace throng {
namespace {

std::string normalize_whole_number(std::string& text) {
  const std::optional<uint64_t> value = convert_to_number<uint64_t>(text);
  if (!value) return fmt::format("'{}' is not a whole number from 0 to {}", text, UINT64_MAX);
  text = std::to_string(*value);
  return {};
}

}  // namespace

const CLI::Validator kWholeNumber(normalize_whole_number, "");

void add_thread_option(CLI::App& command, size_t& thread_count) {
  add_integer_option(command, "--threads", thread_count, "Compute threads (default: one per core)")
      ->check(CLI::Range(1U, kMaxThreadCount));
}

}  // namespace throng
