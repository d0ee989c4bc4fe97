#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "spatial/coordinate_frame.h"
#include "spatial/geometry.h"
#include "world/hazard_grid.h"
#include "world/household_row.h"
#include "world/service.h"

namespace throng {

/// A connector cuts a level where it is less than this above or below it. A catalog's shapes are uncut.
inline constexpr double kHeadroomMm = 2000;

/// What readers of a run need to know of its world. Its serialized form is a stored format, and is
/// independent of the world file's other sections, which only the same model version reads.
struct Catalog {
  struct Level {
    std::string id;
    int32_t elevation_mm = 0;
  };
  struct Cohort {
    std::string id;
    /// Of agents.
    uint32_t count = 0;
    /// The persons in its cars besides the first of each.
    uint32_t passenger_count = 0;
    /// Only for households: the evacuation zone, or kNoIndex if there are none, and the ID of the mode.
    uint32_t zone = kNoIndex;
    std::string mode;

    bool is_households() const { return !mode.empty(); }
    uint32_t count_persons() const { return count + passenger_count; }
  };
  struct Hazard {
    std::string id;
    HazardGrid grid;
    /// Ascending.
    std::vector<uint32_t> levels;
  };
  /// A train, shuttle or lift.
  struct Service {
    std::string id;
    ServiceKind kind = ServiceKind::kTrain;
    /// Of its exit, shuttle or lift.
    uint32_t index = 0;
    /// The persons of one train, bus or cabin; 0 for no limit.
    uint32_t capacity = 0;
    /// Its index in RunDefinition::start_ticks and among the closables, or kNoIndex.
    uint32_t startable = kNoIndex;
    uint32_t closable = kNoIndex;
    /// Trains only.
    Tick headway_ticks = 0;
    Tick dwell_ticks = 0;
    /// Its buses or its cabin have consecutive IDs.
    EntityId first_carrier_id = 0;
    uint32_t carrier_count = 0;

    uint64_t get_tally_index() const { return make_service_index(kind, index); }
  };
  /// The outline of a scenario object: closed rings for areas, open polylines for lines.
  struct Shape {
    enum class Kind : uint8_t {
      kLevel,
      kConnector,
      kExit,
      kZone,
      kDoor,
      kRoad,
      kEvacuationZone,
      kMeasuredArea,
      kMeasuredLine,
      /// Its landing.
      kLift,
      /// Its stops and its destination.
      kShuttle
    };
    Kind kind = Kind::kLevel;
    std::string id;
    uint32_t level = 0;
    /// Shells are counter-clockwise and are followed by their holes, which are clockwise.
    std::vector<std::vector<Point3>> rings;

    bool is_line() const { return kind == Kind::kDoor || kind == Kind::kRoad || kind == Kind::kMeasuredLine; }
  };

  std::string name;
  CoordinateFrame frame;
  /// Contains every position that an entity can have.
  Box3 bounds;
  std::vector<Level> levels;
  std::vector<std::string> exit_ids;
  /// By exit, with 0 for no limit; empty if no exit has a capacity.
  std::vector<uint32_t> exit_capacities;
  std::vector<std::string> door_ids;
  /// Groups, then sources, then vehicle flows; indexed by the Entity::cohort of an agent or an origin.
  std::vector<Cohort> cohorts;
  std::vector<Shape> shapes;
  /// The EPSG code of the scenario's projection, or 0 if it declares none.
  uint32_t projected_crs = 0;
  std::vector<std::string> evacuation_zone_ids;
  /// The census rows that have persons in the evacuation area, ascending by ID.
  std::vector<HouseholdRow> household_rows;
  /// By exit, the cars that it admits, with 0 for no limit; empty if no exit has `parking`.
  std::vector<uint32_t> exit_parking_counts;
  std::vector<Hazard> hazards;
  std::vector<Service> services;

  /// Zero for an exit without a capacity.
  uint32_t get_exit_capacity(uint32_t exit) const {
    return exit_capacities.empty() ? 0 : exit_capacities[exit];
  }

  /// The lift or shuttle of a cabin or bus. Throws CorruptDataError if there is none.
  const Service& find_carrier_service(EntityId carrier_id) const;

  /// The births of all cohorts.
  uint64_t count_agents() const;

  /// The persons of all cohorts.
  uint64_t count_persons() const;

  /// The persons in an agent, or still at home at an origin; zero for any other entity.
  uint32_t count_persons(const Entity& entity) const { return count_stored_persons(household_rows, entity); }
};

/// In the order of the scenario.
std::vector<const Catalog::Shape*> list_shapes(const Catalog& catalog, Catalog::Shape::Kind kind);

Bytes serialize_catalog(const Catalog& catalog);

/// Throws CorruptDataError.
Catalog parse_catalog(ByteSpan bytes);

/// As parse_catalog, but leaves `shapes` empty, which are nearly all of the bytes.
Catalog parse_catalog_header(ByteSpan bytes);

}  // namespace throng
