#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

namespace throng {

/// An exception whose message is formatted with fmt.
class Error : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Error(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

/// The user's input is invalid (exit status 2).
class InputError : public Error {
  using Error::Error;
};

/// The request may succeed later (exit status 3).
class UnavailableError : public Error {
  using Error::Error;
};

/// Stored or received bytes are truncated, malformed or fail their checksum.
class CorruptDataError : public Error {
  using Error::Error;
};

/// Throws std::system_error for the current errno.
[[noreturn]] inline void throw_system_error(const std::string& context) {
  throw std::system_error(errno, std::generic_category(), context);
}

}  // namespace throng

/// Checks an internal invariant, in release builds too.
#define THRONG_CHECK(condition)                                                                           \
  do {                                                                                                    \
    if (!(condition)) [[unlikely]]                                                                        \
      throw std::logic_error(fmt::format("{}:{}: invariant failed: {}", __FILE__, __LINE__, #condition)); \
  } while (false)
