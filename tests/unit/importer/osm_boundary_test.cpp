#include <gtest/gtest-spi.h>

#include "map_builder.h"
#include "support/evacuation.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using testing::HasSubstr;

class OsmBoundaryTest : public OsmImportTest {
 protected:
  /// Imports `map`, and expects an exit at each of `ends` and no other.
  void expect_exits(const MapBuilder& map, const VectorRing& ends, const std::string& bounds = "") {
    const Scenario scenario = import_objects(bounds + map.format_objects(), {.agent_count = 20});
    EXPECT_EQ(scenario.exits.size(), ends.size());
    for (const Vector2& end : ends) {
      EXPECT_TRUE(std::ranges::any_of(
          scenario.exits,
          [&](const AreaSpec& exit) { return contains_point(exit.area, map.locate_point(scenario, end)); }))
          << end.x << ", " << end.y;
    }
  }
};

using OsmBoundaryKnownIssueTest = OsmBoundaryTest;

constexpr double kBlockSideM = 100;

/// Adds a grid of `counts` streets, each of which runs `draw_overhang()` metres beyond it at both ends.
/// Returns those ends.
VectorRing add_open_grid(MapBuilder& map, std::array<int, 2> counts, const std::string& tags, bool is_split,
                         const std::function<double()>& draw_overhang) {
  VectorRing ends;
  for (const int axis : {0, 1}) {
    for (int street = 0; street < counts[axis]; ++street) {
      VectorRing points = {{street * kBlockSideM, -draw_overhang()}};
      for (int row = 0; row < counts[1 - axis]; ++row) points.push_back({points[0].x, row * kBlockSideM});
      points.push_back({points[0].x, points.back().y + draw_overhang()});
      for (Vector2& point : points) point = axis == 0 ? point : Vector2{point.y, point.x};
      for (size_t i = 1; is_split && i < points.size(); ++i) map.add_way({points[i - 1], points[i]}, tags);
      if (!is_split) map.add_way(points, tags);
      ends.insert(ends.end(), {points.front(), points.back()});
    }
  }
  return ends;
}

TEST_F(OsmBoundaryTest, EachStreetThatLeavesARotatedGridHasAnExit) {
  for (const uint32_t seed : list_test_seeds(12)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomStream random(seed, {});
    MapBuilder map(seed == 1 ? 28.0 / 360 : random.draw_uniform());
    const std::array counts = {3 + static_cast<int>(random.draw_index(5)),
                               3 + static_cast<int>(random.draw_index(5))};
    const std::string tags =
        std::array{"highway=primary", "highway=residential", "highway=footway"}[seed % 3];
    const bool is_ragged = seed % 4 != 1;
    const VectorRing ends = add_open_grid(map, counts, tags, random.draw_index(2) == 0, [&] {
      if (!is_ragged) return 50.0;
      return random.draw_index(10) == 0 ? random.draw_uniform(500, 2000) : random.draw_uniform(25, 200);
    });
    // A cul-de-sac in a corner block.
    map.add_way({{0, 0}, {25, 20}}, tags);
    expect_exits(map, ends, random.draw_index(2) == 0 ? map.format_tight_bounds() : "");
  }
}

TEST_F(OsmBoundaryTest, PathLeavesOnlyWhereStreetsDoAndAPierNowhere) {
  MapBuilder map(0.1);
  VectorRing ends;
  for (const double x : {0, 100, 200, 300}) {
    map.add_way({{x, 0}, {x, 100}, {x, 200}, {x, 260}}, "highway=residential");
    ends.push_back({x, 260});
  }
  for (const double y : {0, 100, 200})
    map.add_way({{0, y}, {100, y}, {150, y}, {200, y}, {250, y}, {300, y}}, "highway=residential");
  map.add_way({{150, 200}, {150, 250}}, "highway=footway");
  map.add_way({{250, 200}, {250, 250}}, "man_made=pier");
  map.add_way({{150, 0}, {150, -80}}, "highway=footway");
  ends.push_back({150, 250});
  expect_exits(map, ends);
  EXPECT_THAT(summary_, HasSubstr("exits at the dead ends on the outline of the map: way 1"));
}

