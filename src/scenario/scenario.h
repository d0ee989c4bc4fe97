#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/types.h"
#include "scenario/area.h"
#include "scenario/object_section.h"
#include "spatial/coordinate_frame.h"
#include "spatial/geometry.h"

// A parsed scenario: references are indices, times are ticks, and geometry is valid and in world millimetres.

namespace throng {

/// What an error message needs to name an object of the scenario file.
struct ObjectName {
  std::string id;
  uint32_t line = 0;
};

/// A VALUE of the scenario format, in the units of the file.
struct Distribution {
  enum class Kind : uint8_t { kConstant, kUniform, kNormal, kLognormal };
  Kind kind = Kind::kConstant;
  /// The constant, the mean or the median.
  double center = 0;
  /// The standard deviation or sigma.
  double spread = 0;
  /// Finite bounds, for every kind.
  double min = 0;
  double max = 0;
};

struct LevelSpec {
  ObjectName name;
  int32_t elevation_mm = 0;
  Area walkable;
  /// A vertex of a polygon of the file that lies inside another, and so is no part of the outline.
  std::optional<Point2> covered_polygon;
  /// A vertex of a narrow hole of the file that lies outside its shell.
  std::optional<Point2> outer_obstacle;
};

struct ConnectorSpec {
  enum class Kind : uint8_t { kStairs, kRamp, kEscalator };
  struct End {
    uint32_t level = 0;
    Point2 edge[2];
  };
  ObjectName name;
  Kind kind = Kind::kStairs;
  End from;
  End to;
  /// Belt speed of an escalator, in m/s.
  double speed = 0.5;
  /// For stairs whose ends have equal elevations: 1 if they rise from `from` to `to`, -1 if they fall, or 0.
  int32_t incline = 0;
  /// As DoorSpec::flow_limit, at each end.
  std::optional<double> flow_limit;
};

struct DoorSpec {
  ObjectName name;
  uint32_t level = 0;
  Point2 line[2];
  /// Upper bound on the flow, in persons per metre of width and second.
  std::optional<double> flow_limit;
  /// Routes cross `line` from its right to its left only as a last resort.
  bool is_oneway = false;
};

/// An exit or a zone.
struct AreaSpec {
  ObjectName name;
  uint32_t level = 0;
  Area area;
  /// Exits only. As DoorSpec::flow_limit; the width is that of the border through which agents enter.
  std::optional<double> flow_limit;
  /// Exits only. The number of pedestrians that it admits before it closes.
  std::optional<uint32_t> capacity;
};

struct ProfileSpec {
  ObjectName name;
  /// Free speed in m/s.
  Distribution speed;
  /// Body radius in metres.
  Distribution radius;
  /// The share of its pedestrians that know only the queues of the room that they are in.
  double uninformed_share = 0;
};

struct ViaSpec {
  uint32_t zone = 0;
  /// Agents stay in the zone up to this tick; absent when they only pass through.
  std::optional<Tick> until;
};

/// A group (present at tick 0) or a source (born between `start` and `end`, or at their `departure`).
struct CohortSpec {
  ObjectName name;
  uint32_t level = 0;
  /// Empty for a group with `positions`.
  Area area;
  std::vector<Point2> positions;
  uint32_t count = 0;
  uint32_t profile = 0;
  /// Pre-movement time in seconds.
  Distribution start_delay;
  Tick start = 0;
  Tick end = 0;
  std::vector<ViaSpec> via;
  /// Sorted; empty means all exits.
  std::vector<uint32_t> exits;
  /// Sources only. Its people wait indoors for this many seconds, and then come out at origins.
  std::optional<Distribution> departure;
};

struct RoadSpec {
  ObjectName name;
  uint32_t level = 0;
  /// One polyline, or the parts of a multi-line; consecutive vertices differ.
  std::vector<std::vector<Point2>> lines;
  /// In the direction of the lines.
  uint32_t lane_count = 1;
  /// Against that direction, on a two-way road; absent when it equals `lane_count`.
  std::optional<uint32_t> backward_lane_count;
  /// In m/s.
  double speed_limit = 13.9;
  bool is_oneway = false;
  /// Both directions share one lane.
  bool is_single_track = false;
  /// At a junction, the higher has right of way.
  int32_t priority = 0;
  /// It is one-way, and has right of way over the roads that enter it.
  bool is_roundabout = false;
};

enum class DrivingSide : uint8_t { kRight, kLeft };

struct SignalPhaseSpec {
  /// The roads whose vehicles have green; empty when all have red.
  std::vector<uint32_t> roads;
  uint32_t duration_seconds = 0;

