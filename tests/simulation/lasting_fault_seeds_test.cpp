#include <spdlog/spdlog.h>

#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr RunId kRun = TestCluster::kRun;
constexpr RunId kFork = 2;
constexpr uint64_t kSeedsPerTest = 20;
constexpr uint64_t kTestCount = 4;

/// Injects faults that never end. It spares one coordinator, two nodes of different hosts, and the links
/// between those three.
class LastingFaultInjector {
 public:
  LastingFaultInjector(TestCluster& cluster, Random& random) : cluster_(cluster), random_(random) {
    const Server& first = random.draw_element(cluster.get_nodes());
    const Server* second = &first;
    while (second->host == first.host) second = &random.draw_element(cluster.get_nodes());
    spared_servers_ = {&first, second, &random.draw_element(cluster.get_coordinators())};
  }

  void inject_fault() {
    Server& server = draw_server();
    if (spared_servers_.contains(&server)) return inject_fault();
    const uint64_t kind = random_.draw_index(7);
    spdlog::info("lasting fault {} on {}", kind, server.address);
    if (kind == 0 && server.is_node) return cluster_.start_crash_loop(server);
    if (kind == 1) {
      server.disk.is_full = true;
    } else if (kind == 2 && server.process) {
      server.process->blocked_executors.insert(static_cast<Executor>(random_.draw_index(kExecutorCount)));
    } else {
      for (uint32_t count = random_.draw_between(1, 4); count > 0; --count) block_link(server, draw_server());
    }
  }

 private:
  Server& draw_server() {
    return random_.draw_element(random_.draw_percent(75) ? cluster_.get_nodes()
                                                         : cluster_.get_coordinators());
  }

  /// In one direction or in both.
  void block_link(const Server& first, const Server& second) {
    if (&first == &second) return;
    const uint64_t direction = random_.draw_index(3);
    spdlog::info("  to {}, direction {}", second.address, direction);
    if (direction != 0) cluster_.get_system().blocked_links.emplace(first.address, second.address);
    if (direction != 1) cluster_.get_system().blocked_links.emplace(second.address, first.address);
  }

  TestCluster& cluster_;
  Random& random_;
  std::set<const Server*> spared_servers_;
};

void check_seed(uint64_t seed) {
  Random random(~seed);
  const uint32_t node_count = random.draw_between(3, 6);
  TestCluster cluster({.node_count = node_count,
                       .host_count = random.draw_between(2, node_count),
                       .coordinator_count = random.draw_between(1, 3),
                       .max_rollback_tick_count = random.draw_percent(50) ? 60U : 600U},
                      seed);
  cluster.options.split_threshold = random.draw_percent(30) ? 0 : 6;
  cluster.start_run(random.draw_between(10, 100));
  cluster.options.initial_node_count = 0;
  LastingFaultInjector injector(cluster, random);
  for (uint32_t count = random.draw_between(1, 3); count > 0; --count) {
    injector.inject_fault();
    cluster.run_for(random.draw_log_duration(1ms, 3s));
  }
  cluster.run_until_finished(kRun);
  const auto tick = static_cast<Tick>(random.draw_index(100));
  const auto fork = make_closure_run(cluster.reference, tick);
  cluster.submit_run(*fork, fork->make_fork_request(kFork, cluster.options, kRun, tick));
  cluster.run_until_finished(kFork);
  cluster.read_tick(kFork, tick);
}

class LastingFaultSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LastingFaultSeedTest, ARunAndItsForkFinishWhileTwoHostsWork) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    SCOPED_TRACE(seed);
    report_violation([seed] { check_seed(seed); });
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LastingFaultSeedTest,
                         testing::Range<uint64_t>(0, kTestCount* kSeedsPerTest, kSeedsPerTest));

}  // namespace
}  // namespace throng
