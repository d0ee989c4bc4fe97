#pragma once

#include "importer/osm/walk_layout.h"

namespace throng {

/// The walkable area of each floor that has one.
using FloorAreas = std::map<Floor, Area>;

/// Merges the pieces of `layout` with the areas of `map`. Fences divide both, except at their gaps.
FloorAreas merge_floors(const OsmMap& map, const WalkLayout& layout, ThreadPool& pool);

}  // namespace throng
