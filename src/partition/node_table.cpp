#include "partition/node_table.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "partition/failure_domains.h"

namespace throng {

NodeTable::NodeTable(std::span<const PlannerNode> nodes)
    : nodes_(FailureDomains::make_for_subset(nodes).apply_zones({nodes.begin(), nodes.end()})) {
  std::ranges::sort(nodes_, {},
                    [](const PlannerNode& node) { return std::tie(node.zone, node.host, node.id); });
  for (const PlannerNode& node : nodes_) {
    const auto index = static_cast<uint32_t>(hosts_.size());
    hosts_.push_back(index > 0 && nodes_[index - 1].host == node.host ? hosts_.back() : index);
    zones_.push_back(index > 0 && nodes_[index - 1].zone == node.zone ? zones_.back() : index);
    domains_.push_back(node.zone.empty() ? hosts_.back() : zones_.back());
    indices_[node.id] = index;
    thread_count_ += node.thread_count;
  }
  if (hosts_.empty() || hosts_.back() == 0) {
    throw UnavailableError("a run needs nodes on at least 2 hosts, but its {} nodes are on fewer",
                           nodes.size());
  }
}

uint32_t NodeTable::find_index(NodeId node) const {
  const auto entry = indices_.find(node);
  return entry == indices_.end() ? kNoIndex : entry->second;
}

}  // namespace throng
