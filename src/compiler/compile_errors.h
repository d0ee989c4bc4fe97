#pragma once

#include <algorithm>
#include <mutex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "scenario/scenario.h"

namespace throng {

/// Collects the faults and the likely mistakes of a scenario, from any thread, so that the user sees them all
/// at once.
class CompileErrors {
 public:
  explicit CompileErrors(const Scenario& scenario) : scenario_(scenario) {}

  /// Records "FILE:LINE: 'ID': MESSAGE".
  template <typename... Arguments>
  void add_error(const ObjectName& name, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    add_message(errors_, name, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// As add_error, for input that is valid but probably not what was meant.
  template <typename... Arguments>
  void add_warning(const ObjectName& name, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
    add_message(warnings_, name, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  /// No other thread uses either object.
  void add_warnings(const CompileErrors& other) {
    warnings_.insert(other.warnings_.begin(), other.warnings_.end());
  }

  bool has_errors() const { return !errors_.empty(); }

  bool has_error(const ObjectName& name) const { return has_message(errors_, name); }
  bool has_warning(const ObjectName& name) const { return has_message(warnings_, name); }

  /// Throws an InputError with a line for each error, in file order, if there is any.
  void throw_if_any() const {
    if (errors_.empty()) return;
    std::string text;
    for (const auto& [line, message] : errors_) text += (text.empty() ? "" : "\n") + message;
    throw InputError("{}", text);
  }

  /// In file order.
  std::vector<std::string> list_warnings() const {
    std::vector<std::string> messages;
    for (const auto& [line, message] : warnings_) messages.push_back(message);
    return messages;
  }

 private:
  /// Distinct messages, by line.
  using Messages = std::set<std::pair<uint32_t, std::string>>;

  bool has_message(const Messages& messages, const ObjectName& name) const {
    const std::string prefix = describe_object(scenario_, name) + ": ";
    return std::ranges::any_of(messages, [&](const auto& entry) { return entry.second.starts_with(prefix); });
  }

  void add_message(Messages& messages, const ObjectName& name, const std::string& message) {
    const std::lock_guard lock(mutex_);
    messages.emplace(name.line, describe_object(scenario_, name) + ": " + message);
  }

  const Scenario& scenario_;
  std::mutex mutex_;
  Messages errors_;
  Messages warnings_;
};

}  // namespace throng
