#pragma once

#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/types.h"

namespace throng {

/// A live node that may own regions and hold replicas.
struct PlannerNode {
  NodeId id{};
  std::string host;
  uint32_t thread_count = 1;
  /// Empty without a label.
  std::string zone{};

  bool operator==(const PlannerNode&) const = default;
};

/// The nodes of a plan, ordered by host so that neighbours on the curve tend to share one.
class NodeTable {
 public:
  NodeTable() = default;
  /// Throws UnavailableError unless `nodes` are on at least two hosts.
  explicit NodeTable(std::span<const PlannerNode> nodes);

  const std::vector<PlannerNode>& get_nodes() const { return nodes_; }
  /// Per node, the index of the first node of its host.
  const std::vector<uint32_t>& get_hosts() const { return hosts_; }
  uint64_t get_thread_count() const { return thread_count_; }

  /// kNoIndex for a node that is not in the table.
  uint32_t find_index(NodeId node) const;

 private:
  std::vector<PlannerNode> nodes_;
  std::vector<uint32_t> hosts_;
  std::unordered_map<NodeId, uint32_t> indices_;
  uint64_t thread_count_ = 0;
};

}  // namespace throng
