#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/types.h"
#include "protocol/environment.h"

namespace throng {

struct NodeConfig {
  /// Unique in the cluster.
  NodeId id{};
  /// The failure domain: the two copies of a record are on different hosts.
  std::string host;
  /// Where other processes reach this node. It may change at a restart.
  Address address;
  std::vector<Address> coordinators;
  std::filesystem::path data_directory;
  /// The data directories of nodes that no longer run. This node serves their records and never writes there.
  std::vector<std::filesystem::path> retired_directories;
  /// The cache of world files (get_cached_world_path), which the processes of a host may share.
  std::filesystem::path world_directory;
  /// The nodes of `retired_directories` that are known without the directories' tombstone files.
  std::vector<NodeId> retired_nodes;
  /// A group of hosts that may be lost together; empty without a label.
  std::string zone{};
  /// The nodes of a run share their route searches if solving all destinations visits this many anchors,
  /// which takes about 10 ms. Tests lower it.
  uint64_t min_shared_anchor_count = 100'000;
  /// A run with which the process has more memory than this fails on this node.
  uint64_t memory_budget_bytes = UINT64_MAX;
};

class NodeProcess : public Machine {
 public:
  /// Asks the leader to move the node's regions and records to other nodes. Calls `end_process` once that is
  /// done, when no leader is left to do it, or after `timeout`: with true if no stored tick depends on the
  /// node, and with false if one may. Further calls do nothing.
  virtual void start_leaving(Duration timeout, std::function<void(bool)> end_process) = 0;
};

/// Starts a node, which registers with the coordinators, steps the regions that the leader assigns to it and
/// stores records. It needs no shutdown: its process may end at any time.
std::unique_ptr<NodeProcess> make_node(NodeConfig config, Environment& environment);

}  // namespace throng
