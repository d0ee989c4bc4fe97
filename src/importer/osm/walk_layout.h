#pragma once

#include <map>

#include "base/thread_pool.h"
#include "importer/osm/walk_network.h"
#include "scenario/scenario.h"

namespace throng {

/// The polygons that make up one floor. They may overlap.
struct FloorPieces {
  /// The ways, and their joints.
  Area strips;
  /// The gates of fences, and those parts of `strips` that pass through fences.
  Area fence_gaps;
  /// Connectors, barriers and walls.
  Area cuts;
  /// Those of `cuts` that close or narrow a way.
  Area barriers;
  /// In front of connectors; walkable whatever `cuts` covers.
  Area landings;
};

struct OsmConnector {
  /// Its levels are not set, and its ID is not unique.
  ConnectorSpec spec;
  Floor floors[2] = {};
  /// A point of the landing at `from`, and at `to`.
  Point2 landings[2];
};

struct WalkLayout {
  std::map<Floor, FloorPieces> floors;
  std::vector<OsmConnector> connectors;
};

/// Turns the edges of `network` into strips on floors, with connectors where they change floors or are steps,
/// and with cuts at barriers. It may move a node to the floor of another of its edges, and narrow steps.
WalkLayout lay_out_network(const OsmMap& map, WalkNetwork& network, ImportSummary& summary, ThreadPool& pool);

}  // namespace throng
