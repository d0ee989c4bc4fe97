#include "spatial/octree.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <set>
#include <vector>

namespace throng {
namespace {

void append_cells(const OctreeCell& cell, uint32_t depth, std::vector<OctreeCell>& cells) {
  if (depth == 0) {
    cells.push_back(cell);
    return;
  }
  for (uint32_t rank = 0; rank < cell.get_child_count(); ++rank)
    append_cells(cell.get_child(rank), depth - 1, cells);
}

TEST(Octree, CurveVisitsFaceNeighborsInKeyOrderForEveryWorldHeight) {
  for (const int32_t height : {1, 2, 7, 16, 32}) {
    const OctreeCell root = make_root_cell({{-5, 3, -2}, {27, 20, height - 2}});
    std::vector<OctreeCell> cells;
    append_cells(root, 5, cells);
    // Cells of 1 mm, at most 4 mm high.
    const int32_t cell_height = std::min(root.box.max.z - root.box.min.z, 4);
    ASSERT_EQ(cells.size(), 32 * 32 * std::bit_ceil(static_cast<uint32_t>(height)) / cell_height);
    std::set<Point3> corners = {cells[0].box.min};
    for (size_t index = 1; index < cells.size(); ++index) {
      const Point3& from = cells[index - 1].box.min;
      const Point3& to = cells[index].box.min;
      ASSERT_EQ(std::abs(to.x - from.x) + std::abs(to.y - from.y) + std::abs(to.z - from.z) / cell_height, 1)
          << height;
      ASSERT_LT(get_last_key(cells[index - 1].key), get_first_key(cells[index].key));
      corners.insert(to);
    }
    EXPECT_EQ(corners.size(), cells.size());
  }
}

TEST(Octree, KeysIdentifyCellsOfAllDepths) {
  const OctreeCell root = make_root_cell({{0, 0, 0}, {1 << 28, 1000, 1 << 12}});
  const Point3 point = {123456789, 987, 4000};
  OctreeCell cell = root;
  for (uint32_t depth = 1; depth <= kMaxCellDepth; ++depth) {
    OctreeCell child = cell.get_child(0);
    for (uint32_t rank = 1; rank < cell.get_child_count() && !child.box.contains(point); ++rank)
      child = cell.get_child(rank);
    EXPECT_TRUE(child.box.contains(point));
    EXPECT_EQ(get_key_depth(child.key), depth);
    EXPECT_EQ(get_parent_key(child.key), cell.key);
    EXPECT_TRUE(contains_key(cell.key, child.key));
    EXPECT_FALSE(contains_key(child.key, cell.key));
    EXPECT_EQ(root.get_descendant(child.key).box, child.box);
    cell = child;
  }
}

TEST(Octree, HalvesHaveTheirOwnKeysAndKeepTheCurve) {
  const OctreeCell root = make_root_cell({{0, 0, 0}, {1024, 1024, 64}});
  const OctreeCell cell = root.get_child(3);
  const std::vector<OctreeCell> halves = cell.list_children(true);
  ASSERT_EQ(halves.size(), 2);
  EXPECT_EQ(halves[0].box.get_union(halves[1].box), cell.box);
  EXPECT_EQ(halves[0].box.max.z, 32);
  EXPECT_EQ(halves[1].box.min.z, 32);
  EXPECT_LT(get_last_key(cell.get_child(3).key), get_first_key(halves[0].key));
  for (const OctreeCell& half : halves) {
    EXPECT_EQ(get_parent_key(half.key), cell.key);
    for (uint32_t rank = 0; rank < 4; ++rank) {
      const OctreeCell child = half.get_child(rank);
      EXPECT_EQ(child.box, cell.get_child(rank).box.get_intersection(half.box));
      EXPECT_EQ(root.get_descendant(child.key).box, child.box);
      EXPECT_TRUE(is_within_half(child.key));
      EXPECT_FALSE(is_within_half(cell.get_child(rank).key));
    }
  }
}

TEST(HilbertCurve, ConsecutiveIndicesAreAdjacent) {
  std::map<uint64_t, Point2> points;
  for (int32_t cell = 0; cell < 64 * 64; ++cell) {
    points[compute_hilbert_index(cell % 64, cell / 64, 6)] = {cell % 64, cell / 64};
  }
  for (uint64_t index = 1; index < 64 * 64; ++index) {
    const Point2 from = points.at(index - 1);
    ASSERT_EQ(std::abs(points.at(index).x - from.x) + std::abs(points.at(index).y - from.y), 1);
  }
}

}  // namespace
}  // namespace throng
