// A file with a byte that cannot be read.

#include "simulation/cluster_fixture.h"
#include "storage/run_directory.h"
#include "storage/segment_store.h"

namespace throng {
namespace {

SIMULATION_TEST(DiskFaultTest, ALastingBadSectorDoesNotOutdateTheIndex) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  SimulatedDisk& disk = cluster.get_nodes()[0].disk;
  for (auto& [path, file] : disk.files) file.bad_offset = file.bytes.size() / 2;
  SegmentStore store(disk, get_segment_directory("/nodes/0", TestCluster::kRun), TestCluster::kRun);
  ASSERT_FALSE(store.list_spans().empty());
  EXPECT_TRUE(store.has_all_segments());
}

SIMULATION_TEST(DiskFaultTest, AManifestOnABadSectorIsRewritten) {
  TestCluster cluster({2, 2, 1});
  cluster.start_run();
  cluster.finish_run();
  Server& node = cluster.get_nodes()[0];
  const std::string path = get_segment_directory("/nodes/0", TestCluster::kRun) / "manifest";
  cluster.stop_server(node);
  node.disk.files.at(path).bad_offset = 0;
  cluster.start_server(node);
  cluster.run_for(std::chrono::seconds(10));
  ASSERT_FALSE(node.disk.files.at(path).bad_offset.has_value());
  cluster.finish_run();
}

}  // namespace
}  // namespace throng
