#pragma once

#include "simulation/cluster_fixture.h"

namespace throng {

inline std::unique_ptr<ReferenceRun> make_short_run(size_t scenario, uint64_t seed = 0) {
  RunDefinition definition = get_test_run(scenario).get_definition();
  definition.last_tick = 10;
  definition.seed = seed;
  return std::make_unique<ReferenceRun>(get_test_run(scenario).get_world(), definition);
}

inline void submit_and_wait(TestCluster& cluster, const ReferenceRun& reference, RunId run) {
  cluster.submit_run(reference, reference.make_request(run, cluster.options));
  ASSERT_TRUE(cluster.run_until_answered(run));
}

inline void visit_servers(TestCluster& cluster, const std::function<void(Server&)>& visit) {
  std::ranges::for_each(cluster.get_nodes(), visit);
  std::ranges::for_each(cluster.get_coordinators(), visit);
}

/// Stops all servers, calls `change`, and starts them again.
inline void restart_cluster(TestCluster& cluster, const std::function<void()>& change) {
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.run_for(std::chrono::seconds(2));
  change();
  visit_servers(cluster, [&](Server& server) { cluster.start_server(server); });
  cluster.run_for(std::chrono::seconds(5));
}

inline void lose_metadata_store(TestCluster& cluster) {
  restart_cluster(cluster, [&] { cluster.restore_metadata({}); });
}

/// Loses the calls for the key of `run`, so that no leader can list it.
inline void block_listing(TestCluster& cluster, RunId run) {
  cluster.get_system().is_metadata_call_lost = [run](const std::string& key) {
    return key == fmt::format("runs/{:016x}", run);
  };
}

/// Opens `run` on the leader, and throws its error.
inline void open_run(TestCluster& cluster, RunId run) {
  const auto answer = std::make_shared<std::optional<std::exception_ptr>>();
  cluster.find_leader()->get_coordinator().open_run(
      run, [answer](const std::exception_ptr& error, const RunView&) { *answer = error; });
  cluster.run_until("the leader answers", [&] { return answer->has_value(); });
  if (**answer) std::rethrow_exception(**answer);
}

}  // namespace throng
