#include "importer/osm/object_versions.h"

#include <algorithm>
#include <deque>
#include <osmium/io/reader.hpp>

namespace throng {

ObjectVersions::ObjectVersions(const osmium::io::File& file) {
  struct Entry {
    int64_t id = 0;
    osmium::item_type type = osmium::item_type::undefined;
    uint32_t version = 0;

    auto operator<=>(const Entry&) const = default;
  };
  std::deque<Entry> entries;
  osmium::io::Reader reader(file, osmium::osm_entity_bits::nwr);
  while (const osmium::memory::Buffer buffer = reader.read()) {
    for (const osmium::OSMObject& object : buffer.select<osmium::OSMObject>()) {
      if (object.version() != 0) entries.push_back({object.id(), object.type(), object.version()});
    }
  }
  reader.close();
  std::ranges::sort(entries);
  for (size_t i = 1; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    if (entry.id == entries[i - 1].id && entry.type == entries[i - 1].type && entry != entries[i - 1])
      newest_versions_[{entry.type, entry.id}] = entry.version;
  }
}

bool ObjectVersions::is_superseded(const osmium::OSMObject& object) const {
  const auto newest = newest_versions_.find({object.type(), object.id()});
  return newest != newest_versions_.end() && object.version() != 0 && object.version() < newest->second;
}

}  // namespace throng
