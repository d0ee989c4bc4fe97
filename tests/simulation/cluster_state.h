#pragma once

#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {

inline wire::ClusterState read_cluster_state(TestCluster& cluster) {
  return decode_cluster_state(cluster.get_system().metadata);
}

/// A copy of the metadata store, with `edit` applied to its state.
inline std::map<std::string, std::string> edit_metadata(
    TestCluster& cluster, const std::function<void(wire::ClusterState&)>& edit) {
  auto metadata = cluster.get_system().metadata;
  auto state = read_cluster_state(cluster);
  edit(state);
  replace_cluster_state(metadata, state);
  return metadata;
}

}  // namespace throng
