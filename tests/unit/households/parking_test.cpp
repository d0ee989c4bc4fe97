#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "district_files.h"
#include "model/vehicle/vehicle_router.h"
#include "support/halo_round.h"
#include "support/new_model_check.h"

namespace throng {
namespace {

/// 100 cars from both ends of a street of two lanes, with the shelter `arena` at its middle. With `has_spur`,
/// the shelter ends a side road instead.
std::shared_ptr<const World> compile_arena(std::string_view arena_keys, bool has_spur = false,
                                           std::string_view other_keys = "") {
  return compile_test_world(
      fmt::format("levels: [{{id: ground, walkable: {}}}]\n"
                  "exits: [{{id: end, area: {}}}, {{id: arena, area: {}, {}}}]\n"
                  "roads: [{{id: street, line: [[0, 0], [300, 0], [700, 0]], lanes: 2}}, {{id: spur, line: "
                  "[[300, 0], [300, 80]]}}]\n"
                  "vehicles: [{{id: west, count: 50, from: [50, 0], end: 60, exits: arena}},\n"
                  "           {{id: east, count: 50, from: [550, 0], end: 60, exits: arena}}]\n{}",
                  format_rectangle(0, -9, 700, 90), format_rectangle(695, -9, 700, 9),
                  has_spur ? format_rectangle(290, 60, 310, 90) : format_rectangle(200, -9, 230, 20),
                  arena_keys, other_keys));
}

TEST(ExitParking, AdmitsExactlyItsCarsAndSendsTheOthersOn) {
  for (const bool has_spur : {false, true}) {
    DistrictRun run(compile_arena("parking: 60", has_spur));
    run.advance_to_end();
    EXPECT_EQ(run.report.get_exit_count(1), 60) << has_spur;
    EXPECT_EQ(run.report.get_exit_count(0), 40) << has_spur;
  }
}

TEST(ExitParking, IsSeparateFromTheCapacityForPedestrians) {
  DistrictRun run(
      compile_arena("parking: 10, capacity: 30", true,
                    fmt::format("groups: [{{id: g, area: {}, count: 40, exits: arena, start_delay: 120}}]",
                                format_rectangle(320, 60, 340, 80))));
  run.advance_to_end();
  EXPECT_EQ(run.report.get_exit_count(1), 10 + 30);
  EXPECT_EQ(run.report.get_exit_count(0), 90 + 10);
}

TEST(ExitParking, StaysFullAfterAnOpening) {
  DistrictRun run(
      compile_arena("parking: 5", true, "events: [{time: 80, close: arena}, {time: 90, open: arena}]"));
  run.advance_to_end();
  EXPECT_EQ(run.report.get_exit_count(1), 5);
  EXPECT_EQ(run.report.get_exit_count(0), 95);
}

TEST(ExitParking, DependsOnNoEarlierStepOfTheProcess) {
  const auto world = compile_arena("parking: 4");
  check_steps_with_new_models(world, make_run_definition(*world), 500);
}

TEST(ExitParking, LeavesNoReferenceToTheRouterOfAnEarlierTable) {
  const auto world = compile_arena("parking: 4");
  const VehicleRouter router(*world, make_run_definition(*world));
  const auto table_router = router.add_closures(std::array{Event{50, 1}});
  // The rules keep a reference to the network of the router that builds them.
  EXPECT_EQ(&table_router->ensure_delay_rules(), &router.ensure_delay_rules());
  EXPECT_EQ(&table_router->get_network(), &router.get_network());
}

TEST(ExitParking, ContinuesInANewProcessWhileASecondOneFills) {
  const auto world = compile_test_world(
      make_street(900,
                  fmt::format(", {{id: first, area: {}, parking: 3}}, {{id: second, area: {}, parking: 12}}",
                              format_rectangle(200, -6, 210, 6), format_rectangle(400, -6, 410, 6))) +
      "vehicles: [{id: cars, count: 60, from: [50, 0]}]");
  CrowdSimulation expected(world, 0);
  EncodedTables tables;
  CongestionFeedback recorder(expected.get_model());
  while (expected.get_tick() < 400) {
    const Tick tick = expected.get_tick();
    expected.advance_tick();
    const Bytes table = recorder.add_step(tick, expected.get_output().congestion_sums);
    if (is_congestion_sample_due(tick)) tables[tick / kCongestionIntervalTicks] = table;
  }
  ASSERT_EQ(expected.get_total().removal_count, 3);

  const Model model(world, expected.get_model().get_definition());
  CongestionFeedback feedback(model, tables);
  std::vector<Entity> entities = expected.get_entities();
  StepWorkspace workspace;
  for (StepOutput output; !expected.is_finished(); expected.advance_tick()) {
    const Tick tick = expected.get_tick();
    ASSERT_TRUE(entities == expected.get_entities()) << tick;
    model.step_entities(tick, *feedback.load_table(tick), entities, {}, workspace, output);
    feedback.add_step(tick, output.congestion_sums);
    entities.clear();
    append_stepped_entities(output, entities);
  }
  EXPECT_THAT(expected.get_total().exit_counts.get_entries(),
              testing::ElementsAre(SparseCounts::Entry{0, 45}, SparseCounts::Entry{1, 3},
                                   SparseCounts::Entry{2, 12}));
}

TEST(ExitParking, NeedsARoad) {
  EXPECT_THAT(
      [] {
        compile_test_world(make_street(300, fmt::format(", {{id: lot, area: {}, parking: 5}}",
                                                        format_rectangle(9, 5, 19, 6))) +
                           "vehicles: [{id: cars, count: 1, from: [50, 0]}]");
      },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("'lot': no road leads into")));
}

TEST(HouseholdReach, HoldsAtAParkingCounter) {
  CrowdSimulation simulation(compile_arena("parking: 20"), 1);
  const HaloRoundResults results = run_halo_rounds(simulation, HaloRanges(simulation.get_model()), 10, 900);
  EXPECT_THAT(results.differences, testing::IsEmpty());
  EXPECT_GT(results.compared_state_count, 0);
}

}  // namespace
}  // namespace throng
