#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>

#include "model/core/congestion_table.h"
#include "point_walker.h"
#include "routing/route_graph.h"
#include "seeded_layout.h"
#include "support/crowd_simulation.h"
#include "support/seed_range.h"
#include "u_turn_counter.h"

// Under an unchanged queue table, every pedestrian reaches an exit without returning to where it has been.

namespace throng {
namespace {

using Ring = ScenarioSketch::Ring;
constexpr auto make_box = ScenarioSketch::make_box;

/// The table of this tick stays in force. The queues have formed by then, and no visitor has started.
constexpr Tick kFreezeTick = 400;
constexpr Tick kProgressEndTick = 30000;
/// The cohorts of the visitors come first.
constexpr uint32_t kVisitorCohortCount = 3;

/// Visitors of the default profile, slow ones with mixed bodies, and uninformed ones.
void add_visitors(SeededLayout& layout, const Ring& area, int count_per_profile) {
  layout.sketch.add_item("profiles", "id: slow, speed: {uniform: [0.4, 1]}, radius: {uniform: [0.12, 0.3]}");
  layout.sketch.add_item("profiles", "id: uninformed, uninformed_share: 1");
  for (const char* profile : {"adult", "slow", "uninformed"}) {
    layout.sketch.add_area("groups", fmt::format("{}-visitors", profile), "ground", area,
                           fmt::format("count: {}, profile: {}, start_delay: {{uniform: [80, 200]}}",
                                       count_per_profile, profile));
  }
}

/// An exit with a flow limit, and a crowd in `crowd_area` that queues for it.
void add_queued_exit(SeededLayout& layout, const std::string& id, const Ring& area, const Ring& crowd_area) {
  layout.sketch.add_area("exits", id, "ground", area,
                         fmt::format("flow_limit: {}", layout.draw_real(0.08, 0.2)));
  layout.sketch.add_area("groups", id + "-queue", "ground", crowd_area,
                         fmt::format("count: {}, exits: [{}]", layout.draw_integer(20, 90), id));
}

enum class DistrictKind : uint8_t { kHalls, kField, kStreets };

std::vector<Ring> list_hall_parts(SeededLayout& layout, int column_count, int row_count, double pitch) {
  std::vector<Ring> parts;
  for (int column = 0; column < column_count; ++column) {
    for (int row = 0; row < row_count; ++row) {
      const double x = column * pitch;
      const double y = row * pitch;
      const double offset = layout.draw_real(2, pitch - 5);
      const double end = offset + layout.draw_real(1, 3);
      parts.push_back(make_box(x + 0.2, y + 0.2, x + pitch - 0.2, y + pitch - 0.2));
      if (column > 0) parts.push_back(make_box(x - 1, y + offset, x + 1, y + end));
      if (row > 0) parts.push_back(make_box(x + offset, y - 1, x + end, y + 1));
    }
  }
  return parts;
}

/// The streets along the x axis have roads.
std::vector<Ring> list_street_parts(SeededLayout& layout, int column_count, int row_count, double pitch) {
  std::vector<Ring> parts;
  for (int column = 0; column <= column_count; ++column) {
    const double half_width = layout.draw_real(2, 5);
    parts.push_back(
        make_box(column * pitch - half_width, -4, column * pitch + half_width, row_count * pitch + 4));
  }
  for (int row = 0; row <= row_count; ++row) {
    const double y = row * pitch;
    parts.push_back(make_box(-4, y - 6, column_count * pitch + 4, y + 6));
    layout.sketch.add_road(fmt::format("road-{}", row), {{10, y}, {column_count * pitch - 10, y}},
                           "lanes: 1");
  }
  return parts;
}

/// Up to three exits with queues in yards on the western side, and an exit without one in the east.
SeededLayout make_district(uint32_t seed, DistrictKind kind) {
  SeededLayout layout(seed);
  const double pitch = kind == DistrictKind::kStreets ? layout.draw_real(50, 100) : layout.draw_real(30, 50);
  const int column_count = static_cast<int>(layout.draw_real(300, 500) / pitch);
  const int row_count = layout.draw_integer(3, 4);
  const double width = column_count * pitch;
  std::vector<Ring> parts = {make_box(0, 0, width, row_count * pitch)};
  if (kind == DistrictKind::kHalls) parts = list_hall_parts(layout, column_count, row_count, pitch);
  if (kind == DistrictKind::kStreets) parts = list_street_parts(layout, column_count, row_count, pitch);
  add_visitors(layout, make_box(20, 0, width / 2, row_count * pitch), 15);
  for (int row = layout.draw_integer(0, 2); row >= 0; --row) {
    const double y = (row + 0.5) * pitch;
    parts.push_back(make_box(-25, y - 10, 1, y + 10));
    parts.push_back(make_box(-28, y - 1, -24, y + 1));
    add_queued_exit(layout, fmt::format("west-{}", row), make_box(-28, y - 1, -27, y + 1),
                    make_box(-24, y - 9, -10, y + 9));
  }
  const double y = 1.5 * pitch;
  parts.push_back(make_box(width - 1, y - 2, width + 8, y + 2));
  layout.sketch.add_area("exits", "east", "ground", make_box(width + 7, y - 2, width + 8, y + 2));
  layout.add_union_level(parts);
  return layout;
}

/// A field whose only exits are neighbouring gates with about equal queues.
SeededLayout make_park(uint32_t seed) {
  SeededLayout layout(seed);
  const double size = layout.draw_real(200, 300);
  layout.sketch.add_level("ground", 0, {make_box(0, 0, size, size)});
  add_visitors(layout, make_box(20, 20, size - 20, size - 20), 15);
  const double x = layout.draw_real(40, size - 90);
  const double y = layout.draw_real(40, size - 90);
  const double pitch = layout.draw_real(25, 50);
  int gate = 0;
  for (const auto [gate_x, gate_y] : make_box(x, y, x + pitch, y + pitch)) {
    const std::string id = fmt::format("gate-{}", gate++);
    layout.sketch.add_area("exits", id, "ground", make_box(gate_x, gate_y, gate_x + 1.4, gate_y + 1.1),
                           "flow_limit: 0.04");
    layout.sketch.add_area("groups", id + "-queue", "ground",
                           make_box(gate_x - 6, gate_y - 6, gate_x + 6, gate_y - 1),
                           fmt::format("count: {}, exits: [{}]", layout.draw_integer(90, 110), id));
  }
  return layout;
}

/// A platform with flights of stairs to bridges. Stairwells, doors and zones put mesh vertices near the
/// corners of the flights.
SeededLayout make_station(uint32_t seed) {
  SeededLayout layout(seed);
  const double min_y = -layout.draw_real(1.2, 5);
  const double max_y = layout.draw_real(4.5, 8);
  const int flight_count = layout.draw_integer(1, 3);
  const double max_x = 60.0 * flight_count;
  Ring shell = {{-40, min_y}, {layout.draw_real(-30, 50), min_y}, {max_x, min_y}, {max_x, max_y}};
  shell.push_back({layout.draw_real(-30, 50), max_y + 0.1});
  shell.push_back({-40, max_y});
  std::vector<Ring> rings = {shell};
  add_visitors(layout, make_box(-20, min_y, max_x, max_y), 15);
  for (int flight = 0; flight < flight_count; ++flight) {
    const std::string id = std::to_string(flight);
    const double x = 60.0 * flight;
    const double width = layout.draw_real(1.2, 3);
    const double top_x = x + layout.draw_real(8, 25);
    const double inset = layout.draw_real(-0.05, 0.25);
    if (layout.draw_integer(0, 3) > 0)
      rings.push_back(make_box(x, inset, x + 0.6 * (top_x - x), width - inset));
    layout.sketch.add_level("bridge-" + id, 4, {make_box(top_x, 0, top_x + 15, width)});
    layout.sketch.add_connector("stairs-" + id, "stairs", "ground", x, "bridge-" + id, top_x, 0, width);
    layout.sketch.add_area("exits", "street-" + id, "bridge-" + id,
                           make_box(top_x + 14, 0, top_x + 15, width));
    const double overhang = layout.draw_real(0, 1.1);
    const int extra = layout.draw_integer(0, 3);
    if (extra == 0)
      layout.sketch.add_door("door-" + id, "ground", {{x, -overhang}, {x, width + overhang}},
                             "flow_limit: 0.3");
    if (extra == 1)
      layout.sketch.add_area("zones", "zone-" + id, "ground",
                             make_box(x - 3, overhang / 4, x - overhang, width));
    if (layout.draw_integer(0, 1) == 0) {
      layout.sketch.add_area("groups", "queue-" + id, "ground", make_box(x - 12, min_y, x - 2, max_y),
                             fmt::format("count: 90, exits: [street-{}]", id));
    }
  }
  layout.sketch.add_level("ground", 0, rings);
  return layout;
}

/// A hall with long thin walls that point roughly at its exits. Zones put mesh vertices near their ends.
SeededLayout make_fenced_hall(uint32_t seed) {
  SeededLayout layout(seed);
  std::vector<Ring> rings = {make_box(0, 0, 120, 40)};
  add_visitors(layout, rings.front(), 15);
  for (int fence = 0; fence < 4; ++fence) {
    const double x = layout.draw_real(10, 60);
    const double y = 8.0 * (fence + 1) + layout.draw_real(-1, 1);
    const double end_x = x + layout.draw_real(15, 55);
    const double end_y = y + layout.draw_real(-2, 2);
    rings.push_back({{x, y}, {end_x, end_y}, {end_x, end_y + 0.1}, {x, y + 0.1}});
    const double zone_x = x + layout.draw_real(-4, 1);
    const double zone_y = y + layout.draw_real(-2.5, 0.5);
    layout.sketch.add_area("zones", fmt::format("zone-{}", fence), "ground",
                           make_box(zone_x, zone_y, zone_x + 2, zone_y + 2));
  }
  layout.sketch.add_level("ground", 0, rings);
  const double y = layout.draw_real(2, 36);
  layout.sketch.add_area("exits", "east", "ground", make_box(119, y, 120, y + 2));
  if (layout.draw_integer(0, 1) == 0)
    add_queued_exit(layout, "west", make_box(0, 19, 1, 21), make_box(2, 10, 9, 30));
  return layout;
}

/// Removes the queues' pedestrians at kFreezeTick, and steps the visitors under the table of that tick.
void expect_progress(const SeededLayout& layout) {
  constexpr Tick kSampleInterval = 8;
  constexpr double kRevisitMm = 1500;
  constexpr double kExcursionMm = 4000;
  // The visitors form queues of their own, which move round an exit.
  constexpr uint32_t kQueueRadiusMm = 10000;
  constexpr int kMaxUTurnCount = 2;
  CrowdSimulation simulation(layout.sketch.format_scenario(7200));
  simulation.advance_to_tick(kFreezeTick);
  std::vector<Entity> entities = simulation.get_entities();
  std::erase_if(entities, [](const Entity& entity) {
    return entity.is_agent() && entity.cohort >= kVisitorCohortCount;
  });
  std::map<EntityId, UTurnCounter> u_turns;
  const Router& router = *simulation.get_previous_table().router;
  RouteWorkspace route_workspace;
  StepWorkspace workspace;
  StepOutput output;
  for (Tick tick = kFreezeTick; tick < kProgressEndTick && std::ranges::any_of(entities, &Entity::is_agent);
       ++tick) {
    simulation.get_model().step_entities(tick, simulation.get_previous_table(), entities, {}, workspace,
                                         output);
    entities.clear();
    append_stepped_entities(output, entities);
    if (tick % kSampleInterval != 0) continue;
    for (const Entity& agent : entities) {
      if (!agent.is_agent() ||
          router.compute_remaining_distance(tick, agent, route_workspace) < kQueueRadiusMm)
        continue;
      u_turns.try_emplace(agent.id, kRevisitMm, kExcursionMm)
          .first->second.add_position({agent.position.x, agent.position.y});
    }
  }
  for (const Entity& agent : entities) {
    const auto [x, y] = layout.sketch.undo_rotation({agent.position.x / 1000.0, agent.position.y / 1000.0});
    EXPECT_FALSE(agent.is_agent()) << fmt::format("agent {} remains at ({:.2f}, {:.2f})", agent.id, x, y);
  }
  for (const auto& [id, counter] : u_turns) EXPECT_LE(counter.get_count(), kMaxUTurnCount) << "agent " << id;
}

/// Checks the layouts of the test's seeds, and those of `regression_seeds`, each of which has shown a rare
/// cycle.
void expect_progress_in_layouts(const std::function<SeededLayout(uint32_t)>& make_layout, uint32_t seed_count,
                                std::vector<uint32_t> regression_seeds) {
  std::ranges::copy(list_test_seeds(seed_count), std::back_inserter(regression_seeds));
  for (const uint32_t seed : regression_seeds) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    expect_progress(make_layout(seed));
  }
}

TEST(ProgressTest, NobodyCirclesInHalls) {
  expect_progress_in_layouts([](uint32_t seed) { return make_district(seed, DistrictKind::kHalls); }, 8, {});
}

TEST(ProgressTest, NobodyCirclesInAField) {
  expect_progress_in_layouts([](uint32_t seed) { return make_district(seed, DistrictKind::kField); }, 8,
                             {17, 26, 101, 173, 281});
}

TEST(ProgressTest, NobodyCirclesInStreets) {
  expect_progress_in_layouts([](uint32_t seed) { return make_district(seed, DistrictKind::kStreets); }, 8,
                             {163, 247});
}

TEST(ProgressTest, NobodyCirclesInAPark) {
  expect_progress_in_layouts(make_park, 4, {3, 70});
}

TEST(ProgressTest, NobodyCirclesAtFences) {
  expect_progress_in_layouts(make_fenced_hall, 10, {151, 173, 304});
}

TEST(ProgressTest, NobodyCirclesAtStairs) {
  expect_progress_in_layouts(make_station, 20, {754});
}

/// The stairwell is narrower than the flight, so that the route can enter through a gate that is only
/// `inset` wide.
TEST(ProgressTest, ALoneWalkerDoesNotOscillateAtTheCornerOfAFlight) {
  // The direct walk takes 54 s.
  constexpr Tick kEndTick = 600;
  for (const double half_angle_tangent : {0.0, 0.29, 2.14}) {
    for (const double inset : {0.01, 0.03, 0.05, 0.1}) {
      for (const double start_y : {-1, 2}) {
        SCOPED_TRACE(
            fmt::format("half_angle_tangent {}, inset {}, start_y {}", half_angle_tangent, inset, start_y));
        ScenarioSketch sketch(half_angle_tangent);
        sketch.add_item("profiles", "id: adult, speed: 0.6");
        sketch.add_level("lower", 0, {make_box(-20, -8, 35, 9), make_box(0, inset, 3.3, 1 - inset)});
        sketch.add_level("upper", 4, {make_box(6, -5, 20, 6)});
        sketch.add_connector("flight", "stairs", "lower", 0, "upper", 6, 0, 1);
        sketch.add_area("zones", "foot", "lower", make_box(-4, -0.6, 0, 2));
        sketch.add_area("exits", "out", "upper", make_box(19, 0, 20, 1));
        sketch.add_individuals("walker", "lower", {{3, start_y}});
        CrowdSimulation simulation(sketch.format_scenario(100));
        simulation.advance_to_tick(kEndTick);
        EXPECT_EQ(std::ranges::count_if(simulation.get_entities(), &Entity::is_agent), 0);
      }
    }
  }
}

/// Here the table changes, and the waits at the gates take turns at being the shortest.
TEST(RouteKnownIssueTest, NobodyShuttlesBetweenTheLongQueuesOfNeighbouringGates) {
  constexpr Tick kSampleInterval = 20;
  constexpr Tick kEndTick = 6000;
  int shuttling_count = 0;
  for (const uint32_t seed : {1, 2, 3}) {
    SeededLayout layout = make_park(seed);
    layout.sketch.add_area("groups", "crowd", "ground", make_box(40, 40, 160, 160), "count: 300");
    CrowdSimulation simulation(layout.sketch.format_scenario(7200));
    std::map<EntityId, UTurnCounter> u_turns;
    while (simulation.get_tick() < kEndTick) {
      simulation.advance_to_tick(simulation.get_tick() + kSampleInterval);
      for (const Entity& agent : simulation.get_entities()) {
        if (agent.is_agent())
          u_turns.try_emplace(agent.id, 4000, 15000)
              .first->second.add_position({agent.position.x, agent.position.y});
      }
    }
    for (const auto& [id, counter] : u_turns) shuttling_count += counter.get_count() > 2 ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shuttling_count, 0), "shuttling_count");
}

