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
  /// Its machine pauses so much that it should be neither owner nor replica.
  bool is_contended = false;

  bool operator==(const PlannerNode&) const = default;
};

/// The nodes of a plan, ordered by zone and host so that neighbours on the curve tend to share both.
class NodeTable {
 public:
  NodeTable() = default;
  /// Throws UnavailableError unless `nodes` are on at least two hosts.
  explicit NodeTable(std::span<const PlannerNode> nodes);

  const std::vector<PlannerNode>& get_nodes() const { return nodes_; }
  /// Per node, the index of the first node of its host.
  const std::vector<uint32_t>& get_hosts() const { return hosts_; }
  /// The same for its zone. The nodes without a FailureDomains::get_zone count as one.
  const std::vector<uint32_t>& get_zones() const { return zones_; }
  /// The same for its FailureDomains::get_domain.
  const std::vector<uint32_t>& get_domains() const { return domains_; }
  uint64_t get_thread_count() const { return thread_count_; }

  /// kNoIndex for a node that is not in the table.
  uint32_t find_index(NodeId node) const;

 private:
  std::vector<PlannerNode> nodes_;
  std::vector<uint32_t> hosts_;
  std::vector<uint32_t> zones_;
  std::vector<uint32_t> domains_;
  std::unordered_map<NodeId, uint32_t> indices_;
  uint64_t thread_count_ = 0;
};

}  // namespace throng
