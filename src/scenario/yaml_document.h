#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace throng {

/// A fault at a line of the text that is being parsed; the catcher adds the file's name.
class LineError : public InputError {
 public:
  template <typename... Arguments>
  LineError(uint32_t line, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : InputError(format, std::forward<Arguments>(arguments)...), line_(line) {}

  uint32_t get_line() const { return line_; }

 private:
  uint32_t line_;
};

struct YamlNode {
  enum class Kind : uint8_t { kNull, kScalar, kSequence, kMapping };

  Kind kind = Kind::kNull;
  /// Whether this is a string value of a JSON document, or a YAML scalar that is not plain.
  bool is_json_string = false;
  /// Counted from 1.
  uint32_t line = 1;
  std::string text;
  /// The items of a sequence, or the alternating keys and values of a mapping, duplicate keys included.
  std::vector<const YamlNode*> children;

  /// The first value of `key`; null when it is absent or this is no mapping.
  const YamlNode* find_value(std::string_view key) const;

  /// The quoted scalar, or the kind, for a message.
  std::string describe_value() const;
};

/// Throws LineError if a node at `line` with `depth` ancestors is nested too deeply.
void check_nesting_depth(size_t depth, uint32_t line);

/// A YAML or JSON document as a tree with line numbers. Aliases and merge keys are resolved; the depth and
/// the size with aliases expanded are bounded.
class YamlDocument {
 public:
  /// Throws LineError, in which `format` names the syntax that the user meant to write.
  explicit YamlDocument(std::string_view text, std::string_view format = "YAML");
  YamlDocument(const YamlDocument&) = delete;

  const YamlNode& get_root() const { return *root_; }

 private:
  std::deque<YamlNode> nodes_;
  const YamlNode* root_ = nullptr;
};

}  // namespace throng
