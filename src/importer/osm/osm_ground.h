#pragma once

#include "importer/osm/osm_map.h"
#include "scenario/scenario.h"

namespace throng {

/// The walkable surface of a map, flattened to one level.
struct OsmGround {
  /// The largest connected part of the streets, paths, squares and stadiums, with the stairs.
  Area network;
  /// `network` without the stairs.
  Area walkable;
  /// Flat connectors on level 0; each has its way's ID, which is not unique.
  std::vector<ConnectorSpec> stairs;
  /// The insides of the stadiums that are part of `network`; each is walled, with gates to the nearest ways.
  std::vector<OsmStadium> stadiums;
  /// The size of the other connected parts, in square metres.
  double dropped_size = 0;
};

inline Area make_box_area(const Box2& box) {
  return {{{box.min, {box.max.x, box.min.y}, box.max, {box.min.x, box.max.y}}}};
}

/// Throws InputError when nothing is walkable.
OsmGround build_ground(const OsmMap& map);

}  // namespace throng
