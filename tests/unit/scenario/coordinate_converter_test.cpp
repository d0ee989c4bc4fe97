#include "scenario/coordinate_converter.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace throng {
namespace {

constexpr CoordinateFrame kGeographicFrame = {
    .origin_longitude = 7.42, .origin_latitude = 43.73, .is_geographic = 1};

std::string format_point(const CoordinateConverter& converter, const Point2& point) {
  char text[kMaxPointTextSize];
  return {text, converter.write_point(text, point)};
}

TEST(CoordinateConverterTest, PrintsProjectedCoordinatesExactly) {
  const CoordinateConverter converter({.origin_x_mm = 19'999'000'000, .origin_y_mm = 0});
  EXPECT_EQ(format_point(converter, {1, -20}), "19999000.001,-0.020");
  EXPECT_EQ(converter.convert_to_world({19999000.001, -0.02}), (Point2{1, -20}));
  EXPECT_FALSE(converter.convert_to_world({0, 0}));
  EXPECT_FALSE(converter.convert_to_world({19999000, NAN}));
}

TEST(CoordinateConverterTest, BoxIsHalfOpenAtEveryDecimalBound) {
  const CoordinateConverter converter({});
  for (int32_t value = -5000; value < 5000; ++value) {
    const double bound = value / 1000.0;
    ASSERT_EQ(converter.convert_box({bound, bound - 0.0004, -INFINITY, bound + 0.0004, 1e300, bound}),
              (Box3{{value, value, -kMaxCoordinateMm}, {value + 1, kMaxCoordinateMm, value}}));
  }
}

TEST(CoordinateConverterTest, ProjectsDegreesToTrueDistances) {
  // At this latitude a degree of latitude is 111,107 m and a degree of longitude 80,569 m.
  const Point2 point = CoordinateConverter(kGeographicFrame).convert_to_world({7.421, 43.731}).value();
  EXPECT_NEAR(point.x, 80569, 5);
  EXPECT_NEAR(point.y, 111107, 5);
}

TEST(CoordinateConverterTest, PrintedDegreesIdentifyTheMillimetre) {
  const CoordinateConverter converter(kGeographicFrame);
  const ScenarioBox box = {7.2, 43.6, 0, 7.6, 43.8, 1};
  const Box3 world_box = converter.convert_box(box);
  std::mt19937 random(1);
  int inside_count = 0;
  for (int i = 0; i < 20000; ++i) {
    const Point2 point = {static_cast<int32_t>(random() % 60'000'000) - 30'000'000,
                          static_cast<int32_t>(random() % 60'000'000) - 30'000'000};
    const std::string text = format_point(converter, point);
    ASSERT_EQ(converter.convert_to_world({std::stod(text), std::stod(text.substr(text.find(',') + 1))}),
              point);
    if (!converter.is_in_box(box, {point.x, point.y, 0})) continue;
    ++inside_count;
    ASSERT_TRUE(world_box.contains({point.x, point.y, 0}));
  }
  EXPECT_GT(inside_count, 1000);
}

TEST(CoordinateConverterTest, ABoxMayCrossTheAntimeridian) {
  CoordinateFrame frame;
  frame.is_geographic = true;
  frame.origin_longitude = 180;
  const CoordinateConverter converter(frame);
  for (const double longitude : {-180, 180}) {
    const ScenarioBox box = {longitude - 0.001, -1, -1, longitude + 0.001, 1, 1};
    for (const int32_t x : {-50'000, 50'000}) {
      EXPECT_TRUE(converter.is_in_box(box, {x, 0, 0}));
      EXPECT_TRUE(converter.convert_box(box).contains(Point3{x, 0, 0}));
      EXPECT_FALSE(converter.is_in_box(box, {3 * x, 0, 0}));
    }
  }
}

}  // namespace
}  // namespace throng
