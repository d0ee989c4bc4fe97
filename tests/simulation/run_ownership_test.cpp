// A request does not change the owner or the options of a run that the metadata store has lost.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Five nodes with a finished run of the user "planner".
struct OwnedRunCluster : TestCluster {
  OwnedRunCluster() : TestCluster({5, 5, 1}) {
    request.labels = {"baseline", "planner"};
    submit_run(*short_run, request);
    run_until_answered(kRun);
    finish_run();
    forget_run(kRun);
    request.labels = {"renamed", "intern"};
    request.options.priority = 7;
    request.is_from_user = true;
  }

  /// Sends `request` once, and returns whether the leader has accepted it.
  bool send_request() {
    upload_world(*find_leader(), *short_run);
    const auto answer = std::make_shared<std::optional<bool>>();
    find_leader()->get_coordinator().submit_run(
        request, [answer](const std::exception_ptr& error, RunId) { *answer = !error; });
    run_until("the leader answers", [&] { return answer->has_value(); });
    return answer->value_or(false);
  }

  /// Starts the stopped nodes, and returns the run's name, owner and priority.
  std::string describe_run() {
    for (Server& node : get_nodes()) {
      if (!node.process) start_server(node);
    }
    run_for(20s);
    const RunStatus status = find_run_status(kRun).value();
    return fmt::format("{} {} {}", status.labels.name, status.labels.owner, status.priority);
  }

  const std::unique_ptr<ReferenceRun> short_run = make_short_run(0);
  RunRequest request = short_run->make_request(kRun, options);
};

SIMULATION_TEST(RunOwnershipTest, ARequestBeforeTheRecoveryOfTheListChangesNothing) {
  for (const bool is_from_user : {true, false}) {
    OwnedRunCluster cluster;
    cluster.request.is_from_user = is_from_user;
    restore_metadata(cluster, {}, {}, 0s);
    EXPECT_TRUE(cluster.send_request());
    EXPECT_EQ(cluster.describe_run(), "baseline planner 0");
  }
}

SIMULATION_TEST(RunOwnershipTest, ARequestForAListedRunWithoutItsKeyChangesNothing) {
  OwnedRunCluster cluster;
  auto metadata = cluster.get_system().metadata;
  ASSERT_EQ(metadata.erase(fmt::format("runs/{:016x}", kRun)), 1);
  restore_metadata(cluster, metadata, {}, 0s);
  EXPECT_TRUE(cluster.send_request());
  EXPECT_EQ(cluster.describe_run(), "baseline planner 0");
}

SIMULATION_TEST(RunOwnershipTest, AUserCannotSubmitARunWhoseManifestHoldersAreDown) {
  OwnedRunCluster cluster;
  restore_metadata(cluster, {}, list_manifest_holders(cluster, kRun));
  EXPECT_FALSE(cluster.send_request());
  EXPECT_EQ(cluster.describe_run(), "baseline planner 0");
}

TEST(RunOwnershipKnownIssueTest, AUserCannotSubmitARunThatOnlyStoppedNodesKnow) {
  OwnedRunCluster cluster;
  std::vector<Server*> old_nodes;
  for (Server& node : cluster.get_nodes()) old_nodes.push_back(&node);
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (const char* host : {"new-0", "new-1"}) cluster.add_node(host);
  restore_metadata(cluster, {}, old_nodes);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.send_request()), "Expected: false");
}

}  // namespace
}  // namespace throng
