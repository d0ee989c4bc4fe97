// The scratch memory that a thread reuses affects no result: not after another run, and not after an
// exception.

#include <gtest/gtest.h>

#include <thread>

#include "allocation_failure.h"
#include "model/vehicle/crossing_rules.h"
#include "routing/route_cache.h"
#include "routing/route_search.h"
#include "shard/position_filter.h"
#include "storage/entity_codec.h"
#include "support/crowd_simulation.h"
#include "support/hall_scenarios.h"
#include "support/sum_difference.h"

namespace throng {
namespace {

/// A crowd of `count` that waits for a slow exit. With `has_road`, it blocks a car.
std::string make_waiting_crowd(int count, bool has_road) {
  return fmt::format(
      "levels: [{{id: ground, walkable: {}}}]\nexits: [{{id: gate, area: {}, flow_limit: 0.05}}]\n"
      "groups: [{{id: crowd, area: {}, count: {}}}]\n{}",
      format_rectangle(10, 0, 17, 30), format_rectangle(13, 0, 15, 0.5), format_rectangle(10, 1, 17, 29),
      count,
      has_road ? "roads: [{id: driveway, line: [[0, 3], [15, 3]], oneway: true}]\n"
                 "vehicles: [{id: cars, count: 1, from: [0, 3], to: [15, 3], start: 10}]\n"
               : "");
}

void repeat_last_step(const CrowdSimulation& simulation, StepWorkspace& workspace, StepOutput& output) {
  simulation.get_model().step_entities(simulation.get_tick() - 1, simulation.get_previous_table(),
                                       simulation.get_previous_entities(), {}, workspace, output);
}

bool is_same_output(const StepOutput& actual, const StepOutput& expected) {
  return actual.next == expected.next && actual.births == expected.births && actual.tally == expected.tally &&
         describe_sum_difference(actual.congestion_sums, expected.congestion_sums).empty();
}

/// For each allocation of `function`, on a new thread: fails that allocation, and then calls `function`
/// again. Every complete call must return the same value.
template <typename Function>
void expect_equal_results_after_failures(const Function& function) {
  const auto expected = function();
  int64_t allocation_index = 0;
  for (bool has_failed = true; has_failed; ++allocation_index) {
    std::jthread([&] {
      has_failed = run_with_allocation_failure(allocation_index, function);
      EXPECT_TRUE(function() == expected) << "after the failure of allocation " << allocation_index;
    }).join();
  }
  EXPECT_GT(allocation_index, 1);
}

TEST(ScratchMemory, ARunWithoutRoadsIgnoresTheBlockedVehicleOfThePreviousRun) {
  CrowdSimulation street(make_waiting_crowd(500, true));
  const auto is_retreat_requested = [&] {
    return std::ranges::any_of(street.get_previous_entities(), [&](const Entity& entity) {
      return entity.get_kind() != EntityKind::kPedestrian &&
             is_requesting_retreat({.stall = entity.stall}, street.get_tick() - 1);
    });
  };
  while (!is_retreat_requested() && street.get_tick() < 3000) street.advance_tick();
  ASSERT_TRUE(is_retreat_requested());
  StepWorkspace workspace;
  StepOutput output;
  repeat_last_step(street, workspace, output);

  CrowdSimulation hall(make_waiting_crowd(20, false));
  while (hall.get_tick() < 50) {
    hall.advance_tick();
    repeat_last_step(hall, workspace, output);
    ASSERT_TRUE(is_same_output(output, hall.get_output())) << "tick " << hall.get_tick();
    // A pedestrian that finds a request to retreat leaves the mixed blocks.
    ASSERT_EQ(output.counts.thin_agent_count, hall.get_output().counts.thin_agent_count);
  }
}

/// Steps a second model of `scenario_text`. In each tick, it repeats the step with ever later failures of an
/// allocation, until the step is complete.
void expect_equal_steps_after_failures(const std::string& scenario_text, Tick last_tick) {
  const auto world = compile_test_world(scenario_text);
  CrowdSimulation reference(world, 1);
  const Model model(world, reference.get_model().get_definition());
  CongestionFeedback feedback(model);
  StepWorkspace workspace;
  StepOutput output;
  for (Tick tick = 0; tick < last_tick; ++tick) {
    const std::vector<Entity> entities = reference.get_entities();
    const CongestionTablePointer table = feedback.load_table(tick);
    // The reference has its own thread, and so its own scratch memory.
    std::jthread([&] { reference.advance_tick(); }).join();
    const auto step_entities = [&] { model.step_entities(tick, *table, entities, {}, workspace, output); };
    for (int64_t index = 0; tick % 10 == 0 && run_with_allocation_failure(index, step_entities);)
      index += 1 + index / 64;
    step_entities();
    ASSERT_TRUE(is_same_output(output, reference.get_output())) << "tick " << tick;
    feedback.add_step(tick, output.congestion_sums);
  }
}

TEST(ScratchMemory, StepsOfACrowdOnARoadAreExactAfterFailedAllocations) {
  expect_equal_steps_after_failures(make_waiting_crowd(100, true), 200);
}

TEST(ScratchMemory, StepsInABuildingAreExactAfterFailedAllocations) {
  expect_equal_steps_after_failures(make_random_building(1), 200);
}

TEST(ScratchMemory, ARouteSearchIsExactAfterAFailedAllocation) {
  const auto world = compile_test_world(make_random_building(1));
  RouteCache cache(*world);
  const ClosureState state;
  const ClosedDoors& closed_doors = cache.get_closed_doors(cache.intern_state(state));
  const RouteGraph& graph = closed_doors.get_graph();
  ASSERT_GE(graph.passages.size(), 2);
  expect_equal_results_after_failures([&] {
    std::vector<std::vector<PortRoute>> routes;
    for (const uint32_t passage : {0, 1}) {
      const RouteQuery query = {
          graph, {.index = passage, .kind = RouteTarget::Kind::kPassage}, state, closed_doors};
      routes.push_back(
          find_routes_to_passage(query, graph.anchors[graph.get_passage_anchors(passage)[0]].patch));
    }
    return routes;
  });
}

TEST(ScratchMemory, ADeltaIsExactAfterAFailedAllocation) {
  std::vector<Entity> previous(100);
  for (EntityId id = 0; Entity & entity : previous) entity.id = id++;
  std::vector<Entity> next = previous;
  for (Entity& entity : next) entity.timer = entity.progress = entity.id % 3;
  expect_equal_results_after_failures([&] {
    Bytes bytes;
    encode_changes(previous, next, {}, bytes);
    encode_snapshot({}, bytes);
    std::vector<Entity> decoded = previous;
    ByteReader reader(bytes);
    apply_delta(reader, decoded);
    return decoded;
  });
}

TEST(ScratchMemory, PositionFiltersAreExactAfterAFailedAllocation) {
  const std::vector<Entity> entities(100);
  expect_equal_results_after_failures([&] {
    thread_local ClassPositions selected;
    thread_local PositionSplit split;
    for (PositionColumns& columns : selected) columns.row_count = 0;
    std::vector<uint32_t> outlier_indices;
    select_positions(entities, 0, entities.size(), {}, selected, outlier_indices);
    split_positions(selected.front(), {&kEverywhere, 1}, {}, split);
    return std::vector(split.outer_indices.begin(), split.outer_indices.end());
  });
}

}  // namespace
}  // namespace throng
