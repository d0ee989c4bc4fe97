#include "routing/router.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "routing/route_state.h"
#include "routing/zone_position.h"
#include "unit/routing/point_walker.h"

namespace throng {
namespace {

/// A corridor of 40 m by 4 m with exit 0 in the west, exit 1 in the east and a door at x = 5.
std::string make_corridor(const std::string& group_keys, const std::string& other_keys = "") {
  return fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
exits: [{{id: west, area: {}}}, {{id: east, area: {}}}]
doors: [{{id: door, line: [[5, 0], [5, 4]]}}]
zones: [{{id: zone, area: {}}}]
groups: [{{id: group, {}}}]
{})",
                     format_rectangle(0, 0, 40, 4), format_rectangle(0, 0, 1, 4),
                     format_rectangle(39, 0, 40, 4), format_rectangle(20, 0, 30, 4), group_keys, other_keys);
}

/// Two floors joined by the connectors `near` and `far`, of which `near` has the keys `near_keys`.
std::string make_floors(const std::string& near_keys, const std::string& other_keys = "") {
  return fmt::format(R"(
levels:
  - {{id: ground, walkable: {}}}
  - {{id: upper, elevation: 4, walkable: {}}}
connectors:
  - {{id: near, {}}}
  - {{id: far, kind: stairs, from: {{level: upper, edge: [[10, 8], [10, 10]]}},
     to: {{level: ground, edge: [[18, 8], [18, 10]]}}}}
exits: [{{id: exit, level: ground, area: {}}}]
groups: [{{id: group, level: upper, positions: [[5, 2]]}}]
{})",
                     format_rectangle(18, 0, 30, 20), format_rectangle(0, 0, 10, 20), near_keys,
                     format_rectangle(29, 0, 30, 20), other_keys);
}

constexpr std::string_view kUpperEnd = "{level: upper, edge: [[10, 1], [10, 3]]}";
constexpr std::string_view kLowerEnd = "{level: ground, edge: [[18, 1], [18, 3]]}";
constexpr uint32_t kNearSurface = 2;

bool uses_near_connector(const std::string& yaml) {
  const auto world = compile_test_world(yaml);
  const PointWalker::Walk walk = PointWalker(world).walk_first_agent();
  EXPECT_EQ(walk.exit, 0U);
  return std::ranges::any_of(walk.states, [&](const Entity& agent) {
    return world->get_mesh().cells[agent.location].surface == kNearSurface;
  });
}

TEST(RouterTest, WalksStraightToTheNearestExit) {
  const PointWalker::Walk walk = PointWalker(make_corridor("positions: [[20.1, 0.7]]")).walk_first_agent();
  EXPECT_EQ(walk.exit, 1U);
  EXPECT_EQ(walk.heading_change_count, 0U);
  EXPECT_NEAR(walk.length_mm, 18900, 101);
  EXPECT_EQ(PointWalker(make_corridor("positions: [[19.9, 0.7]]")).walk_first_agent().exit, 0U);
}

TEST(RouterTest, TakesOnlyItsOwnExits) {
  EXPECT_EQ(PointWalker(make_corridor("positions: [[0.5, 2]], exits: [east]")).walk_first_agent().exit, 1U);
}

TEST(RouterTest, ReroutesInTheTickOfEachEvent) {
  PointWalker walker(
      make_corridor("positions: [[15, 2]]", "events: [{time: 1.3, close: west}, {time: 2.1, open: west}]"));
  const PointWalker::Walk walk = walker.walk_first_agent();
  EXPECT_LT(walk.states[12].vx, 0);
  EXPECT_GT(walk.states[13].vx, 0);
  EXPECT_GT(walk.states[20].vx, 0);
  EXPECT_LT(walk.states[21].vx, 0);
  EXPECT_EQ(walk.exit, 0U);
}

TEST(RouterTest, IgnoresAnEventThatDoesNotChangeItsRoute) {
  const std::string group = "positions: [[15, 0.2]]";
  EXPECT_EQ(
      PointWalker(make_corridor(group)).walk_first_agent().states,
      PointWalker(make_corridor(group, "events: [{time: 1.3, close: east}]")).walk_first_agent().states);
}

TEST(RouterTest, FallsBackToAnyExitWhenItsOwnAreClosedOrCutOff) {
  for (const std::string closed : {"west", "door"}) {
    PointWalker walker(
        make_corridor("positions: [[10, 2]], exits: [west]", "events: [{time: 1, close: " + closed + "}]"));
    EXPECT_EQ(walker.walk_first_agent().exit, 1U) << closed;
  }
}

