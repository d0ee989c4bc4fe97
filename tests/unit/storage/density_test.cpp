#include "storage/density.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace throng {
namespace {

TEST(Density, PartsOfACellAddUpAcrossRecords) {
  const DensityGrid grid{1000, 10, {0, 4000}};
  const Entity vehicle{.flags = static_cast<uint8_t>(EntityKind::kVehicle)};
  std::vector<DensityCell> cells;
  decode_density(
      encode_density(grid, {},
                     std::vector<Entity>{{.position = {-1, 0, 1999}}, {.position = {0, 0, 0}}, vehicle}),
      cells);
  decode_density(
      encode_density(grid, {},
                     std::vector<Entity>{{.position = {-1000, 999, 0}}, {.position = {5, -1001, 2001}}}),
      cells);
  merge_density_cells(cells);
  EXPECT_EQ(cells, (std::vector<DensityCell>{{0, 0, -1, 1},
                                             {0, 0, 0, 1},
                                             {kConnectorLayerFlag, 0, -1, 1},
                                             {kConnectorLayerFlag | 1, -2, 0, 1}}));
  EXPECT_EQ(merge_connector_cells(cells),
            (std::vector<DensityCell>{{0, 0, -1, 2}, {0, 0, 0, 1}, {1, -2, 0, 1}}));
}

TEST(Density, SurfaceCellsAreUsedOnlyIfEveryRecordHasThem) {
  const DensityGrid grid{1000, 10, {0, 4000}};
  const Surface surfaces[] = {{Surface::Kind::kLevel}, {Surface::Kind::kStairs}, {Surface::Kind::kRamp}};
  const Cell mesh_cells[] = {{.surface = 0}, {.surface = 1}, {.surface = 2}};
  Mesh mesh;
  mesh.surfaces = surfaces;
  mesh.cells = mesh_cells;
  const std::vector<Entity> entities = {{}, {.position = {0, 0, 1500}, .location = 1}, {.location = 2}};
  std::vector<DensityCell> cells;
  for (const Entity& entity : entities) decode_density(encode_density(grid, mesh, {&entity, 1}), cells);
  merge_density_cells(cells);
  EXPECT_EQ(cells, (std::vector<DensityCell>{{0, 0, 0, 1},
                                             {kConnectorLayerFlag, 0, 0, 2},
                                             {kFirstSurfaceLayer + 1, 0, 0, 1},
                                             {kFirstSurfaceLayer + 2, 0, 0, 1},
                                             {kSurfaceTotalLayer, 0, 0, 3}}));
  EXPECT_TRUE(has_surface_cells(cells));
  EXPECT_EQ(merge_connector_cells(cells), (std::vector<DensityCell>{{0, 0, 0, 3}}));

  decode_density(encode_density(grid, {}, entities), cells);
  merge_density_cells(cells);
  EXPECT_FALSE(has_surface_cells(cells));
}

TEST(Density, MergesRecordsWhoseRowsOverlapInAnyWay) {
  std::mt19937 random(1);
  for (const int32_t width : {3, 40, 4000}) {
    std::map<std::tuple<uint32_t, int32_t, int32_t>, uint32_t> counts;
    std::vector<DensityCell> cells;
    for (int run = 0; run < 2000; ++run) {
      DensityCell cell{random() % 2 == 0 ? 0 : kConnectorLayerFlag, static_cast<int32_t>(random() % 30) - 15,
                       static_cast<int32_t>(random() % width) - width / 2};
      for (size_t index = random() % 6; index > 0;
           --index, cell.column += static_cast<int32_t>(random() % 3)) {
        counts[get_cell_key(cell)] += cell.count = 1 + random() % 9;
        cells.push_back(cell);
      }
    }
    std::vector<DensityCell> expected;
    for (const auto& [key, count] : counts)
      expected.push_back({std::get<0>(key), std::get<1>(key), std::get<2>(key), count});
    merge_density_cells(cells);
    EXPECT_EQ(cells, expected) << width;
  }
}

TEST(Density, CountsEachCellOfALargeAreaOnce) {
  constexpr int32_t kSide = 70;
  std::vector<Entity> entities;
  for (int32_t index = 0; index < 3 * kSide * kSide; ++index)
    entities.push_back({.position = {index % kSide * 1000, index / kSide % kSide * 1000, 0}});
  const std::vector<DensityCell> cells = count_density({1000, 10, {0}}, {}, entities);
  ASSERT_EQ(cells.size(), kSide * kSide);
  for (int32_t index = 0; index < kSide * kSide; ++index)
    ASSERT_EQ(cells[index], (DensityCell{0, index / kSide, index % kSide, 3}));
}

}  // namespace
}  // namespace throng
