#include "report/floor_area.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <random>

namespace throng {
namespace {

/// A counter-clockwise star, whose vertices are multiples of `step_mm`.
std::vector<Point3> make_star(std::mt19937& generator, double min_radius_mm, int32_t step_mm) {
  std::vector<Point3> ring;
  for (int index = 0; index < 9; ++index) {
    const double radius = min_radius_mm * (1 + static_cast<double>(generator() % 1000) / 1000) / step_mm;
    const double angle = 2 * std::numbers::pi * index / 9;
    ring.push_back({static_cast<int32_t>(std::lround(radius * std::cos(angle))) * step_mm,
                    static_cast<int32_t>(std::lround(radius * std::sin(angle))) * step_mm, 0});
  }
  return ring;
}

/// The fraction of 100 x 100 points of the 2 m `cell` that lie in an odd number of `rings`.
double sample_fraction(const std::vector<std::vector<Point3>>& rings, const DensityCell& cell) {
  int inside_count = 0;
  for (int32_t y = cell.row * 2000 + 10; y < (cell.row + 1) * 2000; y += 20) {
    for (int32_t x = cell.column * 2000 + 10; x < (cell.column + 1) * 2000; x += 20) {
      int crossing_count = 0;
      for (const auto& ring : rings) {
        for (Point3 from = ring.back(); const Point3& to : ring) {
          if ((from.y < y) != (to.y < y) &&
              x < from.x + 1.0 * (y - from.y) * (to.x - from.x) / (to.y - from.y))
            ++crossing_count;
          from = to;
        }
      }
      inside_count += crossing_count % 2;
    }
  }
  return inside_count / 1e4;
}

TEST(FloorAreaTest, MeasuresEachCellOfPolygonsWithHoles) {
  for (uint32_t seed = 0; seed < 8; ++seed) {
    std::mt19937 generator(seed);
    // With the coarse step, vertices and edges lie on the borders of cells.
    const int32_t step_mm = seed % 2 == 0 ? 1 : 1000;
    std::vector rings = {make_star(generator, 6000, step_mm), make_star(generator, 2000, step_mm)};
    std::ranges::reverse(rings[1]);
    Catalog catalog;
    catalog.shapes.push_back({.rings = rings});
    const FloorArea area(catalog, {2000, 10, {0, 4000}});
    for (int32_t row = -7; row < 7; ++row) {
      for (int32_t column = -7; column < 7; ++column) {
        ASSERT_NEAR(area.measure_fraction({0, row, column}), sample_fraction(rings, {0, row, column}), 0.011)
            << "seed " << seed << ", row " << row << ", column " << column;
        ASSERT_EQ(area.measure_fraction({1, row, column}), 0);
      }
    }
  }
}

}  // namespace
}  // namespace throng
