// A segment with a byte that cannot be read.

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

}  // namespace
}  // namespace throng
