#include "spatial/box_tree.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace throng {
namespace {

TEST(BoxTreeTest, VisitsTheSameItemsAsALinearSearch) {
  std::mt19937 generator(1);
  const auto draw_box = [&](uint32_t max_margin) {
    const Point2 center = {static_cast<int32_t>(generator() % 1000) - 500,
                           static_cast<int32_t>(generator() % 1000) - 500};
    return Box2{center, center}.get_grown(static_cast<int32_t>(generator() % max_margin));
  };
  for (const uint32_t item_count : {1, 8, 9, 64, 65, 513, 5000}) {
    std::vector<Box2> boxes(item_count);
    for (Box2& box : boxes) box = draw_box(20);
    const std::vector<Box2> nodes = BoxTree::build_nodes(boxes);
    const BoxTree tree(nodes, item_count);
    for (int query = 0; query < 200; ++query) {
      const Box2 box = draw_box(1000);
      const uint32_t begin = generator() % item_count;
      const uint32_t end = begin + generator() % (item_count - begin + 1);
      std::vector<uint32_t> expected_items;
      for (uint32_t item = begin; item < end; ++item) {
        if (boxes[item].intersects(box)) expected_items.push_back(item);
      }
      std::vector<uint32_t> items;
      tree.visit_items(box, begin, end, [&](uint32_t item) { items.push_back(item); });
      ASSERT_EQ(items, expected_items) << "range " << begin << " to " << end << " of " << item_count;
    }
  }
}

}  // namespace
}  // namespace throng
