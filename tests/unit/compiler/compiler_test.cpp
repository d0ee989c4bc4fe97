#include <gmock/gmock.h>

#include "world_checks.h"

namespace throng {
namespace {

using testing::ElementsAre;

Scenario load_example() {
  return load_scenario(THRONG_SOURCE_DIRECTORY "/examples/two-floors.yaml");
}

TEST(Compiler, CompilesTheTwoFloorExample) {
  const auto world = compile_test_world(load_example());
  expect_valid_mesh(*world);
  expect_valid_placement(*world, 1);
  const Mesh& mesh = world->get_mesh();
  // The lower half of the stair has less than 2 m of headroom.
  EXPECT_NEAR(measure_surface(mesh, 0), 60 * 40 - 4 * 3, 1e-9);
  EXPECT_NEAR(measure_surface(mesh, 1), 28 * 40 + 2 * 3, 1e-9);
  EXPECT_NEAR(measure_surface(mesh, 2), 8 * 3, 1e-9);
  EXPECT_EQ(compute_elevation(mesh.surfaces[2], {32000, 11000}), 3000);
  EXPECT_EQ(mesh.doors[0].width_mm, 3000U);
  EXPECT_THAT(mesh.get_areas(mesh.find_cell(0, {50000, 5000})), ElementsAre(2));
}

}  // namespace
}  // namespace throng
