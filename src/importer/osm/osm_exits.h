#pragma once

#include "importer/osm/osm_map.h"

namespace throng {

struct ExitSite {
  /// Such as "west Basse Corniche" or "station Monaco"; not unique.
  std::string name;
  Point2 point;
  /// Of the way at `point`.
  double width_m = 0;
};

/// The points of `walkable`, at least one, at which people leave the map: where main roads end, where streets
/// run off the extract, and terminals. A map with few of these also gets its outermost points.
std::vector<ExitSite> choose_exit_sites(const OsmMap& map, const Area& walkable);

}  // namespace throng
