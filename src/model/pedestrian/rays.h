#pragma once

#include "model/pedestrian/terrain.h"
#include "spatial/heading.h"

// Straight lines through the walkable space. They pass every edge that a pedestrian could, with a grant.

namespace throng {

struct MeshPoint {
  Point2 position;
  uint32_t cell = kNoIndex;
};

inline MeshPoint get_mesh_point(const Entity& pedestrian) {
  return {{pedestrian.position.x, pedestrian.position.y}, pedestrian.location};
}

struct RayEnd {
  float distance_mm = 0;
  bool is_blocked = false;
  /// Valid only if the ray is not blocked.
  MeshPoint point;
};

/// Follows the unit vector `direction` for at most `limit_mm`.
RayEnd cast_ray(const Terrain& terrain, const MeshPoint& start, const FloatVector& direction, float limit_mm);

/// Whether the line from `start` reaches `target` on `surface`, through at most one opening.
bool is_in_sight(const Terrain& terrain, const MeshPoint& start, const Point2& target, uint32_t surface);

}  // namespace throng
