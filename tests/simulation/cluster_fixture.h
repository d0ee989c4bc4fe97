#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/simulator/simulated_cluster.h"

namespace throng {

/// Runs a test's body, and reports a Violation as its failure.
template <typename Body>
void report_violation(const Body& body) {
  try {
    body();
  } catch (const Violation& violation) {
    FAIL() << violation.message;
  }
}

/// A cluster on which a small scenario, split over all nodes, takes several seconds.
class TestCluster : public SimulatedCluster {
 public:
  static constexpr RunId kRun = 1;

  explicit TestCluster(const ClusterShape& shape = {5, 5, 2}, uint64_t seed = 0)
      : SimulatedCluster(seed, shape, std::getenv("THRONG_SIMULATION_LOG") != nullptr),
        options{.split_threshold = 6, .initial_node_count = shape.node_count} {
    get_system().timing.compute = std::chrono::milliseconds(20);
  }

  /// Submits `reference`, and returns once `tick_count` ticks are committed.
  void start_run(Tick tick_count = 30) {
    submit_run(reference, reference.make_request(kRun, options));
    run_until_committed(kRun, tick_count);
  }

  /// As call_leader, without an upload.
  std::string submit_request(const RunRequest& request) {
    return call_leader([&](Coordinator& leader, const Callback<>& callback) {
      leader.submit_run(request, [callback](const std::exception_ptr& error, RunId) { callback(error); });
    });
  }

  NodeStatus get_node_status(NodeId node) { return get_status().nodes.at(node); }

  /// Blocks the links from each of `sources` to each of `targets`, and back.
  void block_links(const std::vector<Address>& sources, const std::vector<Address>& targets) {
    for (const Address& source : sources) {
      for (const Address& target : targets)
        get_system().blocked_links.insert({{source, target}, {target, source}});
    }
  }

  /// Stops `node` 0.5 s after each start, and starts it 1 s later.
  void start_crash_loop(Server& node) {
    node.process ? stop_server(node) : start_server(node);
    get_system().events.schedule_event(std::chrono::milliseconds(node.process ? 500 : 1000),
                                       [this, &node] { start_crash_loop(node); });
  }

  /// Finishes the run, and checks that it is whole and on two hosts.
  RunStatus finish_run(RunId run = kRun) {
    const RunStatus status = run_until_finished(run);
    run_until_replicated();
    check_disks(run, 2);
    for (Tick tick = 0; tick < status.committed_tick_count; tick += 37) read_tick(run, tick);
    return status;
  }

  const ReferenceRun& reference = get_test_run(1);
  RunOptions options;
};

}  // namespace throng

/// A test whose body may throw Violation.
#define SIMULATION_TEST(suite, name)        \
  void run_##suite##_##name();              \
  TEST(suite, name) {                       \
    report_violation(run_##suite##_##name); \
  }                                         \
  void run_##suite##_##name()
