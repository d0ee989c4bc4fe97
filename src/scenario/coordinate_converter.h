#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "spatial/coordinate_frame.h"
#include "spatial/geometry.h"

namespace throng {

/// A point in the coordinates of the scenario file: metres, or longitude and latitude in degrees.
struct ScenarioPoint {
  double x = 0;
  double y = 0;

  bool operator==(const ScenarioPoint&) const = default;
};

/// A half-open box in the coordinates of the scenario file: X0, Y0, Z0, X1, Y1, Z1. Bounds may be infinite.
using ScenarioBox = std::array<double, 6>;

/// Upper bound on the characters that write_millimetres or CoordinateConverter::write_point writes.
inline constexpr size_t kMaxPointTextSize = 48;

/// Writes `value_mm` in metres with three decimals, and returns the end of the text.
char* write_millimetres(char* output, int64_t value_mm);

/// Converts between world and scenario coordinates.
class CoordinateConverter {
 public:
  explicit CoordinateConverter(const CoordinateFrame& frame);
  ~CoordinateConverter();

  /// The nearest world point; absent when `point` is not finite or is beyond kMaxCoordinateMm.
  std::optional<Point2> convert_to_world(const ScenarioPoint& point) const;

  /// The value that write_point prints. convert_to_world is its exact inverse.
  ScenarioPoint convert_to_scenario(const Point2& point) const;

  /// Writes "X,Y", metres with three decimals or degrees with nine, and returns the end of the text.
  char* write_point(char* output, const Point2& point, char separator = ',') const;

  /// "(X, Y)" without trailing zeros, for messages.
  std::string describe_point(const Point2& point) const;

  /// A world box that contains every point of `box`. It is exact for projected coordinates; for degrees it
  /// is larger, and the caller filters with is_in_box. Throws InputError when a bound is not a number.
  Box3 convert_box(const ScenarioBox& box) const;

  /// Whether the printed coordinates of `point` lie in `box`.
  bool is_in_box(const ScenarioBox& box, const Point3& point) const;

 private:
  class Projection;

  /// Millimetres, or nanodegrees.
  std::array<int64_t, 2> convert_to_fixed_point(const Point2& point) const;

  CoordinateFrame frame_;
  std::unique_ptr<Projection> projection_;
};

}  // namespace throng
