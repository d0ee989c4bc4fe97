#pragma once

#include <map>
#include <osmium/io/file.hpp>
#include <osmium/osm/object.hpp>

namespace throng {

/// Finds the superseded objects of a file with several versions, such as a history file or merged extracts.
class ObjectVersions {
 public:
  /// Reads all of `file`.
  explicit ObjectVersions(const osmium::io::File& file);

  /// Whether the file has a newer version of `object`; false if `object` has no version.
  bool is_superseded(const osmium::OSMObject& object) const;

 private:
  /// Only of the objects with several versions.
  std::map<std::pair<osmium::item_type, int64_t>, uint32_t> newest_versions_;
};

}  // namespace throng
