#pragma once

#include <optional>
#include <osmium/osm/object.hpp>
#include <string_view>

#include "importer/osm/osm_map.h"

namespace throng {

using TagKeys = std::initializer_list<std::string>;

/// Reads the tags of one map object, and notes each value that it cannot use as it is.
class TagReader {
 public:
  TagReader(const osmium::OSMObject& object, ImportSummary& summary) : object_(object), summary_(summary) {}

  /// Empty when the tag is absent.
  std::string_view get_value(const std::string& key) const;

  /// The first of `keys` that is present; empty when none is.
  std::string find_key(TagKeys keys) const;

  /// An empty string in `values` matches an absent tag.
  bool has_value(const std::string& key, std::initializer_list<std::string_view> values) const;

  /// Whether `key` is present and not "no".
  bool is_set(const std::string& key) const { return !has_value(key, {"", "no"}); }

  bool is_relation() const { return object_.type() == osmium::item_type::relation; }

  /// Notes `message` for the object, with the tag `key` unless that is empty.
  void add_note(const std::string& message, const std::string& key = "") const;

  /// The first valid one of `keys`, in metres; the least of several values or of a range.
  std::optional<double> read_width(TagKeys keys) const;

  /// In km/h; the least of several values.
  std::optional<double> read_speed(const std::string& key) const;

  std::optional<uint32_t> read_count(const std::string& key) const;

  /// As read_count, but the number may have thousands separators.
  std::optional<uint32_t> read_large_count(const std::string& key) const;

  /// Whether the first valid one of `keys`, which go from specific to general, allows passage.
  std::optional<bool> read_access(TagKeys keys) const;

  /// From `level`, or else `layer`, `bridge` and `tunnel`.
  FloorRange read_floors() const;

 private:
  std::optional<double> read_minimum(const std::string& key, char separator,
                                     std::optional<double> (*parse)(std::string_view)) const;

  std::optional<uint32_t> round_count(const std::string& key, std::optional<double> count) const;

  const osmium::OSMObject& object_;
  ImportSummary& summary_;
};

}  // namespace throng
