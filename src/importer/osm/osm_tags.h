#pragma once

#include "importer/osm/tag_reader.h"

namespace throng {

/// Absent for an unsupported value of `highway`.
std::optional<WayProperties> parse_way_tags(const TagReader& tags);

NodeProperties parse_node_tags(const TagReader& tags);

/// What a closed way or a multipolygon is, whatever its access; absent when it is no area for pedestrians.
std::optional<OsmArea::Kind> get_area_kind(const TagReader& tags);

/// The area without its geometry; absent when pedestrians may not use it.
std::optional<OsmArea> parse_area_tags(const TagReader& tags, OsmArea::Kind kind);

/// Whether a way is a barrier that pedestrians cannot cross.
bool is_fence(const TagReader& tags);

/// Whether a way may be a street, a path, a platform or a pier.
bool is_route(const TagReader& tags);

std::optional<OsmTerminal::Kind> get_terminal_kind(const TagReader& tags);

}  // namespace throng
