#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "world/barriers.h"
#include "world/closures.h"
#include "world/doors.h"
#include "world/entity.h"
#include "world/world.h"

namespace throng {

/// How a barrier acts on a pedestrian on its left.
enum class Passability : uint8_t {
  kOpen,
  /// A door segment with a flow limit: passable with a grant.
  kLimited,
  /// Impassable but transparent: the entry of a closed connector, or an escalator against its direction.
  kBlocked,
  /// A wall or a closed door.
  kWall,
};

/// The outcome of following a step through the mesh.
struct MeshWalk {
  /// The cell of the step's end; kNoIndex when the step would cross an impassable edge.
  uint32_t cell = kNoIndex;
  /// A cell of each set of exits that the step enters, in order. It can pass through a thin exit.
  std::array<uint32_t, 4> exit_cells{};
  /// For each of them, a point of the portal through which the step enters it.
  std::array<Point2, 4> exit_entries{};
  uint32_t exit_cell_count = 0;
};

/// The squared distance from `point` to the segment.
double compute_squared_segment_distance(const Point2& point, const Point2& start, const Point2& end);

/// The walkable space during one step.
class Terrain {
 public:
  Terrain(const World& world, const BarrierIndex& barriers, const Doors& doors, const ClosureState& closures);

  const Mesh& get_mesh() const { return mesh_; }
  const BarrierIndex& get_barriers() const { return barriers_; }
  const Doors& get_doors() const { return doors_; }

  bool is_in_exit(uint32_t cell) const { return mesh_.is_in_exit(cell, exit_count_); }

  bool is_wall(const DoorSegment& segment) const { return doors_.is_wall(mesh_, closures_, segment); }

  /// `barrier` belongs to `surface`.
  Passability classify_barrier(uint32_t surface, const Barrier& barrier) const {
    if (barrier.portal_edge != kNoIndex) return classify_edge(surface, mesh_.edges[barrier.portal_edge]);
    if (barrier.door_segment == kNoIndex) return Passability::kWall;
    const DoorSegment& segment = doors_.segments[barrier.door_segment];
    if (is_wall(segment)) return Passability::kWall;
    return segment.is_limited() ? Passability::kLimited : Passability::kOpen;
  }

  /// `edge` belongs to a cell of `surface`. Doors are no edges.
  Passability classify_edge(uint32_t surface, const Edge& edge) const;

  /// Follows the straight line from the position of `pedestrian` to `target`, whatever doors it crosses.
  MeshWalk walk_mesh(const Entity& pedestrian, const Point2& target) const;

  /// Calls `visit(segment)` for each closed door segment of `surface` that the line from `from` to `to`
  /// crosses.
  template <typename Visitor>
  void visit_closed_doors(uint32_t surface, const Point2& from, const Point2& to,
                          const Visitor& visit) const {
    if (!has_closed_doors_) return;
    barriers_.visit_barriers(surface, make_segment_box(from, to), [&](const Barrier& barrier) {
      if (barrier.door_segment == kNoIndex) return;
      const DoorSegment& door = doors_.segments[barrier.door_segment];
      if (barrier.start == door.start && is_wall(door) && door.is_crossed(from, to)) visit(door);
    });
  }

  /// Whether two nearby bodies can touch: their cells are connected close to the line between them, if
  /// necessary round a corner or across surfaces. Symmetric.
  bool can_bodies_touch(const Entity& first, int32_t first_radius_mm, const Entity& second,
                        int32_t second_radius_mm) const;

  /// Appends to `surfaces` every other surface that portals near `box` connect to those from index `first`
  /// on.
  void add_connected_surfaces(const Box2& box, size_t first, std::vector<uint32_t>& surfaces) const;

  /// can_bodies_touch uses only portals within half the bodies' distance, plus this, of their midpoint.
  static constexpr int32_t kDetourMm = 250;

 private:
  /// Whether a closed door keeps two bodies apart during a step.
  bool is_door_between(const Entity& first, int32_t first_radius_mm, const Entity& second,
                       int32_t second_radius_mm) const;

  const Mesh& mesh_;
  uint32_t exit_count_;
  const BarrierIndex& barriers_;
  const Doors& doors_;
  const ClosureState& closures_;
  bool has_closed_doors_;
};

}  // namespace throng
