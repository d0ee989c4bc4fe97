#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/types.h"
#include "spatial/plane_geometry.h"
#include "world/closures.h"
#include "world/mesh.h"
#include "world/world_file.h"

// Doors are not part of the mesh, so an open door without a flow limit affects no cell, route or step.

namespace throng {

/// A straight piece of a door, or of the line on which a connector or an exit limits its flow.
struct DoorSegment {
  /// Whom the segment counts and limits. Doors::is_wall tells whether it stops everybody.
  enum class Scope : uint8_t {
    kEveryone,
    /// Those whom the exit of `exit_cell` would remove. The segment is on its border, with the exit on its
    /// right, and acts only in that direction.
    kLeaving,
    /// All others. The segment is inside that exit.
    kPassing,
  };

  /// Segments within kColorRangeMm of each other have different colors, unless they act as one.
  static constexpr int kColorCount = 15;
  static constexpr int32_t kColorRangeMm = 3500;

  Point2 start;
  Point2 end;
  /// The part that bodies cover when they cross it; it may be empty.
  std::array<Point2, 2> usable_line;
  uint32_t level = 0;
  /// The door of the scenario and its index among the closables; kNoIndex for a connector or an exit.
  uint32_t door = kNoIndex;
  uint32_t closable = kNoIndex;
  uint32_t exit_cell = kNoIndex;
  /// On a border between two exits: the cell on its left. It does not act on those who leave there.
  uint32_t source_cell = kNoIndex;
  /// The exit whose `flow_limit` it is; it does not act on those whom another exit removes. Otherwise
  /// kNoIndex.
  uint32_t exit = kNoIndex;
  /// The element of TokenCounters::buckets that limits its flow, or kNoIndex.
  uint32_t bucket = kNoIndex;
  /// A range of Doors::surfaces: its level, and the connectors that end near it.
  uint32_t first_surface = 0;
  uint32_t surface_count = 0;
  Scope scope = Scope::kEveryone;
  uint8_t color = 0;
  /// Whether both ends are on walls.
  bool is_between_walls = false;
  /// Whether agents can walk round its door, and the segment is more than a radius in front of that door.
  bool has_free_end = false;

  bool is_limited() const { return bucket != kNoIndex; }

  uint16_t get_color_bit() const { return static_cast<uint16_t>(1U << color); }

  Box2 get_box() const { return make_segment_box(start, end); }

  Point2 get_midpoint() const { return interpolate_point(start, end, 0.5); }

  /// The line belongs to its right side.
  bool is_on_left(const Point2& point) const { return compute_orientation(start, end, point) > 0; }

  /// Whether the line from `from` to `to` crosses the segment. One through the common end of two consecutive
  /// segments crosses exactly one of them.
  bool is_crossed(const Point2& from, const Point2& to) const {
    return is_on_left(from) != is_on_left(to) &&
           (compute_orientation(from, to, start) > 0) != (compute_orientation(from, to, end) > 0);
  }
};

/// The part of an exit between one of its doors and the border at which that door acts. While all doors that
/// span the border are closed, it is plain floor: it removes nobody, and the border stops nobody.
struct DoorFront {
  uint32_t exit = 0;
  /// Equal for the doors that span a border together.
  uint32_t group = 0;
  uint32_t closable = 0;
  /// A counter-clockwise rectangle.
  std::array<Point2, 4> corners;
};

struct Doors {
  static constexpr std::string_view kSegmentSection = "doors.segments";
  static constexpr std::string_view kSurfaceSection = "doors.surfaces";
  static constexpr std::string_view kFrontSection = "doors.fronts";

  explicit Doors(const WorldFile& file)
      : segments(file.get_section<DoorSegment>(kSegmentSection)),
        surfaces(file.get_section<uint32_t>(kSurfaceSection)),
        fronts(file.get_section<DoorFront>(kFrontSection)) {}

  std::span<const uint32_t> get_surfaces(const DoorSegment& segment) const {
    return surfaces.subspan(segment.first_surface, segment.surface_count);
  }

  /// Whether `point` of `cell` is in a DoorFront whose doors are all closed.
  bool is_in_closed_front(const Mesh& mesh, const ClosureState& state, uint32_t cell,
                          const Point2& point) const;

  /// Whether `segment` stops everybody. The line of a closed door does. A segment on the border of an exit
  /// does only where agents could otherwise leave in front of a closed door that they cannot walk round.
  bool is_wall(const Mesh& mesh, const ClosureState& state, const DoorSegment& segment) const {
    return state.is_closed(segment.closable) &&
           (segment.scope != DoorSegment::Scope::kLeaving || is_border_blocked(mesh, state, segment));
  }

  /// Along a Hilbert curve.
  std::span<const DoorSegment> segments;
  std::span<const uint32_t> surfaces;
  /// Ordered by exit, then by group.
  std::span<const DoorFront> fronts;

 private:
  bool is_border_blocked(const Mesh& mesh, const ClosureState& state, const DoorSegment& segment) const;
};

}  // namespace throng
