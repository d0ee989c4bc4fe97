#pragma once

#include <set>

#include "protocol/coordinator/cluster/membership.h"
#include "protocol/coordinator/cluster/run_table.h"

namespace throng {

/// Merges what the metadata store and the nodes know of the cluster's nodes, and finds those that may be the
/// only holders of a run that the store lacks. A node is silent until it has reported its inventory in this
/// term.
class NodeRegistry {
 public:
  NodeRegistry(const Membership& membership, RunTable& run_table)
      : membership_(membership), run_table_(run_table) {}

  void accept_node_list(NodeId node, const wire::NodeList& node_list);
  /// Sets the fields that a node stores, and returns their checksum.
  uint64_t describe_nodes(wire::NodeList& node_list) const;
  /// Whether another node has stored the ID of `node`.
  bool is_remembered(NodeId node) const { return remembered_nodes_.contains(node); }

  /// A message for the operator, if the nodes of list_absent_nodes may span two hosts.
  /// They may then hold a run that the store has lost, or that the leader of a second store has acknowledged.
  std::optional<std::string> describe_absent_holders() const;
  /// The same for the silent nodes, if `node` is one.
  std::optional<std::string> describe_silent_holders(NodeId node) const;
  /// False for a node whose retired directory another one has reported.
  bool is_silent(NodeId node) const { return !reporters_.contains(node); }
  /// The silent nodes that are not released.
  std::set<NodeId> list_silent_nodes() const;
  /// The same with the unreachable ones, and those that have answered no message from `min_echo_time` on.
  std::set<NodeId> list_absent_nodes(Time min_echo_time = Time::min()) const;
  /// An acknowledged change is on two hosts, so only such nodes can be its only holders.
  bool may_span_two_hosts(const std::set<NodeId>& nodes) const;

 private:
  /// The known and remembered nodes, except those of RunTable::list_released_nodes.
  std::set<NodeId> list_expected_nodes() const;
  /// Zero if it is unknown.
  uint32_t get_host_checksum(NodeId node) const;
  /// Absent unless `nodes` may span two hosts.
  std::optional<std::string> describe_holders(const std::set<NodeId>& nodes, std::string_view state) const;

  const Membership& membership_;
  RunTable& run_table_;
  /// For each node that is not silent, the node that has reported its directory.
  std::map<NodeId, NodeId> reporters_;
  /// These are not passed on, because a directory of an earlier release may be another cluster's.
  std::set<NodeId> remembered_nodes_;
  /// From the nodes' lists. A checksum is zero if they contradict each other.
  std::map<NodeId, uint32_t> host_checksums_;
};

}  // namespace throng
