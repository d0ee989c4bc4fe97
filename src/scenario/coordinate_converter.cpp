#include "scenario/coordinate_converter.h"

#include <GeographicLib/TransverseMercator.hpp>
#include <charconv>
#include <cmath>

#include "base/error.h"
#include "base/units.h"

namespace throng {
namespace {

constexpr int64_t kNanodegreesPerDegree = 1'000'000'000;

/// Writes `value` / kScale with all its decimals; kScale is a power of ten.
template <uint64_t kScale>
char* write_fixed_point(char* output, int64_t value) {
  if (value < 0) *output++ = '-';
  const auto magnitude = static_cast<uint64_t>(std::abs(value));
  char* const separator = std::to_chars(output, output + 16, magnitude / kScale).ptr;
  // The leading 1 of kScale pads the fraction with zeros, and becomes the decimal point.
  char* const end = std::to_chars(separator, separator + 10, kScale + magnitude % kScale).ptr;
  *separator = '.';
  return end;
}

/// The least world coordinate whose printed value is at least `bound` (metres), clamped to the world.
int32_t convert_bound(double bound, int64_t origin_mm) {
  const double estimate = std::floor(bound * kMillimetresPerMetre) - 1 - static_cast<double>(origin_mm);
  auto coordinate = static_cast<int32_t>(std::clamp<double>(estimate, -kMaxCoordinateMm, kMaxCoordinateMm));
  while (coordinate < kMaxCoordinateMm && convert_mm_to_metres(origin_mm + coordinate) < bound) ++coordinate;
  return coordinate;
}

}  // namespace

/// The transverse Mercator projection about the origin; its scale error is 1.1e-5 at 30 km.
class CoordinateConverter::Projection {
 public:
  explicit Projection(const CoordinateFrame& frame) : origin_longitude_(frame.origin_longitude) {
    origin_northing_mm_ = project({frame.origin_longitude, frame.origin_latitude}).y;
  }

  /// Degrees to millimetres; not a number when the point is outside the projection's domain.
  ScenarioPoint project(const ScenarioPoint& point) const {
    ScenarioPoint result;
    mercator_.Forward(origin_longitude_, point.y, point.x, result.x, result.y);
    return {result.x, result.y - origin_northing_mm_};
  }

  ScenarioPoint unproject(const Point2& point) const {
    ScenarioPoint result;
    mercator_.Reverse(origin_longitude_, point.x, point.y + origin_northing_mm_, result.y, result.x);
    return result;
  }

 private:
  const GeographicLib::TransverseMercator mercator_{
      GeographicLib::Constants::WGS84_a() * kMillimetresPerMetre, GeographicLib::Constants::WGS84_f(), 1};
  const double origin_longitude_;
  double origin_northing_mm_ = 0;
};

char* write_millimetres(char* output, int64_t value_mm) {
  return write_fixed_point<kMillimetresPerMetre>(output, value_mm);
}

CoordinateConverter::CoordinateConverter(const CoordinateFrame& frame)
    : frame_(frame), projection_(frame.is_geographic != 0 ? std::make_unique<Projection>(frame) : nullptr) {}

CoordinateConverter::~CoordinateConverter() = default;

std::optional<Point2> CoordinateConverter::convert_to_world(const ScenarioPoint& point) const {
  const ScenarioPoint projected =
      projection_ ? projection_->project(point)
                  : ScenarioPoint{point.x * kMillimetresPerMetre, point.y * kMillimetresPerMetre};
  // Rounding half up commutes with a change of origin.
  const double x = std::floor(projected.x + 0.5) - static_cast<double>(frame_.origin_x_mm);
  const double y = std::floor(projected.y + 0.5) - static_cast<double>(frame_.origin_y_mm);
  if (!(std::abs(x) < kMaxCoordinateMm && std::abs(y) < kMaxCoordinateMm)) return std::nullopt;
  return Point2{static_cast<int32_t>(x), static_cast<int32_t>(y)};
}

std::array<int64_t, 2> CoordinateConverter::convert_to_fixed_point(const Point2& point) const {
  if (!projection_) return {frame_.origin_x_mm + point.x, frame_.origin_y_mm + point.y};
  const ScenarioPoint degrees = projection_->unproject(point);
  return {std::llround(degrees.x * kNanodegreesPerDegree), std::llround(degrees.y * kNanodegreesPerDegree)};
}

ScenarioPoint CoordinateConverter::convert_to_scenario(const Point2& point) const {
  const auto [x, y] = convert_to_fixed_point(point);
  const double scale = projection_ ? kNanodegreesPerDegree : kMillimetresPerMetre;
  return {static_cast<double>(x) / scale, static_cast<double>(y) / scale};
}

char* CoordinateConverter::write_point(char* output, const Point2& point, char separator) const {
  const auto [x, y] = convert_to_fixed_point(point);
  output = projection_ ? write_fixed_point<kNanodegreesPerDegree>(output, x) : write_millimetres(output, x);
  *output++ = separator;
  return projection_ ? write_fixed_point<kNanodegreesPerDegree>(output, y) : write_millimetres(output, y);
}

std::string CoordinateConverter::describe_point(const Point2& point) const {
  const ScenarioPoint converted = convert_to_scenario(point);
  return fmt::format("({}, {})", converted.x, converted.y);
}

Box3 CoordinateConverter::convert_box(const ScenarioBox& box) const {
  if (std::ranges::any_of(box, [](double bound) { return std::isnan(bound); })) {
    throw InputError("a bound of the box is not a number");
  }
  Box3 result = {{convert_bound(box[0], frame_.origin_x_mm), convert_bound(box[1], frame_.origin_y_mm),
                  convert_bound(box[2], 0)},
                 {convert_bound(box[3], frame_.origin_x_mm), convert_bound(box[4], frame_.origin_y_mm),
                  convert_bound(box[5], 0)}};
  if (!projection_) return result;

  // Meridians and parallels are curved: x and y have their extremes at the corners, or where an edge meets
  // the central meridian or the equator.
  Box3 footprint = kEmptyBox;
  const auto clamp_to_edge = [](double value, double low, double high) {
    return std::max(low, std::min(value, high));
  };
  const auto clamp_meridian = [&](double offset) {
    return clamp_to_edge(frame_.origin_longitude + offset, box[0], box[3]);
  };
  for (const double x : {box[0], clamp_meridian(-360), clamp_meridian(0), clamp_meridian(360), box[3]}) {
    for (const double y : {box[1], clamp_to_edge(0, box[1], box[4]), box[4]}) {
      const std::optional<Point2> point = convert_to_world({x, y});
      const bool is_usable = point && box[3] - box[0] < 90;
      footprint = footprint.get_union(is_usable ? make_point_box({point->x, point->y, 0}) : kEverywhere);
    }
  }
  footprint = footprint.get_grown(2).get_intersection(kEverywhere);
  return {{footprint.min.x, footprint.min.y, result.min.z}, {footprint.max.x, footprint.max.y, result.max.z}};
}

bool CoordinateConverter::is_in_box(const ScenarioBox& box, const Point3& point) const {
  const auto [x, y] = convert_to_scenario({point.x, point.y});
  const double z = convert_mm_to_metres(point.z);
  const auto contains_x = [&](double value) { return value >= box[0] && value < box[3]; };
  // A scenario's longitudes may lie beyond 180 degrees.
  const bool has_x = contains_x(x) || (projection_ && (contains_x(x - 360) || contains_x(x + 360)));
  return has_x && y >= box[1] && z >= box[2] && y < box[4] && z < box[5];
}

}  // namespace throng
