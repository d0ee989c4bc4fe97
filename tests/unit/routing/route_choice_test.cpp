#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <array>

#include "routing/route_graph.h"
#include "spatial/plane.h"
#include "support/crowd_simulation.h"

namespace throng {
namespace {

constexpr double kMaxOpenToClosedRatio = 1.1;

/// WKT of the union of rectangles, in quotes.
std::string format_rectangles(std::initializer_list<std::array<double, 4>> rectangles) {
  std::vector<std::string> polygons;
  for (const auto& [min_x, min_y, max_x, max_y] : rectangles)
    polygons.push_back(
        fmt::format("(({0} {1}, {2} {1}, {2} {3}, {0} {3}, {0} {1}))", min_x, min_y, max_x, max_y));
  return fmt::format("'MULTIPOLYGON ({})'", fmt::join(polygons, ", "));
}

struct Evacuation {
  /// Until 95% have left.
  double seconds = 0;
  /// The share of the pedestrians that each exit and each door counted.
  std::array<double, 4> exit_shares = {};
  std::array<double, 4> door_shares = {};
};

Evacuation run_evacuation(const std::string& yaml) {
  CrowdSimulation simulation("duration: 900\n" + yaml);
  const double agent_count = simulation.get_model().get_world().get_population().agent_count;
  Evacuation result;
  while (!simulation.is_finished()) {
    if (static_cast<double>(simulation.get_total().removal_count) < 0.95 * agent_count)
      result.seconds += 1.0 / kTicksPerSecond;
    simulation.advance_tick();
  }
  EXPECT_EQ(simulation.get_total().removal_count, agent_count);
  for (const auto& [exit, count] : simulation.get_total().exit_counts.get_entries())
    result.exit_shares.at(exit) = count / agent_count;
  for (const auto& [door, count] : simulation.get_total().door_counts.get_entries())
    result.door_shares.at(door) = count / agent_count;
  return result;
}

std::string add_closure_event(const std::string& yaml, std::string_view id, double time = 0) {
  return fmt::format("{}\nevents: [{{time: {}, close: {}}}]", yaml, time, id);
}

/// Expects that closing `id` does not speed the evacuation up, and returns that with everything open.
Evacuation expect_no_gain_from_closing(const std::string& yaml, std::string_view id) {
  const Evacuation open = run_evacuation(yaml);
  EXPECT_LT(open.seconds, kMaxOpenToClosedRatio * run_evacuation(add_closure_event(yaml, id)).seconds);
  return open;
}

/// A crowd in front of a door of 0.9 m, and 10 m from one of 4 m.
std::string make_narrow_and_wide_exits() {
  return fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
exits: [{{id: narrow, area: {}}}, {{id: wide, area: {}}}]
groups: [{{id: crowd, count: 500, area: {}}}])",
                     format_rectangles({{0, 0, 45, 15}, {5, -2, 5.9, 0}, {15, -2, 19, 0}}),
                     format_rectangle(5, -2, 5.9, -1.3), format_rectangle(15, -2, 19, -1.3),
                     format_rectangle(0, 0, 14, 15));
}

TEST(RouteChoiceTest, CrowdDividesBetweenExitsByTheirWidths) {
  const Evacuation open = expect_no_gain_from_closing(make_narrow_and_wide_exits(), "narrow");
  EXPECT_NEAR(open.exit_shares[0], 0.9 / 4.9, 0.08);
}

TEST(RouteChoiceTest, DivertedCrowdReturnsWhenItsExitCloses) {
  const Evacuation result = run_evacuation(add_closure_event(make_narrow_and_wide_exits(), "wide", 25.3));
  EXPECT_GT(result.exit_shares[1], 0.1);
  EXPECT_GT(result.exit_shares[0], 0.5);
}

TEST(RouteChoiceTest, FewPedestriansTurnBack) {
  CrowdSimulation simulation(make_narrow_and_wide_exits());
  std::vector<int> reversal_counts(500);
  std::vector<Entity> last_states = simulation.get_entities();
  std::ranges::sort(last_states, {}, &Entity::id);
  for (simulation.advance_tick(); !simulation.is_finished(); simulation.advance_tick()) {
    for (const Entity& agent : simulation.get_entities()) {
      const Entity last = std::exchange(last_states[agent.id], agent);
      const float cosine = compute_dot(get_heading_vector(agent.heading), get_heading_vector(last.heading));
      reversal_counts[agent.id] += simulation.get_tick() > 1 && cosine < -0.5F ? 1 : 0;
    }
  }
  EXPECT_LT(std::ranges::count_if(reversal_counts, [](int count) { return count > 1; }), 25);
  EXPECT_LE(std::ranges::max(reversal_counts), 4);
}

TEST(RouteChoiceTest, SparseCrowdKeepsTheShortestRoute) {
  std::string yaml = make_narrow_and_wide_exits();
  yaml.replace(yaml.find("groups:"), std::string::npos,
               fmt::format("sources: [{{id: walkers, count: 60, start: 0, end: 120, area: {}}}]",
                           format_rectangle(0, 5, 8, 15)));
  EXPECT_EQ(run_evacuation(yaml).exit_shares[0], 1);
}

TEST(RouteChoiceTest, CrowdAvoidsACorridorThatEndsInANarrowDoor) {
  const std::string yaml = fmt::format(
      R"(
levels: [{{id: ground, walkable: {}}}]
exits: [{{id: narrow, area: {}}}, {{id: wide, area: {}}}]
groups: [{{id: crowd, count: 800, area: {}}}])",
      format_rectangles({{0, 0, 25, 25}, {25, 10, 55, 14}, {55, 11.5, 57, 12.5}, {8, 25, 18, 75}}),
      format_rectangle(56, 11.5, 57, 12.5), format_rectangle(8, 74, 18, 75), format_rectangle(0, 0, 25, 25));
  EXPECT_GT(expect_no_gain_from_closing(yaml, "narrow").exit_shares[1], 0.7);
}