TEST_F(OsmBoundaryTest, CarriagewaysThatMeetBeyondTheCutHaveAnExit) {
  MapBuilder map(0.3);
  VectorRing ends = add_open_grid(map, {3, 3}, "highway=residential", true, [] { return 40.0; });
  map.add_way({{200, 100}, {230, 130}, {400, 145}, {500, 150}}, "highway=primary#oneway=yes");
  map.add_way({{500, 150}, {400, 155}, {230, 170}, {200, 200}}, "highway=primary#oneway=yes");
  ends.push_back({500, 150});
  expect_exits(map, ends);
}

TEST_F(OsmBoundaryTest, PedestriansEnterAnExitAtABollardThatEndsTwoWays) {
  for (const double bollard_x : {100.0, 99.9}) {
    MapBuilder map;
    map.add_way({{-100, 0}, {0, 0}, {99.9, 0}, {100, 0}}, "highway=residential");
    map.add_way({{0, -100}, {0, 0}, {0, 100}}, "highway=residential");
    map.add_way({{0, 0}, {99.9, 0}, {100, 0}}, "highway=footway");
    map.add_node({bollard_x, 0}, "barrier=bollard");
    const Scenario scenario = import_objects(map.format_objects(), {.agent_count = 20});
    EXPECT_EQ(scenario.exits.size(), 4);
    expect_complete_evacuation(scenario, 20);
  }
}

TEST_F(OsmBoundaryTest, DeadEndsInsideTrueBoundsAreNoExits) {
  MapBuilder map(0.05);
  add_open_grid(map, {3, 3}, "highway=residential", true, [] { return 40.0; });
  map.add_way({{240, 100}, {2000, 100}}, "highway=residential");
  EXPECT_EQ(import_objects(format_bounds(-500, -500, 700, 700) + map.format_objects()).exits.size(), 1);
}

TEST_F(OsmBoundaryTest, DeadEndsOfMainRoadsInsideTrueBoundsAreNoExits) {
  // The way that leaves either runs beyond the bounds, or is cut off at them.
  for (const double end_x : {2000, 700}) {
    MapBuilder map;
    add_open_grid(map, {3, 3}, "highway=secondary", true, [] { return 40.0; });
    map.add_way({{240, 100}, {end_x, 100}}, "highway=residential");
    EXPECT_EQ(import_objects(format_bounds(-500, -500, 700, 700) + map.format_objects()).exits.size(), 1)
        << "end_x " << end_x;
  }
}

TEST_F(OsmBoundaryTest, MainRoadsThatEndAtACoastAreNoExitsWhereTheTownFillsItsBounds) {
  MapBuilder map;
  VectorRing ends = add_open_grid(map, {7, 7}, "highway=secondary", true, [] { return 40.0; });
  std::erase_if(ends, [](const Vector2& end) { return end.y < 0; });
  for (Vector2& end : ends) end = {std::clamp(end.x, -20.0, 620.0), std::min(end.y, 620.0)};
  expect_exits(map, ends, format_bounds(-20, -300, 620, 620));
}

TEST_F(OsmBoundaryTest, ADeadEndOfAVillageIsNoExitAlthoughTheCornersOfItsBoundsAreEmpty) {
  MapBuilder map;
  for (const double x : {-300, -150, 0, 150, 300})
    map.add_way({{x, 0}, {x, 150}, {x, 300}}, "highway=residential");
  for (const double y : {0, 150, 300})
    map.add_way({{-300, y}, {-150, y}, {0, y}, {150, y}, {300, y}}, "highway=residential");
  for (const double x : {-150, 0}) map.add_way({{x, 300}, {x, 700}}, "highway=residential");
  map.add_way({{300, 300}, {700, 300}}, "highway=residential");
  for (const double y : {0, 150}) map.add_way({{-300, y}, {-400, y}}, "highway=residential");
  map.add_way({{0, 0}, {0, -150}}, "highway=secondary");
  expect_exits(map, {{-150, 599}, {0, 599}, {599, 300}}, format_bounds(-600, -500, 600, 600));
}

/// A grid of 600 x 300 m, from which one street leaves the bounds to the north and one to the east.
MapBuilder make_village() {
  MapBuilder map;
  for (const double x : {-300, -150, 0, 150, 300})
    map.add_way({{x, 0}, {x, 150}, {x, 300}}, "highway=residential");
  for (const double y : {0, 150, 300})
    map.add_way({{-300, y}, {-150, y}, {0, y}, {150, y}, {300, y}}, "highway=residential");
  map.add_way({{0, 300}, {0, 700}}, "highway=residential");
  map.add_way({{300, 300}, {700, 300}}, "highway=residential");
  return map;
}

