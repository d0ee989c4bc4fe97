#include "partition/region_tree.h"

#include <gtest/gtest.h>

#include "support/box_domain.h"

namespace throng {
namespace {

/// A tree of one region, whose entities cost 200 each.
class RegionTreeTest : public testing::Test {
 protected:
  static constexpr Box3 kBounds = {{0, 0, 0}, {1 << 18, 1 << 18, 1}};
  static constexpr SplitRule kRule = {10'000};
  static constexpr uint64_t kEntityCost = 200;

  static std::shared_ptr<BoxDomain> make_box_domain() {
    const auto domain = std::make_shared<BoxDomain>();
    domain->walkable_boxes = {kBounds};
    return domain;
  }

  RegionTreeTest() { tree_.create_leaves({}, kRule, 0); }

  /// Reports up to `end_tick`, while the weight grows by `weight_change` per tick.
  void add_reports(Tick end_tick, int weight_change) {
    for (; tick_ < end_tick; tick_ += 10) {
      weight_ += 10 * weight_change;
      RegionLoad load = {kRootKey, weight_, 0, kEntityCost * weight_ + extra_cost_};
      for (const OctreeCell& child : make_root_cell(kBounds).list_children())
        load.proposed_cells.push_back({child.key, weight_ / 4});
      tree_.set_load(load, tick_ + 10);
    }
  }

  double forecast_entity_count(MapLifetime ticks) {
    double cost = 0;
    for (const Leaf& leaf : tree_.get_leaves()) cost += leaf.forecast_cost(ticks);
    return cost / kEntityCost;
  }

  RegionTree tree_{make_box_domain()};
  Tick tick_ = 0;
  uint32_t weight_ = 8000;
  uint64_t extra_cost_ = 0;
};

TEST_F(RegionTreeTest, TheForecastIsTheGreatestCostInAMapsLifetime) {
  add_reports(200, 10);
  EXPECT_NEAR(forecast_entity_count({300, 400}), 12'000, 50);
  add_reports(400, -10);
  EXPECT_NEAR(forecast_entity_count({500, 600}), 7000, 50);
}

TEST_F(RegionTreeTest, AChangeOfTheCostAtAConstantWeightIsNotExtrapolated) {
  add_reports(100, 0);
  extra_cost_ = 1000 * kEntityCost;
  add_reports(110, 0);
  EXPECT_EQ(forecast_entity_count({200, 300}), 9000);
}

TEST_F(RegionTreeTest, NewLeavesFollowTheReportsOfTheRegionThatTheySplit) {
  add_reports(200, 20);
  ASSERT_TRUE(tree_.update_leaves({tick_, kRule, 1}));
  ASSERT_EQ(tree_.get_leaves().size(), 4);
  add_reports(400, 40);
  EXPECT_NEAR(forecast_entity_count({500, 600}), 28'000, 100);
}

}  // namespace
}  // namespace throng