TEST(RouterTest, IsTrappedUntilARouteOpens) {
  PointWalker walker(
      make_corridor("positions: [[10, 2]]",
                    "events: [{time: 0, close: door}, {time: 0, close: east}, {time: 5.5, open: door}]"));
  const PointWalker::Walk walk = walker.walk_first_agent();
  EXPECT_TRUE(walk.states[54].is_trapped());
  EXPECT_EQ(walk.states[54].position, walk.states[0].position);
  EXPECT_EQ(walker.measure_route(54, walk.states[53]), kNoIndex);
  EXPECT_FALSE(walk.states[55].is_trapped());
  EXPECT_EQ(walk.exit, 0U);
}

TEST(RouterTest, PassesThroughAZoneWithoutStopping) {
  const PointWalker::Walk walk =
      PointWalker(make_corridor("positions: [[0.5, 2]], exits: [west], via: [{zone: zone}]"))
          .walk_first_agent();
  EXPECT_EQ(walk.exit, 0U);
  EXPECT_NEAR(walk.length_mm, 19500 + 19000, 300);
}

TEST(RouterTest, SpreadsThroughAZoneAndStaysUntilItsTime) {
  PointWalker walker(make_corridor("area: " + format_rectangle(6, 0, 19, 4) +
                                   ", count: 100, via: [{zone: zone, until: 40}]"));
  const int32_t zone_x = compile_test_world(make_corridor("positions: [[1, 1]]"))->get_bounds().min.x + 20000;
  std::set<int32_t> occupied_metres;
  for (const Entity& agent : walker.create_agents()) {
    const PointWalker::Walk walk = walker.walk_agent(agent);
    EXPECT_FALSE(is_walking(walk.states[399]));
    EXPECT_TRUE(is_walking(walk.states[400]));
    EXPECT_EQ(walk.exit, 1U);
    occupied_metres.insert((walk.states[399].position.x - zone_x) / 1000);
  }
  EXPECT_EQ(occupied_metres.size(), 10U);
}

TEST(RouterTest, DrawsZonePositionsUniformly) {
  // The door divides the zone into cells of very different sizes.
  const auto world = compile_test_world(R"(
levels: [{id: ground, walkable: 'POLYGON ((0 0, 40 0, 40 4, 0 4, 0 0))'}]
exits: [{id: exit, area: 'POLYGON ((39 0, 40 0, 40 4, 39 4, 39 0))'}]
doors: [{id: door, line: [[1, 0], [3, 4]]}]
zones: [{id: zone, area: 'POLYGON ((0 0, 10 0, 10 4, 0 4, 0 0))'}]
groups: [{id: group, positions: [[20, 2]]}])");
  RouteCache cache(*world);
  RouteView view;
  const QueueTable table;
  view.select_step(cache, {}, table, 0);
  const Walker walker;
  std::array<int, 10> metre_counts = {};
  for (uint64_t draw = 0; draw < 100000; ++draw) {
    const Point2 position = ZonePositions(view, 0, walker, mix_bits(draw)).compute_position(0);
    ++metre_counts[std::min((position.x - world->get_bounds().min.x) / 1000, 9)];
  }
  for (const int count : metre_counts) EXPECT_NEAR(count, 10000, 500);
}

TEST(RouterTest, SkipsAZoneThatIsLateOrUnreachable) {
  EXPECT_NEAR(PointWalker(make_corridor("positions: [[6, 2]], via: [{zone: zone, until: 3}]"))
                  .walk_first_agent()
                  .length_mm,
              3000 + 8000, 200);
  EXPECT_NEAR(PointWalker(make_corridor("positions: [[3, 2]], via: [{zone: zone}]",
                                        "events: [{time: 0, close: door}]"))
                  .walk_first_agent()
                  .length_mm,
              2000, 101);
}

TEST(RouterTest, ChoosesConnectorsByDirectionClosureAndTravelTime) {
  const std::string down = fmt::format("from: {}, to: {}", kUpperEnd, kLowerEnd);
  EXPECT_TRUE(uses_near_connector(make_floors("kind: stairs, " + down)));
  EXPECT_TRUE(uses_near_connector(make_floors("kind: escalator, speed: 0.75, " + down)));
  EXPECT_FALSE(uses_near_connector(make_floors("kind: escalator, speed: 0.3, " + down)));
  EXPECT_FALSE(uses_near_connector(
      make_floors(fmt::format("kind: escalator, speed: 2, from: {}, to: {}", kLowerEnd, kUpperEnd))));
  EXPECT_FALSE(uses_near_connector(make_floors("kind: stairs, " + down, "events: [{time: 2, close: near}]")));
}

