#pragma once

#include "simulation/simulator/simulated_cluster.h"

namespace throng {

enum class EarlierRelease : uint8_t {
  /// Its nodes stored only tombstones.
  kSecond,
  /// Its nodes also stored announcements, cancellations and the list of nodes.
  kThird,
};

/// Stops all servers, and rewrites the nodes' files `tombstones` and the metadata store as `release` would
/// have left them: without references.
void convert_to_earlier_release(SimulatedCluster& cluster, EarlierRelease release);

/// The same for a copy of the metadata store.
void convert_to_earlier_release(std::map<std::string, std::string>& metadata);

}  // namespace throng
