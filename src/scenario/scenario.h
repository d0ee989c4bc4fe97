#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/types.h"
#include "scenario/area.h"
#include "scenario/included_files.h"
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
  enum class Kind : uint8_t { kConstant, kUniform, kNormal, kLognormal, kCumulative };
  Kind kind = Kind::kConstant;
  /// The constant, the mean or the median.
  double center = 0;
  /// The standard deviation or sigma.
  double spread = 0;
  /// Finite bounds, for every kind.
  double min = 0;
  double max = 0;
  /// kCumulative only: values and the shares up to them. Neither decreases, and the shares run from 0 to 1.
  std::vector<std::pair<double, double>> curve;

  auto operator<=>(const Distribution&) const = default;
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
  /// Only the parser sees kLift.
  enum class Kind : uint8_t { kStairs, kRamp, kEscalator, kLift };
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

/// What lifts and shuttles share.
struct CarrierSpec {
  ObjectName name;
  /// Persons per cabin or bus.
  uint32_t capacity = 0;
  /// Per person, and also for alighting.
  uint32_t boarding_seconds = 1;
  uint32_t dwell_seconds = 0;
};

/// How far the landing of a lift extends in front of its door.
inline constexpr int32_t kLandingDepthMm = 1500;

/// A connector of the kind `lift`.
struct LiftSpec : CarrierSpec {
  /// Its level is walkable on the left of the edge.
  struct Door : ConnectorSpec::End {
    Point2 get_middle() const;
    /// `point`, moved by `distance_mm` at right angles to the edge, to its left.
    Point2 shift_to_front(const Point2& point, int32_t distance_mm) const;
  };

  LiftSpec() : CarrierSpec{.capacity = 2, .dwell_seconds = 15} {}

  Door from;
  Door to;
  uint32_t travel_seconds = 15;
  /// The zone in front of `from`, which the parser adds.
  uint32_t landing_zone = 0;
};

struct ShuttleSpec : CarrierSpec {
  ShuttleSpec() : CarrierSpec{.capacity = 60, .dwell_seconds = 300} {}

  /// Of buses.
  uint32_t count = 0;
  Point2 from;
  /// Zones.
  std::vector<uint32_t> stops;
  uint32_t to = 0;
  Tick start = 0;
  /// The parser appends its legs (CarrierService) to Scenario::vehicles, from this index on.
  uint32_t first_leg = 0;

  uint32_t get_leg_zone(uint32_t leg) const { return leg < stops.size() ? stops[leg] : to; }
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
  /// Exits only. The number of cars that it admits before it closes to them.
  std::optional<uint32_t> parking;
  /// Exits only. Its element of Scenario::trains if it has a timetable; `capacity` is then that of one train,
  /// and `flow_limit` is set.
  uint32_t train = kNoIndex;

  bool has_pedestrian_quota() const { return capacity || train != kNoIndex; }
  bool admits_vehicles() const { return !has_pedestrian_quota() || parking; }
};

/// The timetable of an exit.
struct TrainSpec {
  ObjectName name;
  uint32_t exit = 0;
  /// The first arrival.
  Tick start = 0;
  Tick headway = 0;
  Tick dwell = 0;
};

struct ProfileSpec {
  ObjectName name;
  /// Free speed in m/s.
  Distribution speed;
  /// Body radius in metres.
  Distribution radius;
  /// The share of its pedestrians that know only the queues of the room that they are in.
  double uninformed_share = 0;
  /// Its pedestrians use no stairs and no escalators.
  bool is_step_free = false;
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
  /// Whether its pedestrians take any exit while none of `exits` is open and reachable.
  bool has_fallback = true;
  /// The shuttle that its pedestrians take after `via`, or kNoIndex.
  uint32_t shuttle = kNoIndex;
  /// Sources only. Its people wait indoors for this many seconds, and then come out at origins.
  std::optional<Distribution> departure;
  /// Sources only. The element of Scenario::trains from which `per_arrival` of its people alight at each
  /// arrival, or kNoIndex. `level` and `area` are then those of its exit.
  uint32_t train = kNoIndex;
  uint32_t per_arrival = 0;
  /// It is a cohort of a ModeSpec. It has no area, and the compiler determines its count.
  bool is_households = false;
};

