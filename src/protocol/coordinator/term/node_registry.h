#pragma once

#include <set>

#include "protocol/coordinator/cluster/membership.h"
#include "protocol/coordinator/cluster/run_table.h"

namespace throng {

/// Merges what the metadata store and the nodes know of the cluster's nodes, and finds those that may be the
/// only holders of a run that the store has lost. A node is silent until it has reported its holdings in this
/// term. A silent node is missing if the store lacks it, or a recovery awaits it.
class NodeRegistry {
 public:
  NodeRegistry(const Membership& membership, RunTable& run_table)
      : membership_(membership), run_table_(run_table) {}

  void accept_node_list(NodeId node, const wire::NodeList& node_list);
  /// Sets the fields on nodes that the receiver stores, and returns their checksum. Remembered nodes may be
  /// those of another cluster, so only a recovery passes them on.
  uint64_t describe_nodes(wire::NodeList& node_list) const;
  /// Whether another node or a recovery has stored the ID of `node`.
  bool is_remembered(NodeId node) const;

  /// Awaits a report of each node that is not draining, in later terms too.
  void start_recovery();
  /// Stops awaiting the nodes that have reported, and the others unless they may be the only holders of a
  /// run. Call it while no reported run is unlisted.
  void update_recovery();

  /// A message for the operator, if the missing nodes other than `excluded_nodes` may be the only holders of
  /// a run.
  std::optional<std::string> describe_missing_holders(const std::set<NodeId>& excluded_nodes = {}) const;
  /// The same for the silent nodes, if `node` is one. Nothing else shows that the metadata store was restored
  /// from a backup.
  std::optional<std::string> describe_silent_holders(NodeId node) const;
  /// False for a node whose retired directory another one has reported.
  bool is_silent(NodeId node) const { return !reported_nodes_.contains(node); }
  /// The silent nodes that are not draining.
  std::set<NodeId> list_silent_nodes() const;

 private:
  /// The known and remembered nodes that are not draining, and the awaited ones.
  std::set<NodeId> list_expected_nodes() const;
  std::set<NodeId> list_missing_nodes() const;
  /// Zero if it is unknown.
  uint32_t get_host_checksum(NodeId node) const;
  bool may_span_two_hosts(const std::set<NodeId>& nodes) const;

  const Membership& membership_;
  RunTable& run_table_;
  std::set<NodeId> reported_nodes_;
  /// The unions of the nodes' answers. A checksum is zero if they contradict each other.
  std::set<NodeId> remembered_nodes_;
  std::map<NodeId, uint32_t> host_checksums_;
};

}  // namespace throng