TEST_F(OsmBoundaryTest, MinorDeadEndsAllRoundAVillageDoNotMakeItsQuayAnExit) {
  MapBuilder map = make_village();
  for (const double y : {0, 150, 300}) map.add_way({{-300, y}, {-400, y}}, "highway=residential");
  for (const double x : {-300, -150, 150, 300}) map.add_way({{x, 0}, {x, -150}}, "highway=residential");
  map.add_way({{0, 0}, {0, -150}}, "highway=secondary");
  expect_exits(map, {{0, 599}, {599, 300}}, format_bounds(-600, -500, 600, 600));
}

TEST_F(OsmBoundaryTest, MainRoadsThatEndAtOneCoastOfAVillageAreNoExits) {
  MapBuilder map = make_village();
  for (const double x : {-300, -150, 0, 150, 300}) map.add_way({{x, 0}, {x, -150}}, "highway=secondary");
  expect_exits(map, {{0, 599}, {599, 300}}, format_bounds(-600, -500, 600, 600));
}

TEST_F(OsmBoundaryKnownIssueTest, MainRoadsThatEndRoundAPeninsulaAreNoExits) {
  MapBuilder map = make_village();
  for (const double x : {-150, 300}) map.add_way({{x, 0}, {x, -150}}, "highway=secondary");
  map.add_way({{300, 0}, {550, -150}}, "highway=secondary");
  for (const double y : {0, 300}) map.add_way({{-300, y}, {-400, y + 100}}, "highway=secondary");
  const std::string objects = format_bounds(-600, -500, 600, 600) + map.format_objects();
  const size_t exit_count = import_objects(objects, {.agent_count = 20}).exits.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(exit_count, 2), "exit_count");
}

TEST_F(OsmBoundaryTest, MainRoadsLeaveAPolygonWhoseBoxIsTheBounds) {
  constexpr int kRadius = 4;
  constexpr double kOverhangM = 40;
  constexpr double kReachM = kRadius * kBlockSideM + kOverhangM;
  // A grid in a diamond. In the second case the polygon includes sea in the south.
  for (const double min_y : {-kReachM, -2 * kReachM}) {
    SCOPED_TRACE(fmt::format("min_y {}", min_y));
    MapBuilder map;
    VectorRing ends;
    for (const int axis : {0, 1}) {
      for (int street = -kRadius; street <= kRadius; ++street) {
        const int max_row = kRadius - std::abs(street);
        const double x = street * kBlockSideM;
        const double end_y = max_row * kBlockSideM + kOverhangM;
        VectorRing points = {{x, -end_y}};
        for (int row = -max_row; row <= max_row; ++row) points.push_back({x, row * kBlockSideM});
        points.push_back({x, end_y});
        for (Vector2& point : points) point = axis == 0 ? point : Vector2{point.y, point.x};
        ends.insert(ends.end(), {points.front(), points.back()});
        // One complete way overruns the bounds.
        if (axis == 0 && street == 0) points.back().y += 500;
        for (size_t i = 1; i < points.size(); ++i)
          map.add_way({points[i - 1], points[i]}, "highway=secondary");
      }
    }
    expect_exits(map, ends, format_bounds(-kReachM, min_y, kReachM, kReachM));
  }
}

// split-ways-change-exits.
TEST_F(OsmBoundaryKnownIssueTest, SplittingAWayDoesNotChangeTheExitsOfAnExtractWithoutBounds) {
  const auto count_exits = [this](bool is_split) {
    MapBuilder map;
    add_open_grid(map, {4, 4}, "highway=residential", true, [] { return 50.0; });
    // Two ways that were not cut at the edge of the extract.
    for (const Vector2& corner : {Vector2{0, 300}, Vector2{300, 300}}) {
      const Vector2 middle = {2 * corner.x - 150, 1000};
      const Vector2 end = {3 * corner.x - 300, 1700};
      if (is_split) map.add_way({corner, middle}, "highway=residential");
      map.add_way(is_split ? VectorRing{middle, end} : VectorRing{corner, middle, end},
                  "highway=residential");
    }
    return import_objects(map.format_objects(), {.agent_count = 20}).exits.size();
  };
  const size_t unsplit_exit_count = count_exits(false);
  const size_t split_exit_count = count_exits(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(split_exit_count, unsplit_exit_count), "split_exit_count");
}

}  // namespace
}  // namespace throng
