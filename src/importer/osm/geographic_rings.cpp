#include "importer/osm/geographic_rings.h"

#include <numbers>

namespace throng {
namespace {

/// A chord of this length deviates about 1 cm from a parallel.
constexpr double kMaxEdgeDegrees = 0.01;
constexpr double kDegreesPerTurn = 360;

VectorRing subdivide_ring(const VectorRing& ring) {
  VectorRing points;
  for (size_t i = 0; i < ring.size(); ++i) {
    const Vector2& next = ring[(i + 1) % ring.size()];
    const int step_count = 1 + static_cast<int>((next - ring[i]).get_length() / kMaxEdgeDegrees);
    for (int step = 0; step < step_count; ++step)
      points.push_back(interpolate_points(ring[i], next, 1.0 * step / step_count));
  }
  return points;
}

}  // namespace

std::optional<std::vector<Point2>> project_ring(const VectorRing& ring,
                                                const CoordinateConverter& converter) {
  std::vector<Point2> points;
  for (const auto& [longitude, latitude] : subdivide_ring(ring)) {
    const std::optional<Point2> point = converter.convert_to_world({longitude, latitude});
    if (!point) return std::nullopt;
    points.push_back(*point);
  }
  return points;
}

double measure_spherical_ring(const VectorRing& ring) {
  // The integral of sin(latitude) over the longitude, by Simpson's rule on each edge.
  const auto compute_sine = [](double latitude) { return make_direction(latitude / kDegreesPerTurn).y; };
  double sum = 0;
  for (size_t i = 0; i < ring.size(); ++i) {
    const Vector2& next = ring[(i + 1) % ring.size()];
    sum += (next.x - ring[i].x) *
           (compute_sine(ring[i].y) + 4 * compute_sine((ring[i].y + next.y) / 2) + compute_sine(next.y)) / 6;
  }
  return std::abs(sum) * 2 * std::numbers::pi / kDegreesPerTurn;
}

}  // namespace throng
