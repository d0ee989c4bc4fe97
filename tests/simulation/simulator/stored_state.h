#pragma once

#include "protocol/coordinator/cluster/state_layout.h"

// The cluster's state in the contents of a simulated metadata store.

namespace throng {

inline MetadataStore::Values select_values(const MetadataStore::Values& metadata, const std::string& prefix) {
  return {metadata.lower_bound(prefix), metadata.lower_bound(prefix + '\x7f')};
}

inline wire::ClusterState decode_cluster_state(const MetadataStore::Values& metadata) {
  return StateLayout(select_values(metadata, kStateKey)).decode_state(metadata.at(kStateKey)).value();
}

/// Stores `state` under one key, as earlier releases did.
inline void replace_cluster_state(MetadataStore::Values& metadata, const wire::ClusterState& state) {
  std::erase_if(metadata, [](const auto& entry) { return entry.first.starts_with(kStateKey); });
  metadata[kStateKey] = state.SerializeAsString();
}

}  // namespace throng
