#include "spatial/area_index.h"

#include <gtest/gtest.h>

namespace throng {
namespace {

TEST(AreaIndex, ExcludesHolesAndTheOutside) {
  const AreaIndex index(Area{
      {{{0, 0}, {1000, 0}, {1000, 1000}, {0, 1000}}, {{{400, 400}, {400, 600}, {600, 600}, {600, 400}}}}});
  EXPECT_TRUE(index.contains({200, 400}));
  EXPECT_TRUE(index.contains({700, 500}));
  EXPECT_FALSE(index.contains({500, 500}));
  EXPECT_FALSE(index.contains({-1, 500}));
  EXPECT_FALSE(index.contains({500, 1001}));
  EXPECT_FALSE(AreaIndex(Area()).contains({0, 0}));
}

TEST(AreaIndex, AssignsEachPointOfACommonBoundaryToOneArea) {
  const AreaIndex first(Area{{{{0, 0}, {40, 0}, {20, 20}, {30, 20}, {10, 40}, {0, 40}}}});
  const AreaIndex second(Area{{{{40, 0}, {40, 40}, {10, 40}, {30, 20}, {20, 20}}}});
  for (int32_t y = 0; y < 40; ++y) {
    for (int32_t x = 0; x < 40; ++x)
      EXPECT_NE(first.contains({x, y}), second.contains({x, y})) << x << " " << y;
  }
}

}  // namespace
}  // namespace throng
