#pragma once

#include "model/model.h"
#include "protocol/common/messenger.h"
#include "simulation/cluster_state.h"
#include "simulation/run_list_fixture.h"

namespace throng {

inline constexpr RunId kRun = TestCluster::kRun;
inline constexpr RunId kFork = 2;

inline std::vector<Server*> list_manifest_holders(TestCluster& cluster, RunId run) {
  std::vector<Server*> holders;
  for (Server& node : cluster.get_nodes()) {
    if (node.disk.has_path(fmt::format("/nodes/{}/runs/{:016x}/manifest", node.id, run)))
      holders.push_back(&node);
  }
  return holders;
}

/// Restarts the cluster with `metadata`, and without `absent_nodes`. The coordinators lose their file of
/// cancellations, so that only the nodes can restore one.
inline void restore_metadata(TestCluster& cluster, const std::map<std::string, std::string>& metadata,
                             const std::vector<Server*>& absent_nodes = {},
                             Duration duration = std::chrono::seconds(10)) {
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  cluster.run_for(std::chrono::seconds(2));
  cluster.restore_metadata(metadata);
  for (Server& coordinator : cluster.get_coordinators())
    coordinator.disk.files.erase("/coordinator/cancellations");
  visit_servers(cluster, [&](Server& server) {
    if (std::ranges::count(absent_nodes, &server) == 0) cluster.start_server(server);
  });
  cluster.run_for(duration);
  cluster.run_until("a coordinator leads", [&] { return cluster.get_status().is_leader; });
}

inline std::string request_drain(TestCluster& cluster, NodeId node, bool is_draining = true) {
  return cluster.call_leader([=](Coordinator& leader, const Callback<>& callback) {
    leader.set_draining(node, is_draining, callback);
  });
}

/// Absent unless `node` has registered with the leader.
inline std::optional<NodeState> find_node_state(TestCluster& cluster, NodeId node) {
  const std::vector<NodeStatus> nodes = cluster.get_status().nodes;
  const auto status = std::ranges::find(nodes, node, &NodeStatus::id);
  return status == nodes.end() ? std::nullopt : std::optional(status->state);
}

inline void wait_until_drained(TestCluster& cluster, NodeId node) {
  cluster.run_until("the node is drained",
                    [&] { return find_node_state(cluster, node) == NodeState::kDrained; });
}

inline void request_cancellation(TestCluster& cluster, RunId run) {
  cluster.call_leader(
      [run](Coordinator& leader, const Callback<>& callback) { leader.cancel_run(run, callback); });
}

/// Stops the cluster, and removes the nodes' tombstones, announcements and known nodes.
inline void remove_tombstone_files(TestCluster& cluster) {
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (Server& node : cluster.get_nodes())
    node.disk.remove_path(fmt::format("/nodes/{}/tombstones", node.id));
}

inline void restart_with_other_model(TestCluster& cluster, const std::vector<Server*>& absent_nodes = {}) {
  const auto metadata = edit_metadata(cluster, [](wire::ClusterState& state) {
    state.mutable_runs(0)->set_model_version(kModelVersion - 1);
  });
  restore_metadata(cluster, metadata, absent_nodes);
}

/// Six nodes with a fork whose parent is deleted.
struct OrphanCluster : TestCluster {
  OrphanCluster() : TestCluster({6, 6, 1}) {
    start_run();
    finish_run();
    metadata_before_fork = get_system().metadata;
    submit_run(*fork, fork->make_fork_request(kFork, options, kRun, 100));
    finish_run(kFork);
    delete_run(kRun);
    forget_run(kFork);
  }

  const std::unique_ptr<ReferenceRun> fork = make_closure_run(reference, 100);
  std::map<std::string, std::string> metadata_before_fork;
};

}  // namespace throng
