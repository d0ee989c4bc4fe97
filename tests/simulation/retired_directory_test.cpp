// A cluster does not depend on the directories of nodes that no longer run.

#include "simulation/metadata_loss_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

/// Restarts the first `node_count` nodes, which then serve the directories of the others in turn.
void shrink_cluster(TestCluster& cluster, uint32_t node_count) {
  auto& nodes = cluster.get_nodes();
  for (Server& node : nodes) cluster.stop_server(node);
  for (Server& node : nodes) {
    if (node.id < node_count) continue;
    Server& server = nodes[node.id % node_count];
    server.disk.files.merge(node.disk.files);
    server.retired_directories.emplace_back(fmt::format("/nodes/{}", node.id));
  }
  for (uint32_t index = 0; index < node_count; ++index) cluster.start_server(nodes[index]);
}

void check_disks_without_retired_directories(TestCluster& cluster, RunId run) {
  std::deque<SimulatedDisk> disks;
  std::vector<std::pair<std::string, SimulatedDisk*>> host_disks;
  for (Server& node : cluster.get_nodes()) {
    SimulatedDisk& disk = disks.emplace_back();
    disk.files = node.disk.files;
    for (const std::filesystem::path& directory : node.retired_directories) disk.remove_path(directory);
    host_disks.emplace_back(node.host, &disk);
  }
  cluster.get_checker().check_disks(run, host_disks, 2);
  cluster.get_checker().check_inputs(run, host_disks, 2);
}

void drain_nodes(TestCluster& cluster, uint32_t first_node) {
  const size_t node_count = cluster.get_nodes().size();
  for (NodeId node{first_node}; node < node_count; ++node) EXPECT_EQ(request_drain(cluster, node), "");
  cluster.run_until("the nodes are drained",
                    [&] { return cluster.get_status().drained_nodes.size() == node_count - first_node; });
}

SIMULATION_TEST(RetiredDirectoryTest, TheCopiesOfADrainAreNotSurplus) {
  TestCluster cluster({6, 6, 1});
  cluster.start_run();
  cluster.finish_run();
  drain_nodes(cluster, 4);
  shrink_cluster(cluster, 4);
  cluster.run_for(1min);
  check_disks_without_retired_directories(cluster, kRun);
}

SIMULATION_TEST(RetiredDirectoryTest, ADrainCopiesTheRecordsAndTheHistory) {
  // With two nodes, each copies records to itself.
  for (const uint32_t node_count : {2, 4}) {
    for (const Tick retained_tick_count : {0, 25}) {
      TestCluster cluster({8, 8, 1}, node_count + retained_tick_count);
      cluster.options.retained_tick_count = retained_tick_count;
      cluster.start_run();
      cluster.finish_run();
      shrink_cluster(cluster, node_count);
      drain_nodes(cluster, node_count);
      check_disks_without_retired_directories(cluster, kRun);
    }
  }
}

SIMULATION_TEST(RetiredDirectoryTest, ANewLeaderCopiesAHistoryThatOnlyRetiredDirectoriesHave) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  visit_servers(cluster, [&](Server& server) { cluster.stop_server(server); });
  for (Server& node : cluster.get_nodes()) {
    const std::string directory = fmt::format("/nodes/{}", node.id + 2);
    for (auto& [path, file] : std::exchange(node.disk.files, {})) {
      const bool is_data = path.starts_with("/nodes/");
      node.disk.files[is_data ? directory + path.substr(directory.size()) : path] = std::move(file);
    }
    node.retired_directories = {directory};
  }
  visit_servers(cluster, [&](Server& server) { cluster.start_server(server); });
  cluster.run_for(5s);
  cluster.run_until_replicated();
  check_disks_without_retired_directories(cluster, kRun);
}

}  // namespace
}  // namespace throng
