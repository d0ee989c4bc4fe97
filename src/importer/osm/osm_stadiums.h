#pragma once

#include "importer/osm/walk_layout.h"

namespace throng {

struct WalledStadium {
  const OsmArea* area = nullptr;
  Area inside;
  /// The stadiums that are mapped in `area`, such as its building or its stands, in descending order of size.
  std::vector<const OsmArea*> parts;
  /// Of `area`, or else of its `parts`.
  std::optional<double> capacity;
  /// On the ground floor; their levels and IDs are not set.
  std::vector<DoorSpec> gates;
};

/// Adds each stadium to the ground floor of `layout` as a walled area. Its gates are at its mapped entrances,
/// or else face the nearest ways, and a corridor leads from each to a way.
std::vector<WalledStadium> add_stadiums(const OsmMap& map, WalkLayout& layout, ImportSummary& summary);

}  // namespace throng
