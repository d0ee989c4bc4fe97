// An event that concerns every listed run makes the leader call runs x nodes, but not at once.

#include "protocol/common/messenger.h"
#include "simulation/run_list_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRunCount = 100;
constexpr uint32_t kNodeCount = 40;

/// Counts the inventory and scrub requests of the coordinator, by intervals of 10 ms.
class ManyRunCluster : public TestCluster {
 public:
  ManyRunCluster()
      : TestCluster({.node_count = 4, .host_count = 4, .coordinator_count = 1, .scrub_interval = 24h}) {
    options = {.split_threshold = 1000};
    get_system().timing.compute = 1ms;
    for (RunId run = 1; run <= kRunCount; ++run) {
      submit_and_wait(*this, *short_run_, run);
      run_until_finished(run);
      forget_run(run);
    }
    get_system().send_listener = [this](const Address&, const Address&, const Message& message) {
      const auto envelope = parse_message<wire::Envelope>(message.envelope);
      if (envelope.has_inventory_request() || envelope.has_scrub_request())
        ++request_counts_[get_time() / 10ms];
    };
  }

  /// Returns the most requests of one interval, from the previous call until all runs are audited.
  size_t count_peak_requests() {
    run_for(2s);
    run_until_replicated();
    size_t peak_count = 0;
    size_t total_count = 0;
    for (const auto& [interval, count] : std::exchange(request_counts_, {})) {
      peak_count = std::max(peak_count, count);
      total_count += count;
    }
    EXPECT_GE(total_count, kRunCount * (kNodeCount - 4));
    return peak_count;
  }

 private:
  const std::shared_ptr<const ReferenceRun> short_run_ = make_square_run(1, 3, 20'000);
  std::map<int64_t, size_t> request_counts_;
};

SIMULATION_TEST(BroadcastPacingTest, NoEventMakesTheLeaderCallAllNodesForAllRunsAtOnce) {
  constexpr size_t kMaxPeakCount = 700;
  ManyRunCluster cluster;
  while (cluster.get_nodes().size() < kNodeCount)
    cluster.add_node(fmt::format("host-{}", cluster.get_nodes().size()));
  EXPECT_LT(cluster.count_peak_requests(), kMaxPeakCount) << "after a scale-out";

  Server& coordinator = cluster.get_coordinators()[0];
  cluster.stop_server(coordinator);
  cluster.start_server(coordinator);
  EXPECT_LT(cluster.count_peak_requests(), kMaxPeakCount) << "after a restart of the leader";

  for (const int node : {0, 1}) cluster.give_notice(cluster.get_nodes()[node]);
  cluster.run_until("the nodes exit",
                    [&] { return !cluster.get_nodes()[0].process && !cluster.get_nodes()[1].process; });
  for (const int node : {0, 1}) EXPECT_TRUE(cluster.get_nodes()[node].has_exited_as_dispensable);
  for (RunId run = 1; run <= kRunCount; ++run) cluster.check_disks(run, 2);
  EXPECT_LT(cluster.count_peak_requests(), kMaxPeakCount) << "after a departure";
}

}  // namespace
}  // namespace throng
