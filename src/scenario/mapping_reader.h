#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/yaml_document.h"

namespace throng {

/// Collects the errors of one file, so that the user sees them all at once.
class ErrorList {
 public:
  explicit ErrorList(std::filesystem::path path) : path_(std::move(path)) {}

  /// Calls throw_if_any when the list has grown too long to be read.
  void add_error(uint32_t line, std::string message);

  size_t get_error_count() const { return errors_.size(); }

  /// Throws one InputError with a line "FILE:LINE: MESSAGE" for each error, in file order.
  void throw_if_any();

 private:
  std::filesystem::path path_;
  std::vector<std::pair<uint32_t, std::string>> errors_;
};

/// Reads the keys of one YAML mapping. It records a fault and continues with the next key.
class MappingReader {
 public:
  /// Converts a value; may throw LineError.
  using ValueParser = std::function<void(const YamlNode& value)>;
  using Body = std::function<void(MappingReader& reader)>;

  /// Calls `body`, which asks for every valid key, then reports the duplicate and unknown keys of `node`.
  /// `prefix` starts each message. Returns whether there was no fault.
  static bool read_mapping(ErrorList& errors, const YamlNode& node, std::string prefix, const Body& body);

  /// As read_mapping, for `node` inside the value that is being parsed.
  bool read_nested(const YamlNode& node, const Body& body);

  /// Calls `parse` if `key` has a value. Returns whether it did so without a fault.
  bool read_optional(std::string_view key, const ValueParser& parse);

  /// As read_optional, and an absent value is a fault.
  bool read_required(std::string_view key, const ValueParser& parse);

  bool has_value(std::string_view key) const;

  /// Records a fault of the mapping as a whole.
  void add_error(std::string_view message);

  uint32_t get_line() const { return node_.line; }
  void set_prefix(std::string prefix) { prefix_ = std::move(prefix); }

  /// "PREFIX: KEY: " for the value that is being parsed.
  std::string get_value_prefix() const;

 private:
  MappingReader(ErrorList& errors, const YamlNode& node, std::string prefix)
      : errors_(errors), node_(node), prefix_(std::move(prefix)) {}

  void check_keys();

  ErrorList& errors_;
  const YamlNode& node_;
  std::string prefix_;
  std::vector<std::string_view> valid_keys_;
};

}  // namespace throng