  bool operator==(const SignalPhaseSpec&) const = default;
};

/// Replaces the default control of the junction nearest to `at`.
struct JunctionSpec {
  enum class Control : uint8_t { kSignal, kPriority, kZipper };
  ObjectName name;
  uint32_t level = 0;
  Point2 at;
  Control control = Control::kSignal;
  /// kPriority only: the roads that have right of way, and those that give way.
  std::vector<uint32_t> major_roads;
  std::vector<uint32_t> minor_roads;
  /// kSignal only; empty for an actuated signal.
  std::vector<SignalPhaseSpec> phases;
  uint32_t offset_seconds = 0;
};

/// Forbids driving from `from_road` over `via_roads` into `to_road`.
struct TurnRestrictionSpec {
  ObjectName name;
  uint32_t from_road = 0;
  std::vector<uint32_t> via_roads;
  uint32_t to_road = 0;
  /// Selects the nearest of the vertices at which `from_road` meets the next road.
  std::optional<Point2> at;
  /// Forbids every other turn from `from_road` there instead.
  bool is_only = false;
};

/// Pedestrians cross the road at `at` at right angles.
struct CrossingSpec {
  ObjectName name;
  uint32_t level = 0;
  Point2 at;
};

struct VehicleFlowSpec {
  ObjectName name;
  uint32_t count = 0;
  Point2 from;
  /// Absent when the vehicles leave by `exits`.
  std::optional<Point2> to;
  Tick start = 0;
  Tick end = 0;
  /// Sorted; empty means all exits.
  std::vector<uint32_t> exits;
};

struct EventSpec {
  uint32_t line = 0;
  Tick tick = 0;
  /// ID of an exit, door, connector or road.
  std::string target_id;
  bool is_close = true;
};

struct Scenario {
  /// The file, as the user named it.
  std::filesystem::path path;
  /// Of the text and of every file that it references, as they were parsed; zero for a generated scenario.
  Hash128 input_hash;
  std::string name;
  uint64_t seed = 0;
  Tick duration = 0;
  CoordinateFrame frame;
  /// The EPSG code of the declared projection, or 0.
  uint32_t projected_crs = 0;
  std::vector<LevelSpec> levels;
  std::vector<ConnectorSpec> connectors;
  std::vector<DoorSpec> doors;
  std::vector<AreaSpec> exits;
  std::vector<AreaSpec> zones;
  /// Includes the default profile.
  std::vector<ProfileSpec> profiles;
  std::vector<CohortSpec> groups;
  std::vector<CohortSpec> sources;
  DrivingSide driving_side = DrivingSide::kRight;
  std::vector<RoadSpec> roads;
  std::vector<JunctionSpec> junctions;
  std::vector<TurnRestrictionSpec> turn_restrictions;
  std::vector<CrossingSpec> crossings;
  std::vector<VehicleFlowSpec> vehicles;
  /// In file order.
  std::vector<EventSpec> events;
};

/// Calls `visit(section, specs)` for each section whose objects events can close, in the order of
/// ClosableLayout.
template <typename Visitor>
void visit_closable_sections(const Scenario& scenario, const Visitor& visit) {
  visit(kExitSection, scenario.exits);
  visit(kDoorSection, scenario.doors);
  visit(kConnectorSection, scenario.connectors);
  visit(kRoadSection, scenario.roads);
}

inline constexpr std::string_view kDefaultProfileId = "adult";

/// The duration of a scenario that states none.
inline constexpr Tick kDefaultScenarioDuration = 86'400 * kTicksPerSecond;

/// The profile `adult`, which also supplies the keys that another profile omits.
ProfileSpec make_default_profile();

/// Reads and validates a scenario file. Throws one InputError that lists the errors, a line each.
Scenario load_scenario(const std::filesystem::path& path);

/// As load_scenario, from `text`; `path` names the text in errors and locates the files that it references.
Scenario parse_scenario(const std::string& text, const std::filesystem::path& path = "scenario.yaml");

/// "FILE:LINE: 'ID'", the prefix of an error about `name`.
std::string describe_object(const Scenario& scenario, const ObjectName& name);

/// "(X, Y)" in the coordinates of the scenario file.
std::string describe_point(const Scenario& scenario, const Point2& point);

}  // namespace throng
