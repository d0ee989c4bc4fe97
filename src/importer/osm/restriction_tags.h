#pragma once

#include <osmium/osm/relation.hpp>

#include "importer/osm/tag_reader.h"

namespace throng {

/// A restriction for each pair of a `from` and a `to` member, if `relation` restricts the turns of cars.
std::vector<OsmRestriction> parse_restriction(const osmium::Relation& relation, const TagReader& tags);

}  // namespace throng
