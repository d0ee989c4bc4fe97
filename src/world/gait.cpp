#include "world/gait.h"

#include "spatial/plane.h"

namespace throng {

FloatVector compute_axis(const Surface& connector) {
  return (compute_offset(connector.from_edge[0], connector.to_edge[0]) +
          compute_offset(connector.from_edge[1], connector.to_edge[1])) *
         0.5F;
}

Gait compute_gait(const Surface& surface) {
  Gait gait;
  if (surface.kind == Surface::Kind::kLevel) return gait;
  const auto rise = static_cast<float>(surface.to_elevation_mm - surface.from_elevation_mm);
  const FloatVector axis = compute_axis(surface);
  const float squared_run = std::max(compute_dot(axis, axis), 1.0F);
  // With less, the step at the minimum speed would round to 0 mm.
  constexpr float kMinSlopeCosine = 0.2F;
  const float slope_cosine = std::max(std::sqrt(squared_run / (squared_run + rise * rise)), kMinSlopeCosine);
  gait.uphill = axis * (static_cast<float>(surface.incline) * std::max(std::abs(rise), 1.0F));
  if (surface.kind == Surface::Kind::kStairs) {
    gait.uphill_factor *= kStairsUpFactor;
    gait.downhill_factor *= kStairsDownFactor;
  } else if (surface.kind == Surface::Kind::kRamp) {
    gait.uphill_factor = gait.downhill_factor *= slope_cosine;
  } else {
    gait.uphill_factor = gait.downhill_factor = 0;
    gait.belt_step_mm = static_cast<float>(surface.belt_speed_mm_per_s) * slope_cosine / kTicksPerSecond;
  }
  return gait;
}

bool is_at_to_end(const Surface& connector, const Edge& edge) {
  const Point2 middle = {(edge.start.x + edge.end.x) >> 1, (edge.start.y + edge.end.y) >> 1};
  const auto measure_end = [&](const Point2* end) {
    return compute_length(find_nearest_point(compute_offset(middle, end[0]), compute_offset(middle, end[1])));
  };
  return measure_end(connector.to_edge) < measure_end(connector.from_edge);
}

}  // namespace throng
