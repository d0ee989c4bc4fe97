#include "protocol/node/store/manifest_files.h"
#include "simulation/run_list_fixture.h"

namespace throng {
namespace {

SIMULATION_TEST(RefusedDeletionTest, AnUnlistedRunStaysUnlistedUntilItsManifestReturns) {
  TestCluster cluster({5, 5, 1});
  cluster.start_run();
  cluster.finish_run();
  cluster.run_for(std::chrono::seconds(2));
  // Only one node stays up. It has the run's announcement, but not its manifest.
  const auto survivor = std::ranges::find_if(cluster.get_nodes(), [](Server& node) {
    return !read_manifest(node.disk, fmt::format("/nodes/{}", node.id), TestCluster::kRun);
  });
  ASSERT_NE(survivor, cluster.get_nodes().end());
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.restore_metadata({});
  cluster.start_server(*survivor);
  cluster.start_server(cluster.get_coordinators()[0]);
  cluster.run_for(std::chrono::seconds(10));

  std::exception_ptr answer;
  cluster.find_leader()->get_coordinator().delete_run(
      TestCluster::kRun, [&](const std::exception_ptr& error) { answer = error; });
  cluster.run_for(std::chrono::seconds(2));
  ASSERT_TRUE(answer);
  EXPECT_THAT([&] { std::rethrow_exception(answer); },
              testing::ThrowsMessage<UnavailableError>(testing::HasSubstr("at most one host answers")));
  EXPECT_EQ(cluster.get_status().unlisted_run_count, 1);
  visit_servers(cluster, [&](Server& server) { cluster.start_server(server); });
  cluster.finish_run();
}

SIMULATION_TEST(RefusedDeletionTest, ARepeatedDeletionIsRefusedOnlyOnceTheNodesHaveTheTombstone) {
  TestCluster cluster;
  cluster.start_run();
  cluster.finish_run();
  Server& node = cluster.get_nodes().front();
  node.process->pause_process();
  std::array<std::optional<std::exception_ptr>, 2> answers;
  for (auto& answer : answers) {
    cluster.find_leader()->get_coordinator().delete_run(
        TestCluster::kRun, [&answer](const std::exception_ptr& error) { answer = error; });
  }
  cluster.forget_run(TestCluster::kRun);
  cluster.run_for(std::chrono::milliseconds(100));
  EXPECT_FALSE(answers[0] || answers[1]);
  node.process->resume_process();
  cluster.run_until("the leader answers", [&] { return answers[0] && answers[1]; });
  EXPECT_EQ(*answers[0], nullptr);
  ASSERT_NE(*answers[1], nullptr);
  EXPECT_THROW(std::rethrow_exception(*answers[1]), InputError);
}

}  // namespace
}  // namespace throng
