#pragma once

#include "protocol/common/messenger.h"
#include "simulation/cluster_fixture.h"

namespace throng {

inline wire::ClusterState read_cluster_state(TestCluster& cluster) {
  return parse_message<wire::ClusterState>(view_as_bytes(cluster.get_system().metadata.at("state")));
}

/// A copy of the metadata store, with `edit` applied to its state.
inline std::map<std::string, std::string> edit_metadata(
    TestCluster& cluster, const std::function<void(wire::ClusterState&)>& edit) {
  auto metadata = cluster.get_system().metadata;
  auto state = read_cluster_state(cluster);
  edit(state);
  metadata["state"] = state.SerializeAsString();
  return metadata;
}

}  // namespace throng
