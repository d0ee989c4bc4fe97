#include "map_builder.h"
#include "spatial/plane_geometry.h"
#include "support/evacuation.h"
#include "support/seed_range.h"

namespace throng {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class OsmRoadRulesTest : public OsmImportTest {
 protected:
  Scenario import_map(const MapBuilder& map, const OsmImportOptions& options = {}) {
    return import_objects(map.format_objects(), options);
  }
};

constexpr Vector2 kArmDirections[] = {{1, 0}, {0, 1}, {-1, 0}, {0, -1}};

/// Ways 1 to 4 lead from the east, north, west and south to the origin, with nodes 20 and 100 m before it.
MapBuilder make_crossroads(double turns) {
  MapBuilder map(turns);
  for (const Vector2& arm : kArmDirections)
    map.add_way({arm * 200, arm * 100, arm * 20, {}}, "highway=secondary");
  return map;
}

TEST_F(OsmRoadRulesTest, SignalsOnAJunctionOrItsApproachesAreOneControl) {
  for (const uint32_t seed : list_test_seeds(6)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomStream random(seed, {});
    MapBuilder map = make_crossroads(random.draw_uniform());
    if (seed % 2 == 0) map.add_node({}, "highway=traffic_signals");
    for (const Vector2& arm : std::span(kArmDirections).first(seed % 2 + random.draw_index(4)))
      map.add_node(arm * 20, "highway=traffic_signals#traffic_signals:direction=forward");
    const int distant_id = map.add_node({100, 0}, "highway=traffic_signals");
    const Scenario scenario = import_map(map);
    ASSERT_EQ(scenario.junctions.size(), 1);
    EXPECT_EQ(scenario.junctions[0].control, JunctionSpec::Control::kSignal);
    EXPECT_LT(compute_distance(scenario.junctions[0].at, map.locate_point(scenario, {})), 20);
    EXPECT_THAT(summary_,
                HasSubstr(fmt::format("signals that are at no junction of roads: node {}", distant_id)));
  }
}

TEST_F(OsmRoadRulesTest, SignsMakeTheirApproachesMinor) {
  MapBuilder map = make_crossroads(0.1);
  map.add_node({20, 0}, "highway=stop");
  map.add_node({-20, 0}, "highway=give_way#direction=forward");
  map.add_node({0, 20}, "highway=give_way#direction=backward");
  map.add_node({0, -20}, "highway=traffic_signals#traffic_signals=pedestrian_crossing");
  const Scenario scenario = import_map(map);
  ASSERT_EQ(scenario.junctions.size(), 1);
  EXPECT_EQ(scenario.junctions[0].control, JunctionSpec::Control::kPriority);
  EXPECT_THAT(scenario.junctions[0].minor_roads, ElementsAre(0, 2));
  EXPECT_THAT(summary_, HasSubstr("ignored: traffic signals for pedestrians"));
  for (const Vector2& arm : kArmDirections) map.add_node(arm * 20, "highway=stop");
  EXPECT_THAT(import_map(map).junctions, IsEmpty());
  EXPECT_THAT(summary_, HasSubstr("signs on all approaches"));
}

TEST_F(OsmRoadRulesTest, PriorityFollowsTheClass) {
  MapBuilder map;
  for (double y = 0;
       const std::string tags : {"living_street", "residential", "residential#priority_road=designated",
                                 "trunk_link", "tertiary", "secondary", "primary", "trunk", "motorway"}) {
    map.add_way({{0, y}, {100, y}}, "highway=" + tags);
    y += 30;
  }
  const Scenario scenario = import_map(map);
  for (size_t road = 1; road < 9; ++road)
    EXPECT_LT(scenario.roads.at(road - 1).priority, scenario.roads.at(road).priority);
}

TEST_F(OsmRoadRulesTest, ReadsTheRestrictionsThatApplyToCars) {
  const auto import_restriction = [&](const std::string& tags, int to_way = 2) {
    MapBuilder map = make_crossroads(0.2);
    map.add_relation({{"way", 1, "from"}, {"node", map.add_node({}), "via"}, {"way", to_way, "to"}},
                     "type=restriction#" + tags);
    return import_map(map).turn_restrictions;
  };
  for (const char* tags :
       {"restriction=no_right_turn#except=bicycle;psv", "restriction:motorcar=only_right_turn"}) {
    const TurnRestrictionSpec spec = import_restriction(tags).at(0);
    EXPECT_EQ(std::pair(spec.from_road, spec.to_road), std::pair(0U, 1U));
    EXPECT_EQ(spec.is_only, std::string_view(tags).ends_with("only_right_turn"));
  }
  for (const char* tags :
       {"restriction:hgv=no_right_turn", "restriction=no_right_turn#except=psv;motorcar",
        "restriction=no_right_turn_on_red", "restriction:conditional=no_right_turn @ (7:00-9:00)"})
    EXPECT_THAT(import_restriction(tags), IsEmpty()) << tags;
  EXPECT_THAT(summary_, HasSubstr("ignored: conditional restrictions: relation 1"));
  EXPECT_THAT(import_restriction("restriction=only_right_turn", 99), IsEmpty());
  EXPECT_THAT(summary_, HasSubstr("no roads of the extract, or do not meet: relation 1"));
}

TEST_F(OsmRoadRulesTest, ViaWaysAreInAnyOrderAndDirection) {
  MapBuilder map(0.4);
  const int from = map.add_way({{-200, 0}, {0, 0}}, "highway=primary#oneway=yes");
  const int second = map.add_way({{0, 12}, {0, 6}}, "highway=primary");
  const int first = map.add_way({{0, 0}, {0, 6}}, "highway=primary");
  const int to = map.add_way({{0, 12}, {-200, 12}}, "highway=primary#oneway=yes");
  map.add_way({{200, 12}, {0, 12}}, "highway=primary#oneway=yes");
  map.add_way({{0, 0}, {200, 0}}, "highway=primary#oneway=yes");
  map.add_relation({{"way", to, "to"}, {"way", second, "via"}, {"way", first, "via"}, {"way", from, "from"}},
                   "type=restriction#restriction=no_u_turn");
  const Scenario scenario = import_map(map, {.agent_count = 40, .vehicle_count = 20});
  EXPECT_THAT(scenario.turn_restrictions.at(0).via_roads, ElementsAre(2, 1));
  expect_complete_evacuation(scenario, 40);
}

TEST_F(OsmRoadRulesTest, ARestrictionThatRepeatsAViaWayIsLeftOut) {
  MapBuilder map;
  const int from = map.add_way({{-200, 0}, {0, 0}}, "highway=primary");
  const int to = map.add_way({{0, 0}, {200, 0}}, "highway=primary");
  const int via = map.add_way({{0, 0}, {0, 200}}, "highway=primary");
  map.add_way({{-200, 200}, {0, 200}, {200, 200}}, "highway=primary");
  map.add_relation({{"way", from, "from"}, {"way", via, "via"}, {"way", via, "via"}, {"way", to, "to"}},
                   "type=restriction#restriction=no_u_turn");
  const Scenario scenario = import_map(map, {.agent_count = 40, .vehicle_count = 20});
  EXPECT_THAT(scenario.turn_restrictions, testing::IsEmpty());
  EXPECT_THAT(summary_, testing::HasSubstr("or do not meet: relation 1"));
}

TEST_F(OsmRoadRulesTest, RoundaboutsAndDualCarriagewaysShowTheDrivingSide) {
  for (const uint32_t seed : list_test_seeds(12)) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomStream random(seed, {});
    MapBuilder map(random.draw_uniform());
    const bool is_left = seed % 2 == 0;
    const auto add_oneway = [&](Vector2 from, Vector2 to, const std::string& tags) {
      if (is_left) from.y = -from.y, to.y = -to.y;
      if (random.draw_index(2) == 0) return map.add_way({from, to}, tags + "#oneway=yes");
      return map.add_way({to, from}, tags + "#oneway=-1");
    };
    const double size_m = random.draw_uniform(8, 24);
    if (seed % 4 < 2) {
      for (int i = 0; i < 8; ++i) {
        add_oneway(make_direction(i / 8.0) * size_m, make_direction((i + 1) % 8 / 8.0) * size_m,
                   "highway=tertiary#junction=roundabout");
      }
    } else {
      add_oneway({0, 0}, {300, 0}, "highway=primary#name=Avenue");
      add_oneway({300, size_m}, {0, size_m}, "highway=primary#name=Avenue");
    }
    // Two one-way streets of a block say nothing.
    add_oneway({900, 100}, {0, 100}, "highway=residential#name=First");
    add_oneway({0, 130}, {900, 130}, "highway=residential#name=Second");
    const Scenario scenario = import_map(map);
    EXPECT_EQ(scenario.driving_side, is_left ? DrivingSide::kLeft : DrivingSide::kRight);
    EXPECT_EQ(scenario.roads[0].is_roundabout, seed % 4 < 2);
    EXPECT_THAT(summary_, HasSubstr("as on most roundabouts"));
    if (seed <= 2) {
      const DrivingSide other = is_left ? DrivingSide::kRight : DrivingSide::kLeft;
      EXPECT_EQ(import_map(map, {.driving_side = other}).driving_side, other);
    }
  }
  EXPECT_EQ(import_map(make_crossroads(0)).driving_side, DrivingSide::kRight);
  EXPECT_THAT(summary_, HasSubstr("no roundabout or dual carriageway shows the side"));
}

