#include "protocol/coordinator/term/departure_tracker.h"

#include <spdlog/spdlog.h>

namespace throng {

void DepartureTracker::update_departures(const std::function<bool(NodeId)>& is_needed) {
  // A new leader may have heard from the leaving nodes only.
  if (environment_.get_time() < start_time_ + timing::kRegistrationTimeout) return;
  const Membership& membership = node_client_.get_membership();
  std::erase_if(nodes_, [&](const auto& entry) {
    return membership.find_member(entry.first)->session != entry.second.session;
  });
  std::vector<const Member*> leaving_members;
  for (const auto& [id, member] : membership.get_members()) {
    if (member.is_leaving && member.can_serve_reads()) leaving_members.push_back(&member);
  }
  if (leaving_members.empty()) return;
  std::set<std::string_view> staying_hosts;
  for (const auto& [id, member] : membership.get_members()) {
    if (!member.is_draining && member.is_reachable) staying_hosts.insert(member.host);
  }
  for (const Member* const member : leaving_members) {
    LeavingNode& node = nodes_.try_emplace(member->id, LeavingNode{member->session}).first->second;
    if (node.is_released) continue;
    // Regions can move only to two hosts.
    if (staying_hosts.size() >= 2 && is_needed(member->id)) {
      node.goals.clear();
      continue;
    }
    if (!check_goals(member->id, node.goals)) continue;
    spdlog::info("node {} may exit", member->id);
    node.is_released = true;
    wire::Envelope envelope;
    envelope.set_may_exit(true);
    node_client_.send_envelope(member->id, Channel::kControl, std::move(envelope), nullptr);
  }
}

bool DepartureTracker::check_goals(NodeId node, std::map<RunId, RunGoal>& goals) {
  // Without two hosts nothing is copied, and no run loads.
  const bool can_copy = !node_client_.get_membership().list_placement_nodes().empty();
  bool are_all_reached = true;
  for (const auto& [run, archive] : archives_) {
    if (!archive->is_loaded()) {
      are_all_reached &= !can_copy || !archive->get_error().empty();
      continue;
    }
    Repairer& repairer = archive->get_repairer();
    Committer& committer = archive->get_committer();
    RunGoal& goal = goals[run];
    if (goal.history.expired() || goal.history.lock() != committer.get_shared_history()) {
      goal = {committer.get_shared_history(), repairer.request_prompt_audit(),
              committer.get_durable_tick_count(), committer.get_log().get_batches().get_size()};
    }
    const Audit& audit = repairer.get_audit();
    const auto pending_tick = audit.first_pending_ticks.find(node);
    const ManifestReplicator* const replicator = archive->get_source().find_replicator();
    goal.is_reached |=
        repairer.get_audit_number() >= goal.audit_number && audit.is_complete &&
        (pending_tick == audit.first_pending_ticks.end() || pending_tick->second >= goal.tick_count) &&
        committer.get_log().do_all_holders_have(goal.batch_count) &&
        (replicator == nullptr || replicator->have_all_holders_confirmed());
    are_all_reached &= goal.is_reached;
  }
  return are_all_reached;
}

}  // namespace throng
