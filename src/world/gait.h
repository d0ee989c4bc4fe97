#pragma once

#include "spatial/heading.h"
#include "world/mesh.h"

// The rules of connectors, which both movement and route choice follow.

namespace throng {

/// Horizontal speed on stairs, relative to the free speed.
inline constexpr float kStairsUpFactor = 0.42F;
inline constexpr float kStairsDownFactor = 0.54F;

/// A step that changes the elevation by more is shortened.
inline constexpr int32_t kMaxClimbMm = 500;

/// How a surface changes the free step of the pedestrians on it.
struct Gait {
  /// Points up the slope; zero on a level.
  FloatVector uphill;
  /// From the free speed in mm/s to the horizontal step in mm.
  float uphill_factor = 1.0F / kTicksPerSecond;
  float downhill_factor = 1.0F / kTicksPerSecond;
  /// The step on an escalator, where pedestrians stand.
  float belt_step_mm = 0;

  float compute_free_step(uint16_t speed_mm_per_s, const FloatVector& direction) const {
    const bool is_uphill = direction.x * uphill.x + direction.y * uphill.y > 0;
    // An index, because a branch would be unpredictable.
    const float factors[] = {downhill_factor, uphill_factor};
    return static_cast<float>(speed_mm_per_s) * factors[static_cast<int>(is_uphill)] + belt_step_mm;
  }
};

/// The horizontal offset from the middle of the `from` edge of `connector` to that of its `to` edge.
FloatVector compute_axis(const Surface& connector);

Gait compute_gait(const Surface& surface);

/// Whether the portal `edge` between `connector` and a level is at the connector's `to` end.
bool is_at_to_end(const Surface& connector, const Edge& edge);

/// Whether the portal `edge` from `source` to `target` leads onto the `to` end or off the `from` end of an
/// escalator.
inline bool opposes_escalator(const Surface& source, const Surface& target, const Edge& edge) {
  return &source != &target && ((source.kind == Surface::Kind::kEscalator && !is_at_to_end(source, edge)) ||
                                (target.kind == Surface::Kind::kEscalator && is_at_to_end(target, edge)));
}

}  // namespace throng
