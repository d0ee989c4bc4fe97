// No run passes the end of its definition, and no generation is repeated without progress.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

SIMULATION_TEST(RunEndTest, AForkPastTheEndOfItsOwnDefinitionIsRefused) {
  TestCluster cluster({3, 3, 1});
  const std::shared_ptr<const World>& world = get_test_run(0).get_world();
  RunDefinition definition = get_test_run(0).get_definition();
  for (const char* const id : {"first", "second"}) add_closure(definition, *world, id, 5);
  const ReferenceRun trapped(world, definition);
  const Tick final_tick = trapped.get_tick_count() - 1;
  add_opening(definition, *world, "first", final_tick + 30);
  const ReferenceRun parent(world, definition);
  cluster.submit_run(parent, parent.make_request(kRun, cluster.options));
  cluster.run_until_finished(kRun);

  for (const Tick tick : {final_tick + 1, final_tick + 30}) {
    ASSERT_THAT(cluster.submit_request(trapped.make_fork_request(kFork, cluster.options, kRun, tick)),
                HasSubstr(fmt::format("ends at tick {}", final_tick)));
  }
  RunId fork = kFork;
  for (const Tick tick : {final_tick - 1, final_tick}) {
    cluster.submit_run(trapped, trapped.make_fork_request(fork, cluster.options, kRun, tick));
    EXPECT_EQ(cluster.finish_run(fork++).committed_tick_count, trapped.get_tick_count());
  }
}

SIMULATION_TEST(RunEndTest, AGoalThatNoGenerationAchievesIsNotRepeatedWithoutLimit) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.forget_run(kRun);
  // The failure is logged as an error.
  cluster.disable_checks();
  restore_metadata(cluster, edit_metadata(cluster, [&](wire::ClusterState& state) {
                     state.mutable_runs(0)->set_watermark_tick_count(cluster.reference.get_tick_count() + 10);
                   }));
  cluster.run_until(
      "the run ends", [&] { return cluster.find_run_status(kRun).value().state > RunState::kRunning; }, 2min);
  EXPECT_THAT(cluster.find_run_status(kRun).value().error, HasSubstr("without progress"));
}

SIMULATION_TEST(RunEndTest, TheLastCommittedTicksAreRetainedWhileTheFinalTickIsCommitted) {
  constexpr Tick kRetainedTickCount = 20;
  TestCluster cluster({3, 3, 1});
  cluster.options.retained_tick_count = kRetainedTickCount;
  RunDefinition definition = get_test_run(0).get_definition();
  // The last mark completes a retention interval.
  definition.last_tick = 100 + kRetainedTickCount - 1;
  const ReferenceRun reference(get_test_run(0).get_world(), definition);
  cluster.submit_run(reference, reference.make_request(kRun, cluster.options));
  cluster.run_until_committed(kRun, 30);
  RunView view;
  cluster.call_leader([&](Coordinator& leader, const Callback<>& callback) {
    leader.open_run(kRun, [&view, callback](const std::exception_ptr& error, const RunView& result) {
      view = result;
      callback(error);
    });
  });
  Tick thinned_count = 0;
  for (Tick tick_count = 0; tick_count < reference.get_tick_count(); cluster.run_for(100us)) {
    view.access_history([&](const History& history) {
      tick_count = history.get_committed_tick_count();
      thinned_count = history.get_retention().thinned_tick_count;
    });
    ASSERT_LE(thinned_count + kRetainedTickCount, tick_count);
  }
  EXPECT_EQ(thinned_count, 100);
}

}  // namespace
}  // namespace throng
