// Open bugs of handovers and takeovers. Each expected failure states the right value.

#include <gtest/gtest-spi.h>

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

// D3.
SIMULATION_TEST(KnownIssueTest, ALeavingNodeHandsOverIfALeaderReturnsWithinItsTimeout) {
  const auto has_handed_over = [](Duration outage) {
    TestCluster cluster({3, 3, 1});
    cluster.start_run();
    cluster.finish_run();
    Server& coordinator = cluster.get_coordinators()[0];
    Server& node = cluster.get_nodes()[0];
    cluster.stop_server(coordinator);
    cluster.give_notice(node, 110s);
    cluster.run_for(outage);
    cluster.start_server(coordinator);
    cluster.run_until("the node exits", [&] { return node.process == nullptr; });
    return node.has_exited_as_dispensable;
  };
  ASSERT_TRUE(has_handed_over(1s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_handed_over(10s)), "has_handed_over");
}

// L3. A fetched batch stays in the heap until Executor::kRead has assembled it.
SIMULATION_TEST(KnownIssueTest, ANewLeaderAssemblesALongHistoryWhileItFetchesIt) {
  // Each tick is one batch, and a response has up to 2,048.
  constexpr Tick kLastTick = 4500;
  TestCluster cluster({.node_count = 2, .host_count = 2, .coordinator_count = 1});
  cluster.get_system().timing.compute = 1ms;
  cluster.options.ticks_per_second = 10;
  const auto reference = make_square_run(2, kLastTick, 4'000'000);
  cluster.submit_run(*reference, reference->make_request(kRun, cluster.options));
  cluster.run_until_finished(kRun);
  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  int fetch_count = 0;
  cluster.get_system().send_listener = [&](const Address&, const Address&, const Message& message) {
    if (!parse_message<wire::Envelope>(message.envelope).inventory_request().has_history_keys()) return;
    ++fetch_count;
    coordinator.process->blocked_executors = {Executor::kRead};
  };
  cluster.start_server(coordinator);
  cluster.run_for(10s);
  cluster.get_system().send_listener = nullptr;
  ASSERT_GT(fetch_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(fetch_count, 2), "fetch_count");
}

}  // namespace
}  // namespace throng