TEST(RouterTest, GoesOnAlongAConnectorThatCloses) {
  PointWalker walker(make_floors(fmt::format("kind: ramp, from: {}, to: {}", kUpperEnd, kLowerEnd),
                                 "events: [{time: 6, close: near}]"));
  EXPECT_NEAR(walker.walk_first_agent().length_mm, 24000, 101);
}

TEST(RouterTest, AvoidsAGapThatIsTooNarrowForItsBody) {
  const auto measure_walk = [](double radius) {
    return PointWalker(fmt::format(R"yaml(
levels: [{{id: ground, walkable: "POLYGON ((0 0, 20 0, 20 20, 0 20, 0 0), (10 0.6, 11 15, 9 15, 10 0.6))"}}]
exits: [{{id: exit, area: {}}}]
profiles: [{{id: body, speed: 1, radius: {}}}]
groups: [{{id: group, profile: body, positions: [[2, 1]]}}])yaml",
                                   format_rectangle(19, 0, 20, 2), radius))
        .walk_first_agent();
  };
  EXPECT_LT(measure_walk(0.2).length_mm, 17500);
  EXPECT_GT(measure_walk(0.35).length_mm, 32000);
  EXPECT_EQ(measure_walk(0.35).exit, 0U);
}

TEST(RouterTest, SqueezesBackThroughAGapThatItWasPushedThrough) {
  const auto world = compile_test_world(R"yaml(
levels: [{id: ground, walkable: [[0, 0], [9, 0], [9, 4], [4.32, 4], [4.32, 5], [6, 5], [6, 7], [2, 7], [2, 5], [4, 5],
                                 [4, 4], [0, 4], [0, 0]]}]
exits: [{id: exit, area: [[8, 0], [9, 0], [9, 4], [8, 4], [8, 0]]}]
groups: [{id: group, positions: [[3, 2]]}])yaml");
  PointWalker walker(world);
  Entity agent = walker.create_agents().front();
  agent.position.y += 4000;
  agent.location = world->get_mesh().find_cell(0, {agent.position.x, agent.position.y});
  EXPECT_EQ(walker.walk_agent(agent).exit, 0U);
}

/// Two aisles joined in the east. The exit covers the west end of the southern one, and `overlap` of the
/// other.
PointWalker::Walk walk_aisles(const std::string& overlap) {
  return PointWalker(fmt::format(R"yaml(
levels: [{{id: ground, walkable: "POLYGON ((0 0, 12 0, 12 4, 0 4, 0 2.2, 10 2.2, 10 2, 0 2, 0 0))"}}]
exits: [{{id: exit, area: "POLYGON ((0 0, 6 0, {}, 0 0))"}}]
groups: [{{id: group, positions: [[5, 3]]}}])yaml",
                                 overlap))
      .walk_first_agent();
}

TEST(RouterTest, IgnoresAPartOfAnExitThatNoCentreCanEnter) {
  const PointWalker::Walk walk = walk_aisles("6 2.3, 0 2.3");
  EXPECT_EQ(walk.exit, 0U);
  EXPECT_GT(walk.length_mm, 9000);
}

TEST(RouterTest, DoesNotSqueezeTowardsAPartOfAnExitThatNoCentreCanEnter) {
  // The way round is 0.35 m wide, and the exit reaches 0.14 m into the northern aisle.
  const PointWalker::Walk walk = PointWalker(R"yaml(
levels: [{id: ground, walkable: "POLYGON ((0 0, 12 0, 12 4, 0 4, 0 2.2, 11.65 2.2, 11.65 2, 0 2, 0 0))"}]
exits: [{id: exit, area: "POLYGON ((0 0, 6 0, 6 2.34, 0 2.34, 0 0))"},
        {id: north, area: "POLYGON ((0 3, 1 3, 1 4, 0 4, 0 3))"}]
events: [{time: 0, close: north}]
groups: [{id: group, positions: [[5, 3]]}])yaml")
                                     .walk_first_agent();
  EXPECT_EQ(walk.exit, 0U);
  EXPECT_GT(walk.length_mm, 12000);
}

TEST(RouterTest, AimsAtTheDeepEndOfAWedgeOfAnExit) {
  // The wedge is a radius deep at x = 3.
  const PointWalker::Walk walk = walk_aisles("6 2.2, 0 2.5");
  EXPECT_EQ(walk.exit, 0U);
  EXPECT_LT(walk.states.back().position.x, 3100);
}

}  // namespace
}  // namespace throng
