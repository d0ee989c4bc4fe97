#include "protocol/coordinator/term/drain_tracker.h"

#include <spdlog/spdlog.h>

#include "protocol/coordinator/term/node_dependency.h"

namespace throng {
namespace {

constexpr Duration kDepartureCheckInterval = std::chrono::seconds(1);

/// Whether each item of the loaded run is on two hosts, or is irreparable and on no reachable node. No audit
/// covers the records of lost summaries.
bool is_repair_complete(RunArchive& archive) {
  if (archive.get_repairer().get_audit_number() > 0 && !archive.get_repairer().get_audit().is_complete)
    return false;
  return archive.count_under_replicated_items() == 0 ||
         (has_irreparable_ticks(archive) && archive.count_lost_summaries() == 0 &&
          archive.get_repairer().get_audit().transfers.empty() &&
          archive.get_committer().get_log().count_under_replicated_batches() == 0 &&
          archive.get_source().is_replicated());
}

}  // namespace

bool has_irreparable_ticks(RunArchive& archive) {
  return !has_own_model(archive.get_entry()) &&
         (!archive.get_repairer().get_audit().lost_ticks.empty() || archive.count_lost_summaries() > 0);
}

DrainTracker::DrainTracker(Environment& environment, const Membership& membership, RunTable& run_table,
                           const RunArchives& archives, const RunSweeper& sweeper,
                           const RunScheduler& run_scheduler)
    : environment_(environment),
      membership_(membership),
      run_table_(run_table),
      archives_(archives),
      sweeper_(sweeper),
      run_scheduler_(run_scheduler),
      departure_check_time_(environment.get_time() + timing::kDepartureTime) {}

void DrainTracker::update_drains() {
  update_durable_drains();
  const std::vector<NodeId> listed_nodes = run_table_.list_draining_nodes();
  std::set<NodeId> draining_nodes(listed_nodes.begin(), listed_nodes.end());
  std::set<NodeId> needed_nodes;
  for (const auto& [id, member] : membership_.get_members()) {
    if (!member.is_draining) continue;
    draining_nodes.insert(id);
    if (run_scheduler_.needs_node(id)) needed_nodes.insert(id);
  }
  if (std::exchange(needed_nodes_, needed_nodes) != needed_nodes) {
    audit_numbers_.clear();
    for (const auto& [run, archive] : archives_) {
      if (archive->is_loaded()) archive->get_repairer().request_prompt_audit();
    }
  }
  if (!std::ranges::includes(std::exchange(draining_nodes_, draining_nodes), draining_nodes))
    audit_numbers_.clear();
  if (environment_.get_time() >= departure_check_time_ || !departed_nodes_.empty()) {
    departure_check_time_ = environment_.get_time() + kDepartureCheckInterval;
    departed_nodes_ = list_departed_nodes();
  }
  if (draining_nodes_.empty() && departed_nodes_.empty()) return audit_numbers_.clear();
  if (are_draining_nodes_in_use()) return audit_numbers_.clear();
  std::erase_if(audit_numbers_, [this](const auto& entry) { return !archives_.contains(entry.first); });
  for (const auto& [run, archive] : archives_) update_audit(*archive);
  for (const NodeId node : list_dispensable_nodes(draining_nodes_, run_table_.may_lack_ticks()))
    run_table_.finish_drain(node);
  // The nodes may still bring a later list of drains.
  if (run_table_.may_lack_writes()) return;
  for (const NodeId node : list_dispensable_nodes(departed_nodes_, false)) {
    spdlog::info("the ID of node {} has expired: it is down, and no record depends on it", node);
    run_table_.expire_node(node);
  }
}

void DrainTracker::update_durable_drains() {
  std::set<NodeId> nodes = run_table_.list_finished_drains();
  if (nodes == durable_drains_) return;
  const wire::DrainList stored = run_table_.get_stored_drain_list();
  const bool is_on_nodes = sweeper_.is_drain_list_spread() && !sweeper_.are_changes_unwritten();
  std::erase_if(nodes, [&](NodeId node) {
    return (!is_on_nodes && !durable_drains_.contains(node)) ||
           std::ranges::count(stored.nodes(), node) == 0 ||
           std::ranges::count(stored.unfinished_drains(), node) > 0;
  });
  durable_drains_ = std::move(nodes);
}

std::set<NodeId> DrainTracker::list_departed_nodes() const {
  std::set<NodeId> nodes = sweeper_.get_registry().list_absent_nodes();
  std::erase_if(nodes, [this](NodeId node) {
    return membership_.get_members().contains(node) || draining_nodes_.contains(node);
  });
  return nodes;
}

bool DrainTracker::are_draining_nodes_in_use() const {
  const std::vector<PlannerNode> nodes = membership_.list_placement_nodes();
  return nodes.empty() || std::ranges::any_of(nodes, [this](const PlannerNode& node) {
           return membership_.find_member(node.id)->is_draining;
         });
}

void DrainTracker::update_audit(RunArchive& archive) {
  const RunId run = archive.get_run();
  if (!archive.is_loaded() || !is_repair_complete(archive) ||
      (archive.has_unknown_batches() && !run_scheduler_.is_admitted(run))) {
    audit_numbers_.erase(run);
  } else if (!archive.is_audit_pending()) {
    audit_numbers_[run] = archive.get_repairer().get_audit_number();
  } else if (!audit_numbers_.contains(run) && !archive.has_unverified_copies() && !sweeper_.is_pending()) {
    audit_numbers_[run] = archive.get_repairer().request_prompt_audit();
  }
}

std::vector<NodeId> DrainTracker::list_dispensable_nodes(const std::set<NodeId>& nodes,
                                                         bool may_lack_ticks) const {
  if (nodes.empty() || membership_.has_overdue_member() || are_draining_nodes_in_use()) return {};
  NodeEvidence evidence{.are_runs_listed = sweeper_.are_runs_listed(),
                        .may_lack_ticks = may_lack_ticks,
                        .copies = CopyEvidence::kReplicated};
  bool has_irreparable_run = false;
  for (const auto& [run, archive] : archives_) {
    if (!archive->get_error().empty()) continue;
    const auto number = audit_numbers_.find(run);
    if (number == audit_numbers_.end() || !archive->is_loaded() || archive->has_unexamined_members() ||
        archive->get_repairer().get_audit_number() < number->second || !is_repair_complete(*archive)) {
      evidence.copies = CopyEvidence::kNone;
      break;
    }
    has_irreparable_run |= archive->count_under_replicated_items() > 0;
  }
  std::vector<NodeId> dispensable_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(dispensable_nodes), [&](NodeId node) {
    const Member* const member = membership_.find_member(node);
    // A node that is down or has a faulty disk may have records that no audit has found.
    if (has_irreparable_run && (member == nullptr || !member->can_store())) return false;
    if (run_table_.may_lack_writes() && sweeper_.get_registry().list_silent_nodes().contains(node))
      return false;
    if (member != nullptr && sweeper_.may_have_uncollected_runs(*member)) return false;
    evidence.has_pending_ticks = needed_nodes_.contains(node) || run_scheduler_.needs_node(node);
    return !find_node_dependency(evidence);
  });
  return dispensable_nodes;
}

std::vector<NodeId> DrainTracker::list_drained_nodes() const {
  std::set<NodeId> nodes = run_table_.list_finished_drains();
  std::erase_if(nodes, [this](NodeId node) { return !durable_drains_.contains(node); });
  // Either all ticks were known at the end of these drains, or the operator has declared the disks lost.
  return list_dispensable_nodes(nodes, false);
}

}  // namespace throng
