#include "protocol/coordinator/term/node_registry.h"

#include <fmt/ranges.h>

namespace throng {
namespace {

std::string describe_holders(const std::set<NodeId>& nodes, std::string_view event) {
  return fmt::format(
      "nodes {} have been down since {}, and may hold the only copies of a run; start them, with empty "
      "directories if their disks are lost",
      fmt::join(nodes, ", "), event);
}

}  // namespace

void NodeRegistry::accept_node_list(NodeId node, const wire::NodeList& node_list) {
  reported_nodes_.insert(node);
  for (const uint32_t id : node_list.retired_nodes()) reported_nodes_.insert(NodeId(id));
  for (const uint32_t id : node_list.known_nodes()) remembered_nodes_.insert(NodeId(id));
  for (const auto& [id, checksum] : node_list.host_checksums()) {
    uint32_t& known_checksum = host_checksums_.try_emplace(NodeId(id), checksum).first->second;
    if (known_checksum != checksum) known_checksum = 0;
  }
}

uint64_t NodeRegistry::describe_nodes(wire::NodeList& node_list) const {
  *node_list.mutable_drain_list() = run_table_.get_stored_drain_list();
  uint64_t checksum = mix_bits(node_list.drain_list().version());
  std::vector<NodeId> nodes;
  std::ranges::set_union(run_table_.list_known_nodes(), run_table_.list_awaited_nodes(),
                         std::back_inserter(nodes));
  for (const NodeId node : nodes) {
    node_list.add_known_nodes(node);
    const uint32_t host_checksum = get_host_checksum(node);
    if (host_checksum != 0) (*node_list.mutable_host_checksums())[node] = host_checksum;
    checksum = mix_bits(mix_bits(checksum + node + 1) + host_checksum);
  }
  return checksum;
}

bool NodeRegistry::is_remembered(NodeId node) const {
  return remembered_nodes_.contains(node) || std::ranges::count(run_table_.list_awaited_nodes(), node) > 0;
}

void NodeRegistry::start_recovery() {
  run_table_.set_awaited_nodes(list_expected_nodes());
}

void NodeRegistry::update_recovery() {
  std::set<NodeId> nodes = list_missing_nodes();
  if (!may_span_two_hosts(nodes)) nodes.clear();
  const std::vector<NodeId> awaited_nodes = run_table_.list_awaited_nodes();
  std::erase_if(nodes, [&](NodeId node) { return !std::ranges::binary_search(awaited_nodes, node); });
  run_table_.set_awaited_nodes(nodes);
}

std::optional<std::string> NodeRegistry::describe_missing_holders(
    const std::set<NodeId>& excluded_nodes) const {
  std::set<NodeId> nodes = list_missing_nodes();
  for (const NodeId node : excluded_nodes) nodes.erase(node);
  if (!may_span_two_hosts(nodes)) return std::nullopt;
  return describe_holders(nodes, "the loss or the recovery of the run list");
}

std::optional<std::string> NodeRegistry::describe_silent_holders(NodeId node) const {
  std::set<NodeId> nodes = list_silent_nodes();
  nodes.insert(node);
  if (!is_silent(node) || !may_span_two_hosts(nodes)) return std::nullopt;
  return describe_holders(nodes, "this leader was elected");
}

std::set<NodeId> NodeRegistry::list_silent_nodes() const {
  std::set<NodeId> nodes = list_expected_nodes();
  std::erase_if(nodes, [this](NodeId node) { return !is_silent(node); });
  return nodes;
}

std::set<NodeId> NodeRegistry::list_expected_nodes() const {
  std::set<NodeId> nodes = remembered_nodes_;
  for (const NodeId node : run_table_.list_known_nodes()) nodes.insert(node);
  for (const NodeId node : run_table_.list_draining_nodes()) nodes.erase(node);
  for (const NodeId node : run_table_.list_awaited_nodes()) nodes.insert(node);
  return nodes;
}

std::set<NodeId> NodeRegistry::list_missing_nodes() const {
  const std::vector<NodeId> draining_nodes = run_table_.list_draining_nodes();
  std::set<NodeId> nodes;
  for (const NodeId node : remembered_nodes_) {
    if (!run_table_.is_node_known(node) && std::ranges::count(draining_nodes, node) == 0) nodes.insert(node);
  }
  for (const NodeId node : run_table_.list_awaited_nodes()) nodes.insert(node);
  std::erase_if(nodes, [this](NodeId node) { return !is_silent(node); });
  return nodes;
}

uint32_t NodeRegistry::get_host_checksum(NodeId node) const {
  if (const Member* const member = membership_.find_member(node))
    return static_cast<uint32_t>(compute_checksum(view_as_bytes(member->host)));
  return host_checksums_.contains(node) ? host_checksums_.at(node) : 0;
}

bool NodeRegistry::may_span_two_hosts(const std::set<NodeId>& nodes) const {
  if (nodes.size() < 2) return false;
  const uint32_t checksum = get_host_checksum(*nodes.begin());
  return checksum == 0 ||
         std::ranges::any_of(nodes, [&](NodeId node) { return get_host_checksum(node) != checksum; });
}

}  // namespace throng
