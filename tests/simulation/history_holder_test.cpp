#include "simulation/cluster_fixture.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

size_t count_history_bytes(const Server& node) {
  size_t count = 0;
  for (const auto& [path, file] : node.disk.files)
    count += path.find("/history-") == std::string::npos ? 0 : file.bytes.size();
  return count;
}

SIMULATION_TEST(HistoryHolderTest, ARestartedHolderReceivesOnlyTheBatchesThatItLacks) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  Server& node = cluster.get_nodes()[0];
  const size_t byte_count = count_history_bytes(node);
  for (const bool is_disk_erased : {false, true}) {
    cluster.stop_server(node);
    if (is_disk_erased) node.disk.files.clear();
    cluster.start_server(node);
    cluster.run_for(2s);
    cluster.run_until_replicated();
    EXPECT_EQ(count_history_bytes(node), byte_count);
  }
}

SIMULATION_TEST(HistoryHolderTest, TheHistoryAndTheInputsOutlastTenConsecutiveNodes) {
  for (const auto& [node_count, host_count] : {std::pair(11U, 11U), {12, 3}, {13, 13}, {20, 20}}) {
    TestCluster cluster({node_count, host_count, 1});
    cluster.start_run();
    cluster.finish_run();
    for (uint32_t first = 0; first + 10 <= node_count; ++first) {
      std::vector<std::pair<std::string, SimulatedDisk*>> disks;
      size_t byte_count = 0;
      for (Server& node : cluster.get_nodes()) {
        if (node.id >= first && node.id < first + 10) continue;
        disks.emplace_back(node.host, &node.disk);
        byte_count += count_history_bytes(node);
      }
      EXPECT_GT(byte_count, 0) << node_count << " nodes without ten from " << first;
      cluster.get_checker().check_inputs(TestCluster::kRun, disks, 1);
    }
  }
}

}  // namespace
}  // namespace throng
