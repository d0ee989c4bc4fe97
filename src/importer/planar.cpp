#include "importer/planar.h"

#include <numbers>
#include <numeric>

namespace throng {

std::vector<Point2> round_to_millimetres(const VectorRing& points) {
  std::vector<Point2> result;
  for (const Vector2& point : points) result.push_back(round_to_millimetres(point));
  return result;
}

Vector2 make_direction(double turns) {
  constexpr int kTermCount = 30;
  const double angle = 2 * std::numbers::pi * (turns - std::round(turns));
  // The Taylor series of exp(i * angle).
  Vector2 sum;
  Vector2 term = {1, 0};
  for (int order = 1; order <= kTermCount; ++order) {
    sum = sum + term;
    term = term.get_left() * (angle / order);
  }
  return sum;
}

double measure_ring(const VectorRing& ring) {
  double double_area = 0;
  for (size_t i = 2; i < ring.size(); ++i) double_area += (ring[i - 1] - ring[0]).cross(ring[i] - ring[0]);
  return double_area / 2;
}

double compute_segment_distance(const Vector2& point, const Vector2& from, const Vector2& to) {
  const Vector2 span = to - from;
  const double fraction = std::clamp((point - from).dot(span) / span.dot(span), 0.0, 1.0);
  return (point - interpolate_points(from, to, fraction)).get_length();
}

std::vector<uint32_t> apportion_count(uint32_t total, std::span<const double> weights) {
  const double weight_sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  std::vector<uint32_t> counts;
  double partial_sum = 0;
  uint32_t assigned_count = 0;
  for (const double weight : weights) {
    partial_sum += weight;
    counts.push_back(std::llround(total * (partial_sum / weight_sum)) - assigned_count);
    assigned_count += counts.back();
  }
  return counts;
}

}  // namespace throng
