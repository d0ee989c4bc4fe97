#pragma once

#include "importer/osm/osm_map.h"
#include "scenario/scenario.h"

namespace throng {

/// The side that most of the roundabouts and dual carriageways of `roads` show; the right
/// if there are none.
DrivingSide infer_driving_side(std::span<const OsmWay> roads, ImportSummary& summary);

}  // namespace throng
