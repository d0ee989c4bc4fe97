#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "spatial/coordinate_frame.h"
#include "spatial/geometry.h"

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
    uint32_t count = 0;
  };
  /// The outline of a scenario object: closed rings for areas, open polylines for doors and roads.
  struct Shape {
    enum class Kind : uint8_t { kLevel, kConnector, kExit, kZone, kDoor, kRoad };
    Kind kind = Kind::kLevel;
    std::string id;
    uint32_t level = 0;
    /// Shells are counter-clockwise and are followed by their holes, which are clockwise.
    std::vector<std::vector<Point3>> rings;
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
  /// Groups, then sources, then vehicle flows; indexed by Entity::cohort.
  std::vector<Cohort> cohorts;
  std::vector<Shape> shapes;
  /// The EPSG code of the scenario's projection, or 0 if it declares none.
  uint32_t projected_crs = 0;

  /// Zero for an exit without a capacity.
  uint32_t get_exit_capacity(uint32_t exit) const {
    return exit_capacities.empty() ? 0 : exit_capacities[exit];
  }

  /// The births of all cohorts.
  uint64_t count_agents() const;
};

Bytes serialize_catalog(const Catalog& catalog);

/// Throws CorruptDataError.
Catalog parse_catalog(ByteSpan bytes);

/// As parse_catalog, but leaves `shapes` empty, which are nearly all of the bytes.
Catalog parse_catalog_header(ByteSpan bytes);

}  // namespace throng
