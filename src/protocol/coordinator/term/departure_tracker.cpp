#include "protocol/coordinator/term/departure_tracker.h"

#include <spdlog/spdlog.h>

namespace throng {

void DepartureTracker::update_departures(const RunScheduler& run_scheduler) {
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
  const bool has_lost_holder = detect_lost_holder();
  const bool are_runs_listed = sweeper_.are_runs_listed();
  for (const Member* const member : leaving_members) {
    LeavingNode& node = nodes_.try_emplace(member->id, LeavingNode{member->session}).first->second;
    if (node.is_released) continue;
    NodeEvidence evidence{
        .is_leaving = true,
        .has_pending_ticks = run_scheduler.needs_node(member->id),
        .are_runs_listed = are_runs_listed && !sweeper_.get_registry().is_silent(member->id),
        .may_lack_ticks = run_table_.may_lack_ticks()};
    if (evidence.has_pending_ticks || has_lost_holder) node.goals.clear();
    if (!evidence.has_pending_ticks) evidence.copies = check_goals(member->id, run_scheduler, node.goals);
    if (const std::optional<std::string_view> dependency = find_node_dependency(evidence)) {
      if (node.logged_dependencies.insert(*dependency).second)
        spdlog::info("node {} may not exit yet: {}", member->id, *dependency);
      continue;
    }
    spdlog::info("node {} may exit", member->id);
    node.is_released = true;
    holder_sessions_.erase(member->id);
    wire::Envelope envelope;
    envelope.set_may_exit(true);
    node_client_.send_envelope(member->id, Channel::kControl, std::move(envelope), nullptr);
  }
}

bool DepartureTracker::detect_lost_holder() {
  const Membership& membership = node_client_.get_membership();
  const auto has_copies = [](const Member& member) {
    return member.can_serve_reads() && !member.faults.contains(FaultKind::kCrashLoop);
  };
  const bool has_loss = std::ranges::any_of(std::exchange(holder_sessions_, {}), [&](const auto& entry) {
    const Member& member = *membership.find_member(entry.first);
    return member.session != entry.second || !has_copies(member);
  });
  for (const auto& [id, member] : membership.get_members()) {
    // A leaving node has not handed its copies over until it is released.
    const auto node = nodes_.find(id);
    if (has_copies(member) && (node == nodes_.end() || !node->second.is_released))
      holder_sessions_[id] = member.session;
  }
  return has_loss;
}

CopyEvidence DepartureTracker::check_goals(NodeId node, const RunScheduler& run_scheduler,
                                           std::map<RunId, RunGoal>& goals) {
  const bool has_placement_nodes = !node_client_.get_membership().list_placement_nodes().empty();
  CopyEvidence evidence = CopyEvidence::kHandedOver;
  for (const auto& [run, archive] : archives_) {
    if (!archive->get_error().empty()) continue;
    // `throng run` restarts its nodes on the same directories, and no further host will join.
    if (!has_placement_nodes && archive->get_source().has_spec() && archive->get_spec().has_run_directory())
      continue;
    evidence = std::min(evidence, check_goal(node, *archive, has_placement_nodes, goals[run]));
    // No audit covers the ticks of batches that are not loaded. An admitted run recomputes those ticks.
    if (archive->has_unknown_batches() && !run_scheduler.is_admitted(run)) evidence = CopyEvidence::kNone;
  }
  return evidence;
}

CopyEvidence DepartureTracker::check_goal(NodeId node, RunArchive& archive, bool has_placement_nodes,
                                          RunGoal& goal) {
  // No audit covers the records of lost summaries.
  if (!archive.is_auditable() || archive.count_lost_summaries() > 0) {
    goal = {};
    return CopyEvidence::kNone;
  }
  Repairer& repairer = archive.get_repairer();
  const Committer& committer = archive.get_committer();
  const HistoryLog& log = committer.get_log();
  // The audit covers the ticks of a commit that awaits a second host, and no further batch follows that one.
  const bool is_committing = committer.describe_wait() && !committer.awaits_second_host();
  if (goal.history.lock() != committer.get_shared_history() ||
      goal.damage_report_count != repairer.get_damage_report_count() ||
      (!has_placement_nodes && (is_committing || log.get_batches().get_size() != goal.batch_count))) {
    goal = {committer.get_shared_history(),
            log.get_batches().get_size() + (is_committing && committer.has_queued_ticks() ? 1 : 0),
            repairer.get_damage_report_count()};
  }
  if (!goal.audit_number) {
    const bool has_pending_ticks = has_placement_nodes ? log.get_durable_batch_count() < goal.batch_count &&
                                                             committer.count_pending_ticks() > 0
                                                       : is_committing;
    if (has_pending_ticks) return CopyEvidence::kNone;
    goal.audit_number = repairer.request_prompt_audit();
  }
  // The copying goes on meanwhile, but a copy that the audit counts may be damaged.
  if (!goal.are_records_handed_over && archive.has_unverified_copies()) {
    goal.needs_further_audit = true;
    return CopyEvidence::kNone;
  }
  if (std::exchange(goal.needs_further_audit, false)) goal.audit_number = repairer.request_prompt_audit();
  const Audit& audit = repairer.get_audit();
  if (!goal.are_records_handed_over &&
      (repairer.get_audit_number() < goal.audit_number || !audit.is_complete))
    return CopyEvidence::kNone;
  goal.are_records_handed_over = !audit.needed_leaving_nodes.contains(node);
  const ManifestReplicator* const replicator = archive.get_source().find_replicator();
  return goal.are_records_handed_over && !archive.has_unexamined_members() &&
                 log.is_handed_over(goal.batch_count) &&
                 (replicator == nullptr || replicator->is_handed_over())
             ? CopyEvidence::kHandedOver
             : CopyEvidence::kAudited;
}

}  // namespace throng
