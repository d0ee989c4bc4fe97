#pragma once

#include <map>
#include <set>

#include "protocol/coordinator/cluster/membership.h"
#include "protocol/coordinator/cluster/target_chooser.h"

// The nodes that hold a run's history or its inputs. `Holder` is the caller's state of one, and derives from
// HolderSite.

namespace throng {

struct HolderSite {
  uint64_t session = 0;
  std::string host;
  /// FailureDomains::get_domain, as of the last replace_holders.
  std::string domain;
};

/// Keeps `holders` on copy targets that are spread as TargetChooser requires; two may share a host.
/// Prefers nodes with a low `get_rank`, and returns those that it adds.
template <typename Holder, typename GetRank>
std::vector<const Member*> replace_holders(const Membership& membership, std::map<NodeId, Holder>& holders,
                                           GetRank get_rank) {
  const std::vector<PlannerNode> candidates = membership.list_copy_targets();
  std::erase_if(holders, [&](const auto& entry) {
    return membership.find_member(entry.first)->session != entry.second.session ||
           std::ranges::find(candidates, entry.first, &PlannerNode::id) == candidates.end();
  });
  std::vector<const Member*> added;
  const auto add_holder = [&](NodeId node) {
    added.push_back(membership.find_member(node));
    holders[node].session = added.back()->session;
    holders[node].host = added.back()->host;
  };
  // Draining nodes are candidates if only one other host remains, which then needs a copy.
  const bool has_undrained_candidate = std::ranges::any_of(
      candidates, [&](const PlannerNode& node) { return !membership.find_member(node.id)->is_draining; });
  const auto is_staying = [&](const PlannerNode& node) {
    const Member& member = *membership.find_member(node.id);
    return has_undrained_candidate ? !member.is_draining : !member.is_leaving;
  };
  const auto is_staying_holder = [&](const PlannerNode& node) {
    return holders.contains(node.id) && is_staying(node);
  };
  if (const auto node = std::ranges::find_if(candidates, is_staying);
      node != candidates.end() && !std::ranges::all_of(candidates, is_staying) &&
      std::ranges::none_of(candidates, is_staying_holder))
    add_holder(node->id);
  std::vector<NodeId> nodes;
  for (const auto& [node, holder] : holders) nodes.push_back(node);
  if (TargetChooser chooser(candidates); !chooser.choose_targets(nodes, 0).empty()) {
    chooser.rank_nodes(get_rank);
    std::ranges::for_each(chooser.choose_targets(nodes, 0), add_holder);
  }
  const FailureDomains domains(candidates);
  for (auto& [node, holder] : holders)
    holder.domain = domains.get_domain(holder.host, membership.find_member(node)->zone);
  return added;
}

/// Whether some of `holders` are not leaving, and `has_copy` holds for each of those.
template <typename Holder, typename HasCopy>
bool do_staying_holders_have_copies(const Membership& membership, const std::map<NodeId, Holder>& holders,
                                    HasCopy has_copy) {
  bool has_staying_holder = false;
  for (const auto& [node, holder] : holders) {
    if (membership.find_member(node)->is_leaving) continue;
    if (!has_copy(node)) return false;
    has_staying_holder = true;
  }
  return has_staying_holder;
}

/// Whether `copies` are on two hosts and in two failure domains.
inline bool are_copies_separated(std::span<const HolderSite> copies) {
  return std::ranges::any_of(copies, [&](const HolderSite& site) { return site.host != copies[0].host; }) &&
         std::ranges::any_of(copies, [&](const HolderSite& site) { return site.domain != copies[0].domain; });
}

}  // namespace throng