TEST(RouteChoiceTest, CrowdWalksRoundAFenceWithANarrowGate) {
  const std::string yaml = fmt::format(
      R"(
levels: [{{id: ground, walkable: {}}}]
doors: [{{id: gate, line: [[10, 20.2], [11, 20.2]]}}]
exits: [{{id: exit, area: {}}}]
groups: [{{id: crowd, count: 500, area: {}}}])",
      format_rectangles({{0, 0, 60, 20}, {10, 20, 11, 20.4}, {30, 20, 60, 20.4}, {0, 20.4, 60, 45}}),
      format_rectangle(0, 44, 20, 45), format_rectangle(0, 0, 20, 20));
  EXPECT_LT(expect_no_gain_from_closing(yaml, "gate").door_shares[0], 0.35);
}

TEST(RouteChoiceTest, CrowdAvoidsADoorWithALowFlowLimit) {
  const std::string yaml = fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
doors: [{{id: turnstile, line: [[5, -1], [8, -1]], flow_limit: 0.2}}]
exits: [{{id: limited, area: {}}}, {{id: free, area: {}}}]
groups: [{{id: crowd, count: 400, area: {}}}])",
                                       format_rectangles({{0, 0, 30, 15}, {5, -3, 8, 0}, {22, -3, 25, 0}}),
                                       format_rectangle(5, -3, 8, -2), format_rectangle(22, -3, 25, -2),
                                       format_rectangle(0, 0, 15, 15));
  EXPECT_LT(expect_no_gain_from_closing(yaml, "turnstile").exit_shares[0], 0.2);
}

TEST(RouteChoiceTest, CrowdUsesEveryStairAlthoughTheExitIsAtOneEnd) {
  std::string connectors;
  std::string doors;
  for (const int x : {2, 14, 26}) {
    connectors += fmt::format(
        "{{id: stair-{0}, from: {{level: upper, edge: [[{0}, 0], [{1}, 0]]}}, to: {{level: ground, edge: "
        "[[{0}, -6], [{1}, -6]]}}}},",
        x, x + 1.5);
    doors += fmt::format("{{id: door-{0}, level: upper, line: [[{0}, 0], [{1}, 0]]}},", x, x + 1.5);
  }
  const Evacuation result =
      run_evacuation(fmt::format(R"(
levels: [{{id: ground, walkable: {}}}, {{id: upper, elevation: 3.5, walkable: {}}}]
connectors: [{}]
doors: [{}]
exits: [{{id: exit, level: ground, area: {}}}]
groups: [{{id: crowd, level: upper, count: 500, area: {}}}])",
                                 format_rectangle(0, -16, 30, -6), format_rectangle(0, 0, 30, 15), connectors,
                                 doors, format_rectangle(0, -16, 5, -15), format_rectangle(0, 0, 30, 15)));
  for (int stair = 0; stair < 3; ++stair) EXPECT_NEAR(result.door_shares[stair], 1.0 / 3, 0.1) << stair;
}

TEST(RouteChoiceTest, EachDirectionOfAGapBetweenPillarsIsItsOwnPassage) {
  const auto world = compile_test_world(R"yaml(
levels: [{id: ground, walkable: "POLYGON ((0 0, 20 0, 20 20, 0 20, 0 0), (4 9, 4 10, 5 10, 5 9, 4 9),
                                          (7 9, 7 10, 8 10, 8 9, 7 9), (10 9, 10 10, 11 10, 11 9, 10 9))"}]
exits: [{id: exit, area: "POLYGON ((0 19, 20 19, 20 20, 0 20, 0 19))"}]
groups: [{id: walker, positions: [[6, 2]]}])yaml");
  const RouteGraph graph = read_route_graph(world->get_file());
  ASSERT_GT(graph.room_offsets.back(), 0U);
  for (uint32_t passage = 0; graph.is_barrier(passage); ++passage) {
    EXPECT_NE(graph.passages[passage].reverse, passage);
    EXPECT_EQ(graph.passages[graph.passages[passage].reverse].reverse, passage);
  }
}

/// The share of a crowd that takes a long, wide corridor instead of a short one, at whose narrow end another
/// crowd queues.
double measure_share_avoiding_distant_queue(double uninformed_share) {
  const std::string yaml =
      fmt::format(R"(
levels: [{{id: ground, walkable: {}}}]
exits: [{{id: near, area: {}}}, {{id: far, area: {}}}]
profiles: [{{id: visitor, uninformed_share: {}}}]
groups:
  - {{id: queue, count: 200, exits: [near], area: {}}}
sources:
  - {{id: visitors, profile: visitor, count: 50, start: 15, end: 65, area: {}}})",
                  format_rectangles(
                      {{0, 0, 10, 10}, {10, 4, 15, 6}, {15, 0, 27, 10}, {27, 4.5, 29, 5.5}, {-40, 3, 0, 7}}),
                  format_rectangle(28, 4.5, 29, 5.5), format_rectangle(-40, 3, -39, 7), uninformed_share,
                  format_rectangle(15, 0, 27, 10), format_rectangle(2, 2, 8, 8));
  return run_evacuation(yaml).exit_shares[1] * 250 / 50;
}

TEST(RouteChoiceTest, OnlyInformedPedestriansAvoidAQueueInAnotherRoom) {
  EXPECT_GT(measure_share_avoiding_distant_queue(0), 0.9);
  EXPECT_NEAR(measure_share_avoiding_distant_queue(0.5), 0.5, 0.2);
  EXPECT_LT(measure_share_avoiding_distant_queue(1), 0.1);
}

}  // namespace
}  // namespace throng
