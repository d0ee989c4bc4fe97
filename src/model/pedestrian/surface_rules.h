#pragma once

#include <algorithm>

#include "model/pedestrian/parameters.h"
#include "spatial/plane.h"
#include "world/mesh.h"

namespace throng {

/// The constants of the forward step that depend on the surface; parameters.h describes them.
struct SurfaceRules {
  float standing_gap_mm = kStandingGapMm;
  float inverse_time_gap = 1 / kTimeGapTicks;
  float crowd_slowdown = kCrowdSlowdown;
  /// 1 where pressure from behind raises the step, and otherwise 0.
  float rear_pressure_share = 1;
};

inline SurfaceRules compute_surface_rules(const Surface& surface) {
  if (surface.kind == Surface::Kind::kEscalator) return {.crowd_slowdown = 0};
  if (surface.kind != Surface::Kind::kStairs) return {};
  const float run_mm = compute_length(compute_offset(surface.from_edge[0], surface.to_edge[0]) +
                                      compute_offset(surface.from_edge[1], surface.to_edge[1])) /
                       2;
  const float shortness = kShortFlightMm / std::max(run_mm, kMinFlightMm);
  return {.standing_gap_mm = kStairsStandingGapMm,
          .inverse_time_gap = 1 / (kStairsTimeGapTicks * (1 + shortness * shortness)),
          .crowd_slowdown = 0,
          .rear_pressure_share = 0};
}

}  // namespace throng
