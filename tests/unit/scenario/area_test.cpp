#include "scenario/area.h"

#include <gtest/gtest.h>

#include <random>

namespace throng {
namespace {

/// A counter-clockwise rectangle; the bounds are in metres.
std::vector<Point2> make_rectangle(int x0, int y0, int x1, int y1) {
  return {{x0 * 1000, y0 * 1000}, {x1 * 1000, y0 * 1000}, {x1 * 1000, y1 * 1000}, {x0 * 1000, y1 * 1000}};
}

TEST(AreaTest, OverlaysRectangles) {
  const Area first = {{make_rectangle(0, 0, 4, 4)}};
  const Area second = {{make_rectangle(2, 2, 6, 6)}};
  EXPECT_EQ(measure_area(intersect_areas(first, second)), 4);
  EXPECT_EQ(measure_area(subtract_areas(first, second)), 12);
  EXPECT_EQ(measure_area(unite_polygons(Area{first[0], second[0]})), 28);
  EXPECT_EQ(measure_area(buffer_area(first, -1000)), 4);
  EXPECT_TRUE(intersect_areas(first, {{make_rectangle(4, 0, 8, 4)}}).empty());
  EXPECT_EQ(measure_area(buffer_line(std::vector<Point2>{{0, 0}, {5000, 0}}, 1000, true)), 14);
}

TEST(AreaTest, OrientsShellsAndHoles) {
  Polygon polygon = {make_rectangle(0, 0, 4, 4), {make_rectangle(1, 1, 2, 2)}};
  std::ranges::reverse(polygon.shell);
  const Polygon result = unite_polygons(Area{polygon}).at(0);
  EXPECT_GT(compute_orientation(result.shell[0], result.shell[1], result.shell[2]), 0);
  EXPECT_LT(compute_orientation(result.holes.at(0)[0], result.holes[0][1], result.holes[0][2]), 0);
}

TEST(AreaTest, RepairsTouchingOverlappingAndOutlyingHoles) {
  const Polygon polygon = {
      make_rectangle(0, 0, 10, 10),
      {make_rectangle(1, 1, 2, 2), make_rectangle(2, 1, 3, 2), make_rectangle(1, 1, 2, 2),
       make_rectangle(9, 4, 11, 5), make_rectangle(20, 20, 25, 25)}};
  EXPECT_EQ(measure_area(unite_polygons(Area{polygon})), 97);
}

TEST(AreaTest, RepairsSelfIntersection) {
  const Polygon bow_tie = {{{0, 0}, {4000, 4000}, {4000, 0}, {0, 4000}}};
  EXPECT_EQ(measure_area(unite_polygons(Area{bow_tie})), 8);
}

TEST(AreaTest, SplitsRingsThatTouchThemselves) {
  const Polygon keyhole = {
      {{0, 0}, {4000, 0}, {3000, 2000}, {5000, 2000}, {4000, 0}, {8000, 0}, {8000, 4000}, {0, 4000}}};
  EXPECT_EQ(unite_polygons(Area{keyhole}), (Area{{{{0, 0}, {4000, 0}, {8000, 0}, {8000, 4000}, {0, 4000}},
                                                  {{{3000, 2000}, {5000, 2000}, {4000, 0}}}}}));
  EXPECT_EQ(unite_polygons(Area{{make_rectangle(0, 0, 1, 1)}, {make_rectangle(1, 1, 2, 2)}}).size(), 2);
}

TEST(AreaTest, KeepsLongEdgesWhole) {
  const Polygon lower = {{{0, 0}, {900'000, 0}, {900'000, 300'001}}};
  EXPECT_EQ(unite_polygons(Area{lower}), Area{lower});
}

/// Whether `point` is in a shell and in none of its holes.
bool is_covered(const Area& polygons, const Point2& point) {
  return std::ranges::any_of(polygons,
                             [&](const Polygon& polygon) { return contains_point({polygon}, point); });
}

TEST(AreaTest, OverlayOfRandomRingsMatchesPointTests) {
  std::mt19937 random(7);
  for (int trial = 0; trial < 600; ++trial) {
    // On a coarse grid, edges and vertices often coincide.
    const int step = trial % 2 == 0 ? 20'000 : 1;
    const auto draw_ring = [&] {
      std::vector<Point2> ring(3 + random() % 5);
      for (Point2& point : ring)
        point = {int32_t(random() % 100'001 / step * step), int32_t(random() % 100'001 / step * step)};
      return ring;
    };
    const Area first = {{draw_ring(), {draw_ring(), draw_ring()}}, {draw_ring()}};
    const Area second = {{draw_ring(), {draw_ring()}}};
    const Area difference = subtract_areas(first, second);
    const Area intersection = intersect_areas(first, second);
    ASSERT_NEAR(measure_area(difference) + measure_area(intersection), measure_area(unite_polygons(first)), 1)
        << trial;
    int mismatch_count = 0;
    for (int sample = 0; sample < 200; ++sample) {
      const Point2 point = {int32_t(random() % 100'000), int32_t(random() % 100'000)};
      mismatch_count +=
          contains_point(difference, point) != (is_covered(first, point) && !is_covered(second, point));
    }
    // A sample within a millimetre of an edge may fall on either side.
    ASSERT_LE(mismatch_count, 1) << trial;
  }
}

TEST(AreaTest, LocatesPointsExactly) {
  const Area area = {{make_rectangle(0, 0, 4, 4), {make_rectangle(1, 1, 3, 3)}}};
  EXPECT_TRUE(contains_point(area, {0, 2000}));
  EXPECT_TRUE(contains_point(area, {1000, 2000}));
  EXPECT_FALSE(contains_point(area, {1001, 2000}));
  EXPECT_FALSE(contains_point(area, {-1, 4000}));
  EXPECT_TRUE(contains_point(area, find_interior_point(area)));
}

}  // namespace
}  // namespace throng
