#include "compiler/checks/connector_checks.h"

#include <cmath>

#include "base/units.h"
#include "spatial/plane_geometry.h"
#include "world/gait.h"

namespace throng {
namespace {

constexpr double kMaxPlausibleSlope = 5;
/// Beyond this, even the shortest diagonal step may climb more than kMaxClimbMm.
constexpr double kMaxSlope = kMaxClimbMm / 4.0;

/// The greatest gradient of the elevation of `connector`, sampled at least `radius_mm` from its sides.
double compute_max_slope(const Surface& connector, double radius_mm) {
  constexpr int kSampleCount = 16;
  const auto get_inset_point = [&](const Point2(&edge)[2], int side) {
    return interpolate_point(edge[side], edge[1 - side],
                             std::min(radius_mm / compute_distance(edge[0], edge[1]), 0.5));
  };
  double max_gradient = 0;
  for (const int side : {0, 1}) {
    const Point2 start = get_inset_point(connector.from_edge, side);
    const Point2 end = get_inset_point(connector.to_edge, side);
    for (int index = 0; index < kSampleCount; ++index) {
      const Point2 point = interpolate_point(start, end, (index + 0.5) / kSampleCount);
      const double fraction = compute_connector_fraction(connector, point);
      const double x = compute_connector_fraction(connector, {point.x + 1, point.y}) - fraction;
      const double y = compute_connector_fraction(connector, {point.x, point.y + 1}) - fraction;
      max_gradient = std::max(max_gradient, std::sqrt(x * x + y * y));
    }
  }
  return max_gradient * std::abs(connector.to_elevation_mm - connector.from_elevation_mm);
}

}  // namespace

void check_connector_slopes(const Scenario& scenario, const Mesh& mesh, const WorldHeader& header,
                            CompileErrors& errors) {
  for (size_t index = 0; index < scenario.connectors.size(); ++index) {
    const ConnectorSpec& spec = scenario.connectors[index];
    const Surface& connector = mesh.surfaces[scenario.levels.size() + index];
    const int32_t rise_mm = connector.to_elevation_mm - connector.from_elevation_mm;
    if (spec.incline * rise_mm < 0) {
      errors.add_error(spec.name, "'incline' contradicts the 'elevation' of {} m at 'from' and {} m at 'to'",
                       convert_mm_to_metres(connector.from_elevation_mm),
                       convert_mm_to_metres(connector.to_elevation_mm));
    }
    if (std::abs(rise_mm) <= kMaxClimbMm || connector.cell_count == 0) continue;
    const double slope = compute_max_slope(connector, header.min_radius_mm);
    if (slope <= kMaxPlausibleSlope) continue;
    const std::string message = fmt::format(
        "the connector is nearly vertical: it rises {} m with a slope of {:.1f} in 1; move its edges further "
        "apart, or correct the 'elevation' of its levels",
        convert_mm_to_metres(std::abs(rise_mm)), slope);
    if (slope > kMaxSlope) {
      errors.add_error(spec.name, "{}", message);
    } else {
      errors.add_warning(spec.name, "{}", message);
    }
  }
}

}  // namespace throng
