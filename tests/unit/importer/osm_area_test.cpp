#include "map_builder.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using testing::HasSubstr;
using testing::Not;

class OsmAreaTest : public OsmImportTest {
 protected:
  /// The walkable area, in square metres, of `map` with a pedestrian multipolygon of `members`.
  double measure_square(MapBuilder map, const std::vector<MapBuilder::Member>& members) {
    map.add_relation(members, "type=multipolygon#highway=pedestrian");
    return measure_area(import_objects(map.format_objects()).levels.at(0).walkable);
  }
};

constexpr int kMissingId = 999;
constexpr const char* kIncompleteNote = "where an area's outline is missing: relation 1";

TEST_F(OsmAreaTest, SquareKeepsWhatTheExtractHasOfIt) {
  for (const uint32_t seed : list_test_seeds(20)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomStream random(seed, {});
    MapBuilder map(random.draw_uniform());
    // An outline of 12 ways in any order and direction. A missing one is straight, so it loses no area.
    constexpr int kSideCount = 12;
    VectorRing shell;
    for (int i = 0; i < kSideCount; ++i)
      shell.push_back(make_direction(1.0 * i / kSideCount) * random.draw_uniform(55, 60));
    std::vector<MapBuilder::Member> members;
    const auto add_member = [&](int id, const char* role) {
      members.insert(members.begin() + random.draw_index(members.size() + 1), {"way", id, role});
    };
    bool is_complete = true;
    for (int i = 0; i < kSideCount; ++i) {
      VectorRing side = {shell[i], shell[(i + 1) % kSideCount]};
      if (random.draw_index(2) == 0) std::ranges::reverse(side);
      const bool is_missing = i % 3 == 0 && random.draw_index(3) == 0;
      add_member(is_missing ? kMissingId + i : map.add_way(side, ""), "outer");
      is_complete &= !is_missing;
    }
    // A hole that shares an edge with the outline, a free one, and a hole that is missing.
    const VectorRing notch = {shell[1], shell[2], shell[2] * 0.7, shell[1] * 0.7};
    add_member(map.add_way({notch[0], notch[1], notch[2], notch[3], notch[0]}, ""), "inner");
    add_member(map.add_way({{-10, -10}, {10, -10}, {10, 10}, {-10, 10}, {-10, -10}}, ""), "inner");
    if (random.draw_index(2) == 0) {
      add_member(kMissingId - 1, "inner");
      is_complete = false;
    }
    EXPECT_NEAR(measure_square(map, members), measure_ring(shell) - measure_ring(notch) - 400, 15);
    EXPECT_THAT(summary_, testing::Conditional(is_complete, Not(HasSubstr(kIncompleteNote)),
                                               HasSubstr(kIncompleteNote)));
  }
}

TEST_F(OsmAreaTest, RolesDecideOnlyWhereAShellMayBeMissing) {
  MapBuilder map;
  const int shell = map.add_way({{0, 0}, {40, 0}, {40, 40}, {0, 40}, {0, 0}}, "");
  const int hole = map.add_way({{10, 10}, {20, 10}, {20, 20}, {10, 20}, {10, 10}}, "");
  const int other_hole = map.add_way({{40, 0}, {60, 0}, {60, 20}, {40, 20}, {40, 0}}, "");
  EXPECT_NEAR(measure_square(map, {{"way", shell, "inner"}, {"way", hole, "outer"}}), 1500, 5);
  EXPECT_NEAR(measure_square(map, {{"way", shell, ""}, {"way", shell, ""}, {"way", hole, ""}}), 1500, 5);
  EXPECT_NEAR(measure_square(
                  map, {{"way", shell, "outer"}, {"way", kMissingId, "outer"}, {"way", other_hole, "inner"}}),
              1600, 5);
}

TEST_F(OsmAreaTest, ClosedWayWithMissingNodesIsAnAreaWithExits) {
  const Scenario scenario =
      import_objects(format_nodes(1, {{0, 0}, {40, 0}, {40, 40}, {0, 40}}) +
                     format_way(1, {1, 2, 3, kMissingId, 4, 1}, "highway=pedestrian#area=yes"));
  EXPECT_TRUE(contains_point(scenario.levels.at(0).walkable, convert_to_world(scenario, 20, 20)));
  EXPECT_EQ(scenario.exits.size(), 2);
}

TEST_F(OsmAreaTest, ClosedPierIsAnArea) {
  MapBuilder map;
  map.add_way({{0, 0}, {40, 0}, {40, 10}, {0, 10}, {0, 0}}, "man_made=pier");
  EXPECT_NEAR(measure_area(import_objects(map.format_objects()).levels.at(0).walkable), 400, 5);
}

}  // namespace
}  // namespace throng