/// It has either an area or lines.
struct MeasurementSpec {
  ObjectName name;
  uint32_t level = 0;
  Area area;
  std::vector<std::vector<Point2>> lines;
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
  /// As CohortSpec::is_households. No vehicle starts at `from`.
  bool is_households = false;
  /// It has no vehicles of its own, and leads the buses of a shuttle to `to`.
  bool is_shuttle_leg = false;
};

struct EvacuationZoneSpec {
  ObjectName name;
  Area area;
  /// The order to evacuate. The departures of its households count from it.
  Tick start = 0;
};

struct CensusRow {
  /// For CensusSpec::describe_row.
  uint32_t number = 0;
  /// At least 1.
  uint32_t person_count = 0;
  /// Whether it is in an evacuation zone, or the scenario has none. Only then the other members are set.
  bool is_included = false;
  uint32_t zone = kNoIndex;
  /// Its point, or the centroid of `area`.
  Point2 center;
  Area area;
};

struct CensusSpec {
  std::string path;
  /// Whether the number of a row is its line, and not its position among the features.
  bool is_table = false;
  /// Of the rows that are points.
  int32_t radius_mm = 200'000;
  /// Those with persons, in file order.
  std::vector<CensusRow> rows;
  /// The numbers of the rows that are left out.
  std::vector<uint32_t> rows_without_count;
  std::vector<uint32_t> rows_without_geometry;

  /// Names the file and the row for a message.
  std::string describe_row(uint32_t number) const;
};

struct ModeSpec {
  std::string id;
  /// Those of one HouseholdsSpec add up to 1.
  double share = 0;
  bool is_vehicle = false;
  /// The index in Scenario::vehicles or Scenario::sources of its cohort in the first evacuation zone. Those
  /// of the other zones follow.
  uint32_t first_spec = 0;
};

struct HouseholdsSpec {
  ObjectName name;
  uint32_t level = 0;
  /// The mean number of persons.
  double size = 1;
  /// In seconds from the start of the evacuation zone.
  Distribution departure;
  std::vector<ModeSpec> modes;
  CensusSpec census;
};

struct ArrivalRaster;

struct HazardSpec {
  /// The hazard covers `area` from `delay` after its start.
  struct ArrivalArea {
    Area area;
    Tick delay = 0;
  };
  ObjectName name;
  Tick start = 0;
  /// Sorted, and not empty.
  std::vector<uint32_t> levels;
  int32_t cell_size_mm = 5000;
  bool is_blocking = false;
  bool is_catching = false;
  /// It has one of these two.
  std::vector<ArrivalArea> areas;
  std::shared_ptr<const ArrivalRaster> raster;
};

struct EventSpec {
  enum class Kind : uint8_t { kClose, kOpen, kStart, kContraflow };
  uint32_t line = 0;
  Tick tick = 0;
  /// The ID of a closable object, for kStart of a startable one, or for kContraflow a pattern of IDs.
  std::string target_id;
  Kind kind = Kind::kClose;
  /// kContraflow only: the roads that the pattern matches, and the point to which all their lanes lead.
  std::vector<uint32_t> roads;
  Point2 toward;

  bool is_close() const { return kind == Kind::kClose; }
};

/// The key of each EventSpec::Kind in the scenario file.
inline constexpr std::array<std::string_view, 4> kEventKeys = {"close", "open", "start", "contraflow"};

struct VariantSpec {
  ObjectName name;
  /// It has a `patch` or `remove`, and so a scenario of its own, which alone holds its events.
  bool has_patch = false;
  /// In file order; they are added to the scenario's.
  std::vector<EventSpec> events;
};

struct CohortSize {
  std::string id;
  uint32_t count = 0;
};

