#pragma once

#include <optional>
#include <osmium/io/file.hpp>
#include <string>

namespace throng {

/// Checks an XML extract for Overpass's report of an incomplete answer, and throws InputError if it has one.
/// If the file has elements that libosmium refuses or misreads, returns it as plain OSM XML: the geometry
/// inside a relation's members becomes ways, and the objects that an editor deleted become invisible.
std::optional<std::string> normalize_overpass_xml(const osmium::io::File& file);

}  // namespace throng
