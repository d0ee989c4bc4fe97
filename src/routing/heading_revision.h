#pragma once

#include <array>
#include <cmath>

#include "routing/route_state.h"
#include "spatial/heading.h"
#include "spatial/plane.h"

// When a revision changes a heading, and how long that heading lasts.

namespace throng {

/// Whether a pedestrian with `state` and `heading` keeps it instead of turning to `direction`.
inline bool is_heading_kept(RouteState state, Angle heading, Angle direction) {
  // By crowding: the error of the heading that is left uncorrected.
  constexpr std::array<Angle, 4> kHeadingTolerances = {200, 400, 600, 700};
  return state.is_walking != 0 &&
         std::abs(wrap_angle(direction - heading)) <= kHeadingTolerances[state.crowding];
}

/// Whether `agent`, which has not been turned in this step, walks alone near its free speed, and takes no
/// step to the side.
inline bool is_undisturbed(const Entity& agent, RouteState state) {
  constexpr float kMaxSidestepMm = 3;
  constexpr int32_t kMinSpeedPercent = 80;
  const FloatVector step = {static_cast<float>(agent.vx), static_cast<float>(agent.vy)};
  return state.crowding == 0 && !is_slower_than(agent, kMinSpeedPercent) &&
         std::abs(compute_cross(get_heading_vector(agent.heading), step)) <= kMaxSidestepMm;
}

/// The share of Steering::straight_distance_mm that `agent` may cover between revisions.
inline float get_straight_share(const Entity& agent, RouteState state) {
  return is_undisturbed(agent, state) && state.is_in_zone == 0 ? 1 : 0.5F;
}

}  // namespace throng
