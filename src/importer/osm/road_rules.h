#pragma once

#include "importer/osm/osm_map.h"
#include "scenario/scenario.h"

// The rules of the road at a map's junctions. `roads` is the result of list_roads, and the specs refer to it
// by index. They have no level, and their IDs are not unique.

namespace throng {

struct OsmJunction {
  JunctionSpec spec;
  Floor floor = 0;
};

/// The junctions with signals, stop signs or give-way signs, on them or on their approaches.
std::vector<OsmJunction> list_junction_controls(const OsmMap& map, std::span<const OsmWay> roads,
                                                ImportSummary& summary);

struct OsmCrossing {
  CrossingSpec spec;
  Floor floor = 0;
};

/// The nodes of `roads` that are tagged as crossings, or that a path across the road shares.
std::vector<OsmCrossing> list_pedestrian_crossings(const OsmMap& map, std::span<const OsmWay> roads);

std::vector<TurnRestrictionSpec> list_turn_restrictions(const OsmMap& map, std::span<const OsmWay> roads,
                                                        ImportSummary& summary);

}  // namespace throng
