#include "osm_fixture.h"
#include "spatial/plane_geometry.h"

namespace throng {
namespace {

using testing::HasSubstr;

using OsmClosuresTest = OsmImportTest;

/// Whether one walkable polygon of the first level contains both points.
bool is_connected(const Scenario& scenario, const Vector2& first, const Vector2& second) {
  return std::ranges::any_of(scenario.levels[0].walkable, [&](const Polygon& polygon) {
    return contains_point({polygon}, convert_to_world(scenario, first.x, first.y)) &&
           contains_point({polygon}, convert_to_world(scenario, second.x, second.y));
  });
}

TEST_F(OsmClosuresTest, ShortClosedWaySeparatesItsEnds) {
  for (const std::string kind : {"highway=residential", "highway=footway"}) {
    for (const char* access : {"#access=no", "#foot=private"}) {
      for (const double length_m : {0.2, 1.0, 2.4, 3.5}) {
        SCOPED_TRACE(fmt::format("{}{}, {} m", kind, access, length_m));
        const Scenario scenario =
            import_objects(format_bounds(-90, -90, 90, 90) +
                           format_nodes(1, {{-100, 0}, {0, 0}, {length_m / 2, 0}, {length_m, 0}, {100, 0}}) +
                           format_way(1, {1, 2}, kind) + format_way(2, {2, 3}, kind + access) +
                           format_way(3, {3, 4}, kind + access) + format_way(4, {4, 5}, kind));
        EXPECT_TRUE(is_connected(scenario, {-80, 0}, {-2, 0}));
        EXPECT_TRUE(is_connected(scenario, {80, 0}, {6, 0}));
        EXPECT_FALSE(is_connected(scenario, {-80, 0}, {80, 0}));
      }
    }
  }
}

TEST_F(OsmClosuresTest, ConstructionSeparatesWaysButAStaggeredCrossingDoesNot) {
  const auto is_passable = [&](const char* tags) {
    return is_connected(
        import_objects(format_bounds(-90, -90, 90, 90) +
                       format_nodes(1, {{-100, 0}, {0, 0}, {0, 1}, {100, 1}}) +
                       format_way(1, {1, 2}, "highway=footway") + format_way(2, {2, 3}, tags) +
                       format_way(3, {3, 4}, "highway=footway")),
        {-80, 0}, {80, 1});
  };
  EXPECT_FALSE(is_passable("highway=construction"));
  EXPECT_TRUE(is_passable("highway=primary#foot=use_sidepath"));
}

TEST_F(OsmClosuresTest, ClosedLinkWithinTheWidthOfAStreetStaysClosed) {
  const Scenario scenario = import_objects(
      format_bounds(-90, -90, 90, 90) + format_nodes(1, {{-100, 0}, {0, 0}, {100, 0}, {0, 3}, {0, 100}}) +
      format_way(1, {1, 2, 3}, "highway=residential") +
      format_way(2, {2, 4}, "highway=footway#access=private") + format_way(3, {4, 5}, "highway=footway"));
  EXPECT_TRUE(is_connected(scenario, {-80, 0}, {80, 0}));
  EXPECT_FALSE(is_connected(scenario, {0, 0}, {0, 50}));
}

TEST_F(OsmClosuresTest, SummaryNamesAClosedWayBetweenOverlappingWays) {
  import_objects(format_nodes(1, {{-100, 0}, {0, 0}, {100, 0}, {-100, 4}, {0, 4}, {100, 4}}) +
                 format_way(1, {1, 2, 3}, "highway=residential") +
                 format_way(2, {4, 5, 6}, "highway=footway") +
                 format_way(3, {2, 5}, "highway=footway#access=no"));
  EXPECT_THAT(summary_, HasSubstr("can be passed on an overlapping way: way 3"));
}

TEST_F(OsmClosuresTest, GateOpensAFenceWithoutAWay) {
  const auto import_square = [&](const char* gate_tags, const std::string& other_way = "") {
    return import_objects(format_nodes(1, {{0, 0}, {40, 0}, {40, 20}, {0, 20}, {20, -5}, {20, 25}, {90, 0}}) +
                          format_node(8, 20, 10, gate_tags) + format_way(1, {1, 2, 3, 4, 1}, "place=square") +
                          format_way(2, {5, 8, 6}, "barrier=fence") +
                          format_way(3, {2, 7}, "highway=residential") + other_way);
  };
  const Scenario scenario = import_square("barrier=gate#width=4");
  EXPECT_TRUE(is_connected(scenario, {5, 10}, {20, 11.9}));
  EXPECT_FALSE(is_connected(scenario, {5, 10}, {20, 12.1}));
  EXPECT_TRUE(is_connected(import_square("barrier=gate"), {5, 10}, {35, 10}));
  EXPECT_THAT(summary_, HasSubstr("1.5 m for a gate in a fence without 'width': node 8"));
  EXPECT_TRUE(is_connected(import_square("barrier=gate", format_way(4, {1, 8, 3}, "highway=proposed")),
                           {5, 10}, {35, 10}));
  EXPECT_FALSE(is_connected(import_square("barrier=fence_post"), {5, 10}, {35, 10}));
  EXPECT_FALSE(is_connected(import_square("barrier=gate#locked=yes"), {5, 10}, {35, 10}));
}

TEST_F(OsmClosuresTest, UnbuiltSquaresAndPlatformsAreLeftOut) {
  const auto measure_ground = [&](std::initializer_list<int> nodes, const char* tags) {
    return measure_area(import_objects(format_nodes(1, {{0, 0}, {90, 0}, {40, 0}, {40, 30}, {60, 30}}) +
                                       format_way(1, {1, 2}, "highway=residential") +
                                       format_way(2, nodes, tags))
                            .levels.at(0)
                            .walkable);
  };
  const double street_m2 = measure_ground({3, 4}, "");
  for (const char* tags :
       {"highway=construction#place=square", "highway=proposed#area:highway=pedestrian",
        "railway=construction#public_transport=platform", "railway=proposed#public_transport=platform"}) {
    EXPECT_NEAR(measure_ground({3, 4, 5, 3}, tags), street_m2, 1) << tags;
    EXPECT_THAT(summary_, HasSubstr("proposed or under construction: way 2"));
    EXPECT_NEAR(measure_ground({3, 4}, tags), street_m2, 1) << tags;
    EXPECT_THAT(summary_, HasSubstr("left out: other kinds of way"));
  }
  EXPECT_GT(measure_ground({3, 4}, "highway=footway#railway=proposed"), street_m2 + 50);
}

TEST_F(OsmClosuresTest, FenceSeparatesWaysWhoseWidthsOverlap) {
  for (const double y : {0.8, 2.0, 5.0}) {
    SCOPED_TRACE(y);
    const std::string objects =
        format_bounds(-90, -90, 90, 90) +
        format_nodes(
            1, {{-100, 0}, {100, 0}, {-100, y}, {100, y}, {-100, y + 0.8}, {100, y + 0.8}, {0, -9}, {0, 9}}) +
        format_way(1, {1, 2}, "highway=residential") +
        format_way(2, {3, 4}, y < 5 ? "barrier=fence" : "natural=cliff") +
        format_way(3, {5, 6}, "highway=footway");
    const Scenario scenario = import_objects(objects);
    EXPECT_TRUE(is_connected(scenario, {-80, 0}, {80, 0}));
    EXPECT_TRUE(is_connected(scenario, {-80, y + 0.8}, {80, y + 0.8}));
    EXPECT_FALSE(is_connected(scenario, {0, 0}, {0, y + 0.8}));
    const Scenario crossed = import_objects(objects + format_way(4, {7, 8}, "highway=footway#width=3"));
    EXPECT_TRUE(is_connected(crossed, {0, 0}, {1.4, y}));
    EXPECT_FALSE(is_connected(crossed, {0, 0}, {1.6, y}));
  }
}

TEST_F(OsmClosuresTest, FenceAlongTheCentreLineLeavesTheWayOpen) {
  const Scenario scenario = import_objects(
      format_bounds(-90, -90, 90, 90) + format_nodes(1, {{-100, 0}, {100, 0}, {-50, 0.15}, {50, 0.15}}) +
      format_way(1, {1, 2}, "highway=footway#width=0.7") + format_way(2, {3, 4}, "barrier=fence"));
  EXPECT_TRUE(is_connected(scenario, {-80, 0}, {80, 0}));
  EXPECT_THAT(summary_, HasSubstr("fences within 0.5 m of the centre line of a way: way 1"));
}

TEST_F(OsmClosuresTest, ExitEndsAtABarrierNearTheBounds) {
  for (const char* tags : {"barrier=gate#locked=yes", "barrier=turnstile", "barrier=bollard"}) {
    for (const double x : {87.5, 89.0, 89.8}) {
      const Scenario scenario =
          import_objects(format_bounds(-90, -90, 90, 90) + format_nodes(1, {{-100, 0}, {100, 0}}) +
                         format_node(3, x, 0, tags) + format_way(1, {1, 3, 2}, "highway=residential"));
      for (const auto& exit : scenario.exits)
        EXPECT_FALSE(contains_point(exit.area, convert_to_world(scenario, x - 0.3, 0)))
            << tags << " at " << x;
    }
  }
}

TEST_F(OsmClosuresTest, StreetThatContinuesAsAClosedOneHasNoExit) {
  const Scenario scenario = import_objects(format_nodes(1, {{-100, 0}, {100, 0}, {200, 0}}) +
                                           format_way(1, {1, 2}, "highway=residential") +
                                           format_way(2, {2, 3}, "highway=residential#access=no"));
  EXPECT_THAT(list_ids(scenario.exits), testing::ElementsAre("exit-west"));
}

TEST_F(OsmClosuresTest, LockedEntranceOfAStadiumIsNoGate) {
  const auto import_stadium = [&](const char* east_tags) {
    return import_objects(
        format_nodes(
            1, {{0, 0}, {60, 0}, {60, 40}, {0, 40}, {-20, -20}, {80, -20}, {80, 60}, {-20, 60}, {-200, 60}}) +
        format_node(10, 0, 20, "entrance=yes#locked=yes") + format_node(11, 60, 20, east_tags) +
        format_way(1, {1, 2, 11, 3, 4, 10, 1}, "leisure=stadium") +
        format_way(2, {8, 5, 6, 7, 8, 9}, "highway=residential"));
  };
  EXPECT_EQ(import_stadium("entrance=yes").doors.size(), 1);
  EXPECT_THAT(summary_, HasSubstr("entrances that are locked or private: node 10"));
  EXPECT_GT(import_stadium("entrance=service#access=private").doors.size(), 1);
  const Scenario scenario = import_stadium("");
  EXPECT_GT(scenario.doors.size(), 1);
  for (const DoorSpec& gate : scenario.doors)
    EXPECT_GT(compute_distance(gate.line[0], convert_to_world(scenario, 0, 20)), 6000);
}

}  // namespace
}  // namespace throng
