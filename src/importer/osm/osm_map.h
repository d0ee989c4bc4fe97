#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "importer/osm/import_summary.h"
#include "scenario/area.h"
#include "spatial/coordinate_frame.h"

namespace throng {

/// A floor is identified by its elevation in millimetres.
using Floor = int32_t;

/// The height of one `level` or `layer`.
inline constexpr Floor kStoreyHeightMm = 4000;
inline constexpr double kMinPassageWidthM = 0.5;

/// The floor of an OpenStreetMap `level` or `layer`, in whole decimetres, so that 0.33 and 0.333 are one
/// floor.
Floor convert_level_to_floor(double level);

/// Such as "ground", "level 1" or "level minus 0.5".
std::string get_floor_name(Floor floor);

/// The floors that the tags of an object give it.
struct FloorRange {
  enum class Source : uint8_t { kDefault, kLayer, kLevel };
  Floor min = 0;
  Floor max = 0;
  Source source = Source::kDefault;
};

/// The use of a way by cars.
struct RoadProperties {
  /// In the order of the nodes, and against it. At most one is zero.
  uint32_t lane_counts[2] = {1, 1};
  bool is_single_track = false;
  /// In m/s.
  double speed_limit = 0;
  /// RoadSpec::priority.
  int32_t priority = 0;
  /// Part of a roundabout or of another traffic circle; only a roundabout has right of way.
  bool is_ring = false;
  bool is_roundabout = false;
};

/// What the tags of a way say about its use.
struct WayProperties {
  enum class Kind : uint8_t { kPath, kSteps, kEscalator };
  std::string name;
  /// 0 for paths, 1 for service roads, 2 for minor roads and 3 for main roads.
  int rank = 0;
  Kind kind = Kind::kPath;
  bool is_walkable = false;
  bool is_railway_platform = false;
  /// A pier, quay or breakwater, whose end leads into water.
  bool is_pier = false;
  /// A path across a road.
  bool is_crossing = false;
  /// Sidewalks included.
  double width_m = 0;
  /// How far the middle of that width lies to the left of the nodes, as with a sidewalk on one side.
  double offset_m = 0;
  bool is_width_tagged = false;
  FloorRange floors;
  /// 1 when the way rises in the order of its nodes, -1 when it falls, 0 when that is unknown.
  int incline = 0;
  /// 1 when an escalator runs in the order of its nodes, otherwise -1.
  int belt_direction = 1;
  std::optional<RoadProperties> road;
};

/// What the tags of a node say about passing it.
struct NodeProperties {
  enum class Control : uint8_t { kNone, kSignal, kGiveWay };
  Control control = Control::kNone;
  /// 1 when `control` applies in the order of the way's nodes, -1 when against it, 0 when that is unknown.
  int control_direction = 0;
  /// Pedestrians cross a road here.
  bool is_crossing = false;
  bool blocks_pedestrians = false;
  bool blocks_vehicles = false;
  bool is_elevator = false;
  /// Tagged with several levels.
  bool is_repeated = false;
  bool is_entrance = false;
  /// Mapped as the true end of a street.
  bool is_dead_end = false;
  /// A gate, door or other barrier that pedestrians pass.
  bool is_opening = false;
  /// The highest rank of the ways at the node that are closed to pedestrians and cars.
  std::optional<int> closed_way_rank;
  /// The clear width of a gate or a door.
  std::optional<double> opening_width_m;
  std::optional<Floor> floor;
};

/// A run of the nodes of a way that are all in the extract.
struct OsmWay {
  int64_t id = 0;
  WayProperties properties;
  /// Two or more, of which consecutive ones differ.
  std::vector<Point2> points;
  std::vector<int64_t> node_ids;
  /// Whether the way continues beyond the extract at its first and at its last point.
  bool is_clipped[2] = {};
};

/// "way ID".
std::string describe_way(const OsmWay& way);

struct OsmArea {
  enum class Kind : uint8_t { kSquare, kRailwayPlatform, kStadium };
  Kind kind = Kind::kSquare;
  std::string name;
  FloorRange floors;
  /// The seats of a stadium.
  std::optional<double> capacity;
  Area outline;
  Box2 box;
  /// The nodes of its rings.
  std::vector<std::pair<int64_t, Point2>> nodes;
};

/// A fence, wall or hedge.
struct OsmFence {
  Floor floor = 0;
  std::vector<Point2> points;
  std::vector<int64_t> node_ids;
};

struct OsmTerminal {
  enum class Kind : uint8_t { kStation, kFerry };
  Kind kind = Kind::kStation;
  std::string name;
  Point2 point;
};

struct OsmRestriction {
  /// The ID of its relation; the others are those of the members.
  int64_t id = 0;
  int64_t from_way = 0;
  std::optional<int64_t> via_node;
  std::vector<int64_t> via_ways;
  int64_t to_way = 0;
  /// Forbids every other turn instead.
  bool is_only = false;
};

/// The parts of an extract that concern an evacuation, in world millimetres.
struct OsmMap {
  CoordinateFrame frame;
  /// The bounds that the file declares, unless its ways contradict them.
  Area bounds;
  /// Whether ways run beyond `bounds`, so that a dead end inside them is a true one.
  bool has_complete_ways = false;
  std::vector<OsmWay> ways;
  /// The ways on which nobody walks; those for cars are also in `ways`.
  std::vector<OsmWay> closed_ways;
  /// Squares, corridors and platforms; they may overlap.
  std::vector<OsmArea> areas;
  std::vector<OsmArea> stadiums;
  std::vector<OsmFence> fences;
  std::vector<OsmTerminal> terminals;
  std::vector<OsmRestriction> restrictions;
  /// The tagged nodes of the ways, the fences and the stadiums.
  std::unordered_map<int64_t, NodeProperties> nodes;
  /// The new floor for each that replace_floor has moved.
  std::map<Floor, Floor> moved_floors;

  NodeProperties get_node_properties(int64_t id) const;

  /// Whether a square, corridor or platform on `floor` contains `point`.
  bool is_in_area(const Point2& point, Floor floor) const;

  /// Moves everything on `old_floor` to `new_floor`.
  void replace_floor(Floor old_floor, Floor new_floor);
};

/// Reads an OpenStreetMap file in any order, in the format that its name's suffix gives. Throws InputError.
OsmMap read_osm_map(const std::filesystem::path& path, ImportSummary& summary);

}  // namespace throng
