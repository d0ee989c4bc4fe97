#pragma once

#include "simulation/cluster_fixture.h"
#include "storage/segment_store.h"

namespace throng {

/// The segment files of a few simulated ticks with a recovery.
inline std::vector<Bytes> simulate_segment_files() {
  TestCluster cluster({3, 3, 1});
  cluster.start_run(3);
  cluster.stop_server(cluster.find_busiest_node());
  cluster.run_until_committed(TestCluster::kRun, 12);
  std::vector<Bytes> segments;
  for (const Server& node : cluster.get_nodes()) {
    for (const auto& [path, file] : node.disk.files) {
      if (path.ends_with(".segment")) segments.push_back(file.bytes);
    }
  }
  return segments;
}

/// A store on `disk`, whose state and history are both read from `segment`.
inline SegmentStore open_segment(SimulatedDisk& disk, ByteSpan segment) {
  for (const char* path : {"/run/state-000001.segment", "/run/history-000001.segment"})
    disk.replace_file(path, segment);
  return {disk, "/run", TestCluster::kRun};
}

}  // namespace throng
