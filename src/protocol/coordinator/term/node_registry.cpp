#include "protocol/coordinator/term/node_registry.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

namespace throng {

void NodeRegistry::accept_node_list(NodeId node, const wire::NodeList& node_list) {
  reporters_[node] = node;
  for (const uint32_t id : node_list.retired_nodes()) reporters_.try_emplace(NodeId(id), node);
  for (const uint32_t id : node_list.known_nodes()) remembered_nodes_.insert(NodeId(id));
  for (const auto& [id, checksum] : node_list.host_checksums()) {
    uint32_t& known_checksum = host_checksums_.try_emplace(NodeId(id), checksum).first->second;
    if (known_checksum != checksum) known_checksum = 0;
  }
  if (run_table_.restore_drain_list(node_list.drain_list())) {
    spdlog::warn("node {} has a later list of draining nodes than the metadata store; it is now [{}]", node,
                 fmt::join(node_list.drain_list().nodes(), ", "));
    for (const auto& [id, member] : membership_.get_members()) run_table_.add_known_node(id);
  }
}

uint64_t NodeRegistry::describe_nodes(wire::NodeList& node_list) const {
  *node_list.mutable_drain_list() = run_table_.get_stored_drain_list();
  uint64_t checksum = mix_bits(node_list.drain_list().version());
  for (const NodeId node : run_table_.list_known_nodes()) {
    node_list.add_known_nodes(node);
    const uint32_t host_checksum = get_host_checksum(node);
    if (host_checksum != 0) (*node_list.mutable_host_checksums())[node] = host_checksum;
    checksum = mix_bits(mix_bits(checksum + node + 1) + host_checksum);
  }
  return checksum;
}

std::set<NodeId> NodeRegistry::list_absent_nodes(Time min_echo_time) const {
  std::set<NodeId> nodes = list_expected_nodes();
  std::erase_if(nodes, [&](NodeId node) {
    if (is_silent(node)) return false;
    const Member& reporter = *membership_.find_member(reporters_.at(node));
    return reporter.is_reachable && reporter.ping.echoed_stamp >= min_echo_time;
  });
  return nodes;
}

std::optional<std::string> NodeRegistry::describe_absent_holders() const {
  return describe_holders(list_absent_nodes(), "do not answer");
}

std::optional<std::string> NodeRegistry::describe_silent_holders(NodeId node) const {
  std::set<NodeId> nodes = list_silent_nodes();
  if (!is_silent(node) || run_table_.has_node_expired(node)) return std::nullopt;
  nodes.insert(node);
  return describe_holders(nodes, "have been down since this leader was elected");
}

std::set<NodeId> NodeRegistry::list_silent_nodes() const {
  std::set<NodeId> nodes = list_expected_nodes();
  std::erase_if(nodes, [this](NodeId node) { return !is_silent(node); });
  return nodes;
}

std::set<NodeId> NodeRegistry::list_expected_nodes() const {
  std::set<NodeId> nodes = remembered_nodes_;
  for (const NodeId node : run_table_.list_known_nodes()) nodes.insert(node);
  for (const NodeId node : run_table_.list_released_nodes()) nodes.erase(node);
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

std::optional<std::string> NodeRegistry::describe_holders(const std::set<NodeId>& nodes,
                                                          std::string_view state) const {
  if (!may_span_two_hosts(nodes)) return std::nullopt;
  return fmt::format(
      "nodes {} {}, and may hold the only copies of a run; start them, with empty directories if their disks "
      "are lost",
      fmt::join(nodes, ", "), state);
}

}  // namespace throng
