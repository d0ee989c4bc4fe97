#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>

namespace throng {

inline constexpr uint32_t kMaxThreadCount = 1024;

/// Accepts only decimal digits; CLI11 alone wraps negative numbers and reads a leading zero as octal.
/// Pass it to `transform`: `check` discards the normalized text.
extern const CLI::Validator kWholeNumber;

/// Adds --threads, for a command that computes in its own process.
void add_thread_option(CLI::App& command, size_t& thread_count);

}  // namespace throng
