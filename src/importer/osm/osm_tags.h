#pragma once

#include <optional>
#include <osmium/osm/tag.hpp>

#include "importer/osm/osm_map.h"

namespace throng {

/// Absent for a way on which nobody walks or drives.
std::optional<WayProperties> parse_way_tags(const osmium::TagList& tags);

/// Whether the tags of a closed way or a multipolygon describe an open space for pedestrians.
bool is_square(const osmium::TagList& tags, bool is_relation);

bool is_stadium(const osmium::TagList& tags);

/// "station NAME" for a main-line railway station, "ferry NAME" for a ferry terminal; otherwise absent.
std::optional<std::string> get_terminal_name(const osmium::TagList& tags);

}  // namespace throng