TEST_F(OsmRoadRulesTest, CrossingsAreTaggedNodesAndThoseOfPathsAcrossARoad) {
  MapBuilder map = make_crossroads(0.6);
  const int tagged_id = map.add_node({100, 0}, "highway=crossing");
  map.add_node({0, 100}, "highway=crossing#crossing=no");
  map.add_node({-100, 9}, "highway=crossing");
  map.add_way({{-100, -9}, {-100, 0}, {-100, 9}}, "highway=footway#footway=crossing");
  const Scenario scenario = import_map(map);
  ASSERT_THAT(list_ids(scenario.crossings), ElementsAre(fmt::format("crossing-{}", tagged_id),
                                                        fmt::format("crossing-{}", map.add_node({-100, 0}))));
  EXPECT_LT(compute_distance(scenario.crossings[1].at, map.locate_point(scenario, {-100, 0})), 20);
}

TEST_F(OsmRoadRulesTest, SidewalkLiesBesideTheLanesOnItsOwnSide) {
  for (const auto& [tags, left_m, right_m] : std::initializer_list<std::tuple<std::string, double, double>>{
           {"sidewalk=right", 3.5, 5}, {"sidewalk=left", 5, 3.5}, {"width=5#sidewalk=both", 4.35, 4.35}}) {
    MapBuilder map(0.13);
    map.add_way({{0, 0}, {100, 0}, {200, 40}, {300, 40}}, "highway=residential#" + tags);
    const Scenario scenario = import_map(map);
    for (const Vector2& center : {Vector2{50, 0}, Vector2{250, 40}}) {
      for (const double side_m : {left_m, -right_m}) {
        for (const double factor : {0.98, 1.02}) {
          const Point2 point = map.locate_point(scenario, center + Vector2{0, side_m * factor});
          EXPECT_EQ(contains_point(scenario.levels[0].walkable, point), factor < 1) << tags << ", " << side_m;
        }
      }
    }
  }
}

}  // namespace
}  // namespace throng
