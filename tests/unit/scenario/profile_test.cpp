#include <gtest/gtest.h>

#include "scenario/scenario.h"

namespace throng {
namespace {

TEST(ProfileTest, RedefinedDefaultProfileSuppliesOmittedKeys) {
  const Scenario scenario = parse_scenario(R"yaml(
levels: [{id: ground, walkable: "POLYGON ((0 0, 20 0, 20 10, 0 10, 0 0))"}]
exits: [{id: east, area: "POLYGON ((19 0, 20 0, 20 2, 19 2, 19 0))"}]
profiles:
  - {id: earlier, radius: 0.25}
  - {id: adult, speed: 0.5, radius: 0.2, uninformed_share: 0.75}
  - {id: later, speed: 2, uninformed_share: 0}
groups: [{id: crowd, positions: [[1, 1]]}])yaml");
  const ProfileSpec& earlier = scenario.profiles[0];
  EXPECT_EQ(earlier.speed.max, 0.5);
  EXPECT_EQ(earlier.radius.max, 0.25);
  EXPECT_EQ(earlier.uninformed_share, 0.75);
  const ProfileSpec& later = scenario.profiles[2];
  EXPECT_EQ(later.speed.max, 2);
  EXPECT_EQ(later.radius.max, 0.2);
  EXPECT_EQ(later.uninformed_share, 0);
}

}  // namespace
}  // namespace throng
