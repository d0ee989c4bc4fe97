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

}  // namespace
}  // namespace throng