/// A toll is the wait at the end of a queue, so it would drive out those who are already ahead of it.
TEST(ProgressTest, AWalkerBesideTheFrontOfAQueueInTheNextRoomDoesNotLeaveIt) {
  constexpr uint32_t kGateExit = 0;
  constexpr uint32_t kFarExit = 1;
  SeededLayout layout(1);
  layout.add_union_level({make_box(-100, -10, -0.3, 10), make_box(-1, -1, 1, 1), make_box(0, -10, 20, 2)});
  layout.sketch.add_area("exits", "gate", "ground", make_box(2, 1.4, 3.5, 2), "flow_limit: 0.1");
  layout.sketch.add_area("exits", "far", "ground", make_box(-100, -1, -99, 1));
  layout.sketch.add_individuals("walkers", "ground", {{5, -5}, {-1, 0}, {-40, 0}});
  PointWalker walker(layout.sketch.format_scenario(300));
  const std::vector<Entity> agents = walker.create_agents();
  KeyedSums sums;
  add_queue_sample(get_route_state(walker.steer_agent(0, agents[0])).get_option(), 12000, 0, 200, sums);
  ThreadPool pool(1);
  const Router& router = walker.get_router();
  walker.table = router.load_table(0, router.encode_table(0, sums.combine_terms(), {}), pool);
  EXPECT_EQ(walker.walk_agent(agents[1]).exit, kGateExit);
  EXPECT_EQ(walker.walk_agent(agents[2]).exit, kFarExit);
}

