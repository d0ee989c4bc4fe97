#pragma once

#include <array>
#include <vector>

#include "base/thread_pool.h"
#include "routing/carriageway.h"
#include "world/mesh.h"

namespace throng {

/// The distance of a sidewalk's line from the kerb.
inline constexpr int32_t kSidewalkOffsetMm = 400;

/// Where the sidewalks of one level may be.
struct SidewalkSpace {
  const Mesh& mesh;
  const Carriageways& carriageways;
  uint32_t level = 0;
  /// The distance that the largest body's centre keeps from walls.
  float clearance_mm = 0;

  /// The parts of `ray` that are too near a wall, a connector, or a limited or one-way door.
  std::vector<RayInterval> list_obstructions(const PlaneRay& ray) const;
};

/// A straight piece of a line beside a kerb. It is walkable, and on no carriageway.
struct SidewalkLine {
  struct End {
    Point2 position;
    /// The line would go on into another carriageway.
    bool is_at_carriageway = false;
  };

  std::array<End, 2> ends;
  /// The unit vector away from its carriageway, and that carriageway's half width.
  FloatVector outward;
  int32_t half_width_mm = 0;
};

struct SidewalkLines {
  /// Along both sides of each carriageway, and round the outside of each bend and end.
  std::vector<SidewalkLine> lines;
  /// Where three or more carriageways meet, or two cross.
  std::vector<Point2> junctions;
};

SidewalkLines trace_sidewalk_lines(const SidewalkSpace& space, ThreadPool& pool);

}  // namespace throng
