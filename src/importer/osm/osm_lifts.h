#pragma once

#include "importer/osm/osm_parts.h"

namespace throng {

struct OsmLift {
  /// Its levels and its landing zone are not set, and its ID is not unique.
  LiftSpec spec;
  Floor floors[2] = {};
};

/// For each elevator of `map`: a lift in each direction between the floor that is nearest to the ground and
/// each other one on which it has a landing in `parts`.
std::vector<OsmLift> list_lifts(const OsmMap& map, const WalkNetwork& network, const PartGraph& parts,
                                ImportSummary& summary);

}  // namespace throng
