#pragma once

#include <algorithm>
#include <array>

#include "spatial/plane_geometry.h"

namespace throng {

using Line = std::array<Point2, 2>;

/// A closed range of numbers.
struct Range {
  double begin = 0;
  double end = 1;

  auto operator<=>(const Range&) const = default;

  double get_length() const { return end - begin; }

  void add_value(double value) { *this = {std::min(begin, value), std::max(end, value)}; }

  /// For a range of fractions of a line: keeps those at which a linear function of the position is at least
  /// 0, given its values at the two ends of the line.
  void keep_nonnegative(double start_value, double end_value) {
    if (start_value >= 0 && end_value >= 0) return;
    if (start_value < 0 && end_value < 0) {
      *this = {1, 0};
    } else if (start_value < 0) {
      begin = std::max(begin, start_value / (start_value - end_value));
    } else {
      end = std::min(end, start_value / (start_value - end_value));
    }
  }
};

/// The part of `line` between two fractions of its length.
inline Line slice_line(const Line& line, const Range& fractions) {
  return {interpolate_point(line[0], line[1], fractions.begin),
          interpolate_point(line[0], line[1], fractions.end)};
}

inline double measure_line(const Line& line) {
  return compute_distance(line[0], line[1]);
}

inline Point2 get_midpoint(const Line& line) {
  return interpolate_point(line[0], line[1], 0.5);
}

/// Coordinates in millimetres along a line of positive length, from its start, and to its left.
class LineFrame {
 public:
  explicit LineFrame(const Line& line) : line_(line), length_(measure_line(line)) {}

  double get_length() const { return length_; }

  double measure_along(const Point2& point) const {
    return static_cast<double>(compute_dot(line_[0], line_[1], point)) / length_;
  }

  double measure_across(const Point2& point) const {
    return static_cast<double>(compute_orientation(line_[0], line_[1], point)) / length_;
  }

  /// The length of the projection of `other` on the line.
  double measure_extent(const Line& other) const {
    return std::abs(measure_along(other[1]) - measure_along(other[0]));
  }

  Point2 make_point(double along, double across = 0) const {
    const double x = (line_[1].x - line_[0].x) / length_;
    const double y = (line_[1].y - line_[0].y) / length_;
    return round_to_point(line_[0].x + along * x - across * y, line_[0].y + along * y + across * x);
  }

  /// The coordinates along the line of the part of `other` that is within `distance_mm` across it, cut to the
  /// line's own length. The length of the result is negative when there is none.
  Range project_near_part(const Line& other, double distance_mm) const {
    Range fractions;
    for (const double sign : {-1.0, 1.0}) {
      fractions.keep_nonnegative(distance_mm + sign * measure_across(other[0]),
                                 distance_mm + sign * measure_across(other[1]));
    }
    if (fractions.get_length() < 0) return fractions;
    const double start = measure_along(other[0]);
    const double step = measure_along(other[1]) - start;
    const auto [low, high] = std::minmax({start + step * fractions.begin, start + step * fractions.end});
    return {std::max(low, 0.0), std::min(high, length_)};
  }

 private:
  Line line_;
  double length_;
};

}  // namespace throng