/// The way to the top of the flight leads round the end of the door, and turns by more than half a turn.
TEST(ProgressTest, ADivertedWalkerLeavesTheCornerBehindADoorThatIsWiderThanItsStairs) {
  for (const double half_angle_tangent : {0.0, 0.064, 0.7, -2.0}) {
    SCOPED_TRACE(fmt::format("half_angle_tangent {}", half_angle_tangent));
    ScenarioSketch sketch(half_angle_tangent);
    sketch.add_level("upper", 3, {make_box(0, 0, 30, 20)});
    sketch.add_level("lower", 0, {make_box(0, 0, 30, 20)});
    sketch.add_connector("flight", "stairs", "upper", 18, "lower", 14.3, 7, 9);
    sketch.add_door("turnstile", "upper", {{18, 7}, {18, 10}}, "flow_limit: 1.3");
    sketch.add_area("exits", "out", "lower", make_box(0, 7, 1, 9));
    sketch.add_individuals("walker", "upper", {{17.84, 9.16}});
    const auto world = compile_test_world(sketch.format_scenario(100));
    const RouteGraph graph = read_route_graph(world->get_file());
    PointWalker walker(world);
    Entity agent = walker.steer_agent(0, walker.create_agents().front());
    const uint32_t room = graph.get_cell_patch(agent.location).room;
    const auto flight = std::ranges::find_if(graph.passages, [&](const Passage& passage) {
      return passage.source_room == room && passage.target_room != room;
    });
    ASSERT_NE(flight, graph.passages.end());
    RouteState state = get_route_state(agent);
    state.set_option(flight - graph.passages.begin());
    state.is_diverted = 1;
    set_route_state(agent, state);
    EXPECT_EQ(walker.walk_agent(agent, 250).exit, 0);
  }
}

}  // namespace
}  // namespace throng
