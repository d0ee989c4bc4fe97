#include "partition/failure_domains.h"

#include <algorithm>

namespace throng {
namespace {

/// Zones are in use if at least one node in this many lies outside the largest domain.
constexpr size_t kMaxNodesPerOutsideNode = 10;

}  // namespace

FailureDomains::FailureDomains(std::span<const PlannerNode> nodes) {
  for (const PlannerNode& node : nodes) {
    if (!node.zone.empty()) labels_.try_emplace(node.host, node.zone);
  }
  if (labels_.empty()) return;
  // Otherwise a labelled node that is not among `nodes` would put its host in a second domain.
  for (const PlannerNode& node : nodes) labels_.try_emplace(node.host);
  has_zones_ = true;
  std::map<std::string, size_t> node_counts;
  size_t largest_count = 0;
  for (const PlannerNode& node : nodes)
    largest_count = std::max(largest_count, ++node_counts[get_domain(node.host, node.zone)]);
  has_zones_ = kMaxNodesPerOutsideNode * (nodes.size() - largest_count) >= nodes.size();
}

std::string FailureDomains::get_zone(const std::string& host, const std::string& label) const {
  if (!has_zones_) return {};
  const auto entry = labels_.find(host);
  return entry != labels_.end() ? entry->second : label;
}

std::string FailureDomains::get_domain(const std::string& host, const std::string& label) const {
  const std::string zone = get_zone(host, label);
  return zone.empty() ? host : "zone " + zone;
}

std::vector<PlannerNode> omit_contended_nodes(std::span<const PlannerNode> nodes) {
  std::vector<PlannerNode> others;
  std::ranges::remove_copy_if(nodes, std::back_inserter(others), &PlannerNode::is_contended);
  const auto has_other_host = [&](const PlannerNode& node) { return node.host != others.front().host; };
  if (others.size() == nodes.size() ||
      (std::ranges::any_of(others, has_other_host) &&
       FailureDomains(others).has_zones() == FailureDomains(nodes).has_zones()))
    return others;
  return {nodes.begin(), nodes.end()};
}

std::vector<PlannerNode> merge_hosts_by_domain(std::vector<PlannerNode> nodes) {
  const FailureDomains domains(nodes);
  for (PlannerNode& node : nodes) node.host = domains.get_domain(node.host, node.zone);
  return nodes;
}

}  // namespace throng
