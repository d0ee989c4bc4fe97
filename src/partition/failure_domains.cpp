#include "partition/failure_domains.h"

#include <algorithm>

namespace throng {
namespace {

/// A cluster uses zones if at least one node in this many lies outside the largest domain.
constexpr size_t kMaxNodesPerOutsideNode = 10;

}  // namespace

FailureDomains::FailureDomains(std::span<const PlannerNode> nodes)
    : FailureDomains(nodes, kMaxNodesPerOutsideNode) {}

FailureDomains FailureDomains::make_for_subset(std::span<const PlannerNode> nodes) {
  return {nodes, nodes.size()};
}

FailureDomains::FailureDomains(std::span<const PlannerNode> nodes, size_t max_nodes_per_outside_node) {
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
  has_zones_ = max_nodes_per_outside_node * (nodes.size() - largest_count) >= nodes.size();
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

std::vector<PlannerNode> FailureDomains::apply_zones(std::vector<PlannerNode> nodes) const {
  for (PlannerNode& node : nodes) node.zone = get_zone(node.host, node.zone);
  return nodes;
}

bool FailureDomains::are_separated(std::span<const PlannerNode> nodes) const {
  return std::ranges::any_of(nodes, [&](const PlannerNode& node) {
    return node.host != nodes[0].host &&
           get_domain(node.host, node.zone) != get_domain(nodes[0].host, nodes[0].zone);
  });
}

std::vector<PlannerNode> omit_contended_nodes(std::span<const PlannerNode> nodes) {
  std::vector<PlannerNode> others;
  std::ranges::remove_copy_if(nodes, std::back_inserter(others), &PlannerNode::is_contended);
  if (others.size() == nodes.size() || FailureDomains::make_for_subset(nodes).are_separated(others))
    return others;
  return {nodes.begin(), nodes.end()};
}

}  // namespace throng
