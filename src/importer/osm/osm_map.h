#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "scenario/area.h"
#include "spatial/coordinate_frame.h"

namespace throng {

/// What the tags of a way say about its use.
struct WayProperties {
  std::string name;
  /// 0 for paths, 1 for service roads, 2 for minor roads and 3 for main roads.
  int rank = 0;
  bool is_walkable = false;
  bool is_steps = false;
  bool is_drivable = false;
  /// A tunnel or a bridge that only vehicles use.
  bool is_grade_separated = false;
  /// Pavements included.
  double width_m = 0;
  /// Per direction.
  uint32_t lane_count = 1;
  /// In m/s.
  double speed_limit = 0;
  /// 1 when traffic follows the order of the nodes, -1 when it opposes it, 0 for both directions.
  int direction = 0;
};

/// A run of the nodes of a way that are all in the extract.
struct OsmWay {
  int64_t id = 0;
  WayProperties properties;
  /// Two or more, of which consecutive ones differ.
  std::vector<Point2> points;
  /// Whether the way continues beyond the extract at its first and at its last point.
  bool is_clipped[2] = {};
};

struct OsmStadium {
  std::string name;
  Area outline;
};

/// A railway station or a ferry terminal.
struct OsmTerminal {
  std::string name;
  Point2 point;
};

/// The parts of an extract that concern an evacuation, in world millimetres.
struct OsmMap {
  CoordinateFrame frame;
  std::vector<OsmWay> ways;
  /// They may overlap.
  std::vector<Polygon> squares;
  std::vector<OsmStadium> stadiums;
  std::vector<OsmTerminal> terminals;
};

/// Reads an OpenStreetMap file in any order, in the format that its name's suffix gives. Throws InputError.
OsmMap read_osm_map(const std::filesystem::path& path);

}  // namespace throng