struct Scenario {
  /// The file, as the user named it.
  std::filesystem::path path;
  IncludedFiles included_files;
  /// The contents of the file; empty unless a variant has a patch.
  std::string text;
  /// Of the text and of every file that it references, as they were parsed; zero for a generated scenario.
  Hash128 input_hash;
  std::string name;
  uint64_t seed = 0;
  Tick duration = 0;
  CoordinateFrame frame;
  /// The EPSG code of the declared projection, or 0.
  uint32_t projected_crs = 0;
  std::vector<LevelSpec> levels;
  /// Without the lifts.
  std::vector<ConnectorSpec> connectors;
  std::vector<LiftSpec> lifts;
  std::vector<DoorSpec> doors;
  std::vector<AreaSpec> exits;
  std::vector<TrainSpec> trains;
  std::vector<AreaSpec> zones;
  std::vector<ShuttleSpec> shuttles;
  /// Includes the default profile.
  std::vector<ProfileSpec> profiles;
  std::vector<CohortSpec> groups;
  std::vector<CohortSpec> sources;
  DrivingSide driving_side = DrivingSide::kRight;
  std::vector<RoadSpec> roads;
  std::vector<JunctionSpec> junctions;
  std::vector<TurnRestrictionSpec> turn_restrictions;
  std::vector<CrossingSpec> crossings;
  std::vector<MeasurementSpec> measurements;
  std::vector<VehicleFlowSpec> vehicles;
  std::vector<EvacuationZoneSpec> evacuation_zones;
  std::vector<HouseholdsSpec> households;
  std::vector<HazardSpec> hazards;
  /// In file order.
  std::vector<EventSpec> events;
  std::vector<VariantSpec> variants;
  /// For the scenario of a variant with a patch: list_cohort_sizes of its baseline.
  std::vector<CohortSize> baseline_cohorts;
};

/// Calls `visit(section, specs)` for each section whose objects events can close, in the order of
/// ClosableLayout.
template <typename Visitor>
void visit_closable_sections(const Scenario& scenario, const Visitor& visit) {
  visit(kExitSection, scenario.exits);
  visit(kDoorSection, scenario.doors);
  visit(kConnectorSection, scenario.connectors);
  visit(kRoadSection, scenario.roads);
  visit(kConnectorSection, scenario.lifts);
  visit(kShuttleSection, scenario.shuttles);
}

/// Calls `visit(section, specs)` for each section whose objects have a `name` and a `start`, which an event
/// can replace. This order numbers the startables.
template <typename Visitor>
void visit_startable_sections(const Scenario& scenario, const Visitor& visit) {
  // The index of an evacuation zone is also its startable.
  visit(kEvacuationZoneSection, scenario.evacuation_zones);
  visit(kHazardSection, scenario.hazards);
  visit(kExitSection, scenario.trains);
  visit(kShuttleSection, scenario.shuttles);
}

/// The index in RunDefinition::start_ticks of the first object of `section`; the others follow in file order.
uint32_t find_first_startable(const Scenario& scenario, const ObjectSection& section);

/// The groups, sources and vehicle flows, in the order in which their agents are numbered.
std::vector<CohortSize> list_cohort_sizes(const Scenario& scenario);

inline constexpr std::string_view kDefaultProfileId = "adult";

/// The duration of a scenario that states none.
inline constexpr Tick kDefaultScenarioDuration = 86'400 * kTicksPerSecond;

/// The profile `adult`, which also supplies the keys that another profile omits.
ProfileSpec make_default_profile();

/// Reads and validates a scenario file. Throws one InputError that lists the errors, a line each.
Scenario load_scenario(const std::filesystem::path& path);

/// As load_scenario, from `text`; `path` names the text in errors and locates the files that it references.
Scenario parse_scenario(const std::string& text, const std::filesystem::path& path = "scenario.yaml");

/// The scenario of `variant`, which is one of `baseline` and has a patch. Its only variant is that one, with
/// its events and no patch.
Scenario parse_patched_scenario(const Scenario& baseline, const VariantSpec& variant);

/// "FILE:LINE: 'ID'", the prefix of an error about `name`.
std::string describe_object(const Scenario& scenario, const ObjectName& name);

/// "(X, Y)" in the coordinates of the scenario file.
std::string describe_point(const Scenario& scenario, const Point2& point);

}  // namespace throng
