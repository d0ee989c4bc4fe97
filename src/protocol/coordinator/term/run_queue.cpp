#include "protocol/coordinator/term/run_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/conversion/earlier_releases.h"
#include "protocol/coordinator/term/removal_guards.h"

namespace throng {
namespace {

/// Lost ticks of a run that is not running are recomputed once their copies have been absent for this long.
constexpr Duration kLossTimeout = std::chrono::seconds(30);
/// Added for a fork, because its audit may end before that of its ancestor.
constexpr Duration kForkDelay = std::chrono::seconds(2);

/// After the recomputation of such ticks has failed.
constexpr Duration kRecomputationRetryDelay = std::chrono::minutes(10);
/// A run that lacks its definition or its world file yields to other runs, and later fails.
constexpr Duration kYieldTimeout = std::chrono::seconds(5);
constexpr Duration kBlockTimeout = std::chrono::seconds(30);

constexpr Duration kHoldingsTimeout = std::chrono::seconds(8);
constexpr Duration kInventoryPollInterval = std::chrono::milliseconds(10);

/// A fork lets an ancestor among `scheduled_archives` go first, because that one's refills count for both.
bool needs_recomputation(RunArchive& archive, std::span<RunArchive* const> scheduled_archives) {
  if (archive.count_lost_summaries() > 0) return true;
  const auto& lineage = archive.get_lineage();
  return archive.get_repairer().get_loss_duration() >
             kLossTimeout + (lineage.size() > 1 ? kForkDelay : Duration()) &&
         std::ranges::none_of(scheduled_archives, [&](const RunArchive* other) {
           return get_run_state(other->get_entry()) > RunState::kRunning &&
                  std::ranges::count(lineage, other->get_run()) > 0;
         });
}

/// Such a run stops computing, because its committer must become idle before a reload.
bool has_history_returned(const RunArchive& archive) {
  return archive.has_unknown_batches() && (archive.count_lost_summaries() > 0 || archive.may_lack_marks());
}

/// The loaded history is not given up while it is the only copy of some batch. The active run is interrupted
/// only if that may spare it the recomputation of committed ticks.
bool should_reload(RunArchive& archive, bool is_active) {
  return archive.has_unknown_batches() && (!is_active || has_history_returned(archive)) &&
         !archive.get_committer().describe_wait() &&
         archive.get_committer().get_log().count_under_replicated_batches() == 0;
}

NodeState get_node_state(const Member& member, bool is_drained) {
  if (!member.is_reachable) return NodeState::kUnreachable;
  if (is_drained) return NodeState::kDrained;
  if (!member.disk_error.empty()) return NodeState::kDiskFull;
  if (member.is_quarantined()) return NodeState::kQuarantined;
  return member.is_draining ? NodeState::kDraining : NodeState::kLive;
}

}  // namespace

RunQueue::RunQueue(Environment& environment, NodeClient& node_client, RunTable& run_table,
                   const CancellationFile& cancellations, Tick max_rollback_tick_count,
                   ArchiveFactory make_archive)
    : node_client_(node_client),
      run_table_(run_table),
      cancellations_(cancellations),
      make_archive_(std::move(make_archive)),
      sweeper_(environment, node_client, run_table, archives_),
      run_scheduler_(environment, node_client, archives_, max_rollback_tick_count,
                     [this](RunId run, const std::string& error) { finish_run(run, error); }),
      drains_(environment, node_client.get_membership(), run_table, archives_, sweeper_, run_scheduler_),
      departures_(environment, node_client, run_table, archives_, sweeper_),
      scheduler_(environment) {}

void RunQueue::update_runs() {
  update_archives();
  const uint64_t version = node_client_.get_membership().get_version();
  if (std::exchange(membership_version_, version) != version) {
    for (const auto& [id, member] : node_client_.get_membership().get_members())
      run_table_.add_known_node(id);
    for (const auto& [run, archive] : archives_) archive->handle_membership_change();
  }
  schedule_runs();
  drains_.update_drains();
  departures_.update_departures(run_scheduler_);
  sweeper_.request_sweep();
}

void RunQueue::update_archives() {
  for (const wire::RunEntry& entry : run_table_.get_entries()) {
    const RunId run = get_run_id(entry);
    if (entry.is_deleted()) {
      stop_run(run);
      // Until then a successor may list the run, so the records that it shares must stay.
      if (run_table_.is_deletion_stored(entry)) {
        archives_.erase(run);
        list_indices_.erase(run);
      }
      continue;
    }
    if (restore_cancellation(entry) || !archives_.contains(run) ||
        should_reload(*archives_.at(run), run_scheduler_.is_admitted(run)))
      reload_run(run);
    update_state(entry, *archives_.at(run));
  }
  // Deleted entries count, so that a deletion does not shift the indices of the next term.
  uint32_t entry_count = 0;
  for (const wire::RunEntry& entry : run_table_.get_stored_entries()) {
    const uint32_t entry_index = entry_count++;
    const auto archive = archives_.find(get_run_id(entry));
    if (archive == archives_.end()) continue;
    const uint32_t index = list_indices_.try_emplace(archive->first, entry_index).first->second;
    if (archive->second->get_source().has_spec()) archive->second->update_manifest(entry, index);
  }
}

void RunQueue::reload_run(RunId run) {
  stop_run(run);
  archives_[run] = make_archive_(run);
  archives_[run]->set_archive_finder([this](RunId other) { return find_loaded_archive(other); });
}

bool RunQueue::restore_cancellation(const wire::RunEntry& entry) {
  const RunId run = get_run_id(entry);
  std::optional<Tick> cancelled_count;
  // The run of a run directory resumes after a cancellation.
  if (const auto archive = archives_.find(run); archive != archives_.end() &&
                                                archive->second->get_source().has_spec() &&
                                                !archive->second->get_spec().has_run_directory())
    cancelled_count =
        cancellations_.find_tick_count(entry, archive->second->get_spec().submit_unix_time_us());
  if (const wire::RunLifecycle& lifecycle = sweeper_.get_lifecycle(run); lifecycle.has_cancelled_tick_count())
    cancelled_count = std::max(cancelled_count.value_or(0), lifecycle.cancelled_tick_count());
  if (!cancelled_count || is_inferred(entry)) return false;
  const Tick tick_count = *cancelled_count;
  if (run_table_.cancel_run(run)) stop_run(run);
  if (get_run_state(entry) != RunState::kCancelled || entry.marked_tick_count() >= tick_count) return false;
  run_table_.raise_watermark(run, tick_count);
  run_table_.raise_marked_tick_count(run, tick_count);
  return true;
}

void RunQueue::update_state(const wire::RunEntry& entry, RunArchive& archive) {
  const RunId run = get_run_id(entry);
  RunSource& source = archive.get_source();
  if (get_run_state(entry) >= RunState::kCancelled && archive.is_loaded() &&
      !run_scheduler_.is_scheduled(run))
    archive.mark_durable_ticks();
  if (entry.is_blocked()) {
    // After a change of leader, only an attempt to load the world tells whether the run is still blocked.
    if (source.has_spec() && has_own_model(entry)) source.request_world();
    if (!source.get_world()) return;
    source.release_world();
    run_table_.unblock_run(run);
  }
  const Duration blocked_duration = source.get_blocked_duration();
  if (get_run_state(entry) > RunState::kRunning) return;
  if (archive.is_finished() && (!has_own_model(entry) || archive.awaits_upload()))
    return run_table_.finish_run(run);
  if (const uint32_t min_node_count = source.has_spec() ? archive.get_spec().min_node_count() : 0;
      min_node_count > 0 && !entry.is_min_node_count_reached() &&
      node_client_.get_membership().get_members().size() >= min_node_count) {
    run_table_.set_min_node_count_reached(run);
    run_table_.store_edits([] {});
  }
  if (blocked_duration >= kYieldTimeout) run_table_.requeue_run(run);
  if (blocked_duration < kBlockTimeout) return;
  run_table_.block_run(run, "the run lacks " + format_wait(source.get_blocker().value()));
  spdlog::warn("run {:016x} failed: {}", run, entry.error());
}

bool RunQueue::have_initial_runs_loaded() {
  const Time now = scheduler_.get_time();
  if (now >= initial_load_deadline_) return true;
  bool is_any_loading = false;
  for (const wire::RunEntry& entry : run_table_.get_entries()) {
    if (entry.is_deleted() || !has_own_model(entry) || get_run_state(entry) > RunState::kRunning) continue;
    const bool is_loaded = archives_.at(get_run_id(entry))->is_loaded();
    if (is_loaded) initial_load_deadline_ = std::min(initial_load_deadline_, now + kYieldTimeout);
    is_any_loading |= !is_loaded;
  }
  if (!is_any_loading) initial_load_deadline_ = now;
  return !is_any_loading;
}

void RunQueue::schedule_runs() {
  const bool can_start_runs = have_initial_runs_loaded();
  const RunTable::Entries& entries = run_table_.get_entries();
  std::vector<RunArchive*> archives;
  for (const wire::RunEntry& entry : entries) {
    if (entry.is_deleted() || !has_own_model(entry)) continue;
    RunArchive& archive = *archives_.at(get_run_id(entry));
    const RunState state = get_run_state(entry);
    if (state <= RunState::kRunning && !archive.get_error().empty()) {
      finish_run(archive.get_run(), archive.get_error());
    } else if (archive.is_loaded() && archive.get_source().has_spec() && !entry.is_blocked() &&
               !archive.awaits_upload() && !has_history_returned(archive) &&
               (can_start_runs || state != RunState::kQueued) &&
               (!retry_times_.contains(archive.get_run()) ||
                scheduler_.get_time() >= retry_times_.at(archive.get_run())) &&
               archive.get_source().get_blocked_duration() < kYieldTimeout &&
               (state <= RunState::kRunning || run_scheduler_.is_scheduled(archive.get_run()) ||
                needs_recomputation(archive, archives))) {
      archives.push_back(&archive);
    } else {
      stop_run(archive.get_run());
    }
  }
  run_scheduler_.schedule_runs(archives);
  for (const RunArchive* const archive : archives) {
    if (run_scheduler_.is_admitted(archive->get_run())) run_table_.start_run(archive->get_run());
  }
}

void RunQueue::finish_run(RunId run, const std::string& error) {
  if (error.empty()) {
    run_table_.finish_run(run);
  } else {
    const bool has_ended = get_run_state(run_table_.get_entry(run)) > RunState::kRunning;
    spdlog::error("{}run {:016x} failed: {}", has_ended ? "the recomputation of " : "", run, error);
    if (has_ended) retry_times_[run] = scheduler_.get_time() + kRecomputationRetryDelay;
    // `throng run` waits for the lost ticks, and no further node will bring them.
    if (!has_ended || archives_.at(run)->get_spec().has_run_directory()) run_table_.fail_run(run, error);
  }
  stop_run(run);
  run_table_.store_edits(scheduler_.guard_callback([this] { update_runs(); }));
}

RunArchive& RunQueue::get_archive(RunId run) {
  const auto entry = archives_.find(run);
  if (entry == archives_.end()) throw UnknownRunError(run);
  if (const std::string& error = entry->second->get_error(); !error.empty()) throw Error("{}", error);
  return *entry->second;
}

void RunQueue::confirm_absence(RunId run, const Callback<>& callback) {
  await_holdings(run, scheduler_.get_time(), callback);
}

void RunQueue::await_holdings(RunId run, Time start_time, const Callback<>& callback) {
  const wire::RunEntry* const entry = run_table_.find_entry(run);
  const auto refuse = [&](std::string_view reason) {
    callback(std::make_exception_ptr(UnavailableError("run {:016x} is not listed: {}", run, reason)));
  };
  if (entry != nullptr && !entry->is_deleted()) return refuse("it is being added");
  const auto wait_for_nodes = [&] {
    if (scheduler_.get_time() >= start_time + kHoldingsTimeout)
      return refuse("the nodes have not reported their runs");
    scheduler_.start_timer(kInventoryPollInterval, [=, this] { await_holdings(run, start_time, callback); });
  };
  if (entry == nullptr && sweeper_.is_pending()) return wait_for_nodes();
  if (entry == nullptr && sweeper_.is_recoverable(run))
    return refuse(
        "the metadata store has lost it, and it is being listed again; `throng cluster recover` says why if "
        "that lasts");
  if (entry == nullptr && sweeper_.get_unlisted_runs().contains(run))
    return refuse(
        "no reachable node has its manifest; start all nodes and run `throng cluster recover`, or delete it");
  if (entry == nullptr && !sweeper_.has_tombstone(run)) {
    const NodeRegistry& registry = sweeper_.get_registry();
    if (const std::optional<std::string> reason = registry.describe_absent_holders())
      return refuse(*reason + ", or drain them");
    // Since their inventories, the nodes may have stored the run for the leader of a second store.
    if (registry.may_span_two_hosts(registry.list_absent_nodes(start_time))) {
      node_client_.edit_membership().request_echoes(start_time);
      return wait_for_nodes();
    }
  }
  callback(std::make_exception_ptr(UnknownRunError(run)));
}

void RunQueue::check_known_node(NodeId node) const {
  if (node_client_.get_membership().find_member(node) != nullptr || run_table_.is_node_known(node) ||
      run_table_.has_node_expired(node) || std::ranges::count(run_table_.list_draining_nodes(), node) > 0 ||
      sweeper_.get_registry().is_remembered(node))
    return;
  bool is_pending = !sweeper_.have_nodes_reported();
  // Earlier releases stored node IDs only in the layouts.
  for (const auto& [run, archive] : archives_) {
    if (!archive->is_loaded() || archive->get_repairer().get_audit_number() == 0) {
      is_pending |= archive->is_audit_pending();
    } else if (archive->get_repairer().get_audit().layout_nodes.contains(node)) {
      return;
    }
  }
  if (is_pending)
    throw UnavailableError("node {} is not known yet: the leader is still reading the nodes' data", node);
  throw InputError(
      "the cluster has no node {}; to drain one that an earlier release has left no trace of, add --lost",
      node);
}

RunId RunQueue::find_next_run(RunId run) const {
  const std::optional<int64_t> time_us = sweeper_.find_submit_unix_time_us(run);
  if (!time_us) return 0;
  for (const wire::RunEntry& entry : run_table_.get_entries()) {
    const RunId listed_run = get_run_id(entry);
    // The spec of a run that was just submitted again may not have loaded.
    if (archives_.contains(listed_run) &&
        sweeper_.find_submit_unix_time_us(listed_run)
                .value_or(archives_.at(listed_run)->get_spec().submit_unix_time_us()) > *time_us)
      return listed_run;
  }
  return 0;
}

RunArchive* RunQueue::find_loaded_archive(RunId run) {
  const auto entry = archives_.find(run);
  return entry != archives_.end() && entry->second->is_loaded() ? entry->second.get() : nullptr;
}

bool RunQueue::has_merged_reachable_nodes() const {
  const auto may_lack_ticks = [](const auto& entry) {
    RunArchive& archive = *entry.second;
    // A run may have been cancelled before the nodes with its history answered.
    if (get_run_state(archive.get_entry()) == RunState::kFinished) return false;
    // Marks beyond the watermark reach the entry only when loading ends.
    const bool has_known_ticks =
        archive.is_loaded() ||
        (archive.is_auditable() && archive.get_history().get_last_commit().value_or(CommitMark{}).tick <
                                       archive.get_entry().watermark_tick_count());
    return has_known_ticks ? archive.is_searching_for_batches() || archive.may_lack_marks()
                           : archive.is_loading();
  };
  return !sweeper_.is_pending() && std::ranges::none_of(archives_, may_lack_ticks);
}

bool RunQueue::has_merged_all_nodes() const {
  const NodeRegistry& registry = sweeper_.get_registry();
  return !registry.may_span_two_hosts(registry.list_absent_nodes()) && has_merged_reachable_nodes();
}

RunStatus RunQueue::describe_run(const wire::RunEntry& entry) const {
  RunStatus status{get_run_id(entry), get_run_state(entry), entry.marked_tick_count(), entry.error()};
  RunArchive& archive = *archives_.at(status.run);
  const wire::SpecSummary& spec = archive.get_entry().spec_summary();
  status.labels = {spec.name(), spec.owner()};
  status.submit_unix_time_us = spec.submit_unix_time_us();
  status.priority = spec.priority();
  if (const std::optional<wire::HistorySummary> history = archive.find_history_summary(entry)) {
    status.agent_count = history->agent_count();
    status.counters = {history->cpu_seconds(), history->recovery_count(), history->split_count(),
                       history->merge_count()};
  }
  status.is_confirmed = archive.has_summaries(entry) &&
                        !archive.is_committing_after_end(run_scheduler_.is_scheduled(status.run));
  if (!archive.is_loaded()) {
    status.set_wait(archive.get_loading_step());
    status.is_recovering = status.state == RunState::kRunning && entry.watermark_tick_count() > 0;
    return status;
  }
  run_scheduler_.describe_run(status);
  if (const std::optional<Wait>& blocker = archive.get_source().get_blocker()) status.set_wait(*blocker);
  if (status.state <= RunState::kRunning && !has_own_model(entry))
    status.set_wait({.reason = WaitReason::kModelVersion, .subject = entry.model_version()});
  if (status.state == RunState::kQueued && archive.awaits_upload()) status.set_wait({WaitReason::kUpload});
  if (has_irreparable_ticks(archive)) {
    status.error += fmt::format(
        "{}some ticks have no reachable copy, and this build has another model version; start all nodes, or "
        "delete the run",
        status.error.empty() ? "" : "; ");
  }
  return status;
}

bool RunQueue::awaits_last_commit(RunId run) const {
  return archives_.contains(run) &&
         archives_.at(run)->is_committing_after_end(run_scheduler_.is_scheduled(run)) &&
         !node_client_.get_membership().list_placement_nodes().empty();
}

void RunQueue::describe_cluster(ClusterStatus& status) const {
  for (const wire::RunEntry& entry : run_table_.get_stored_entries()) {
    if (entry.is_deleted()) continue;
    status.runs.push_back(describe_run(entry));
    const RunArchive& archive = *archives_.at(get_run_id(entry));
    // Only the first leader awaits a history that is missing; the run's own status stays unconfirmed.
    const bool is_history_missing = entry.history_summary().tick_count() == kNoTick;
    status.is_confirmed &= !archive.is_loading() || archive.has_summaries(entry) || is_history_missing;
  }
  status.unlisted_run_count = sweeper_.get_unlisted_runs().size();
  status.removal_blockers = list_removal_blockers(sweeper_);
  status.is_audit_pending = membership_version_ != node_client_.get_membership().get_version() ||
                            node_client_.get_membership().has_overdue_member() || sweeper_.is_pending();
  for (const auto& [run, archive] : archives_) {
    status.is_audit_pending |=
        archive->is_audit_pending() || (!run_scheduler_.is_admitted(run) && archive->has_unknown_batches());
    status.is_confirmed &= !archive->may_have_unreported_marks() && !awaits_last_commit(run);
    if (archive->is_loaded()) status.under_replicated_record_count += archive->count_under_replicated_items();
  }
  // No audit covers the runs that only a successor knows.
  if (status.has_lease) status.drained_nodes = drains_.list_drained_nodes();
  if (run_table_.may_lack_writes()) {
    status.is_confirmed = false;
    const std::set<NodeId> nodes = sweeper_.get_registry().list_absent_nodes();
    if (sweeper_.get_registry().may_span_two_hosts(nodes))
      status.awaited_nodes.assign(nodes.begin(), nodes.end());
  }
  for (RunStatus& run : status.runs) run.is_confirmed &= status.is_confirmed;
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    const bool is_drained = std::ranges::binary_search(status.drained_nodes, id);
    NodeStatus& node = status.nodes.emplace_back(NodeStatus{
        id, member.host, member.address, get_node_state(member, is_drained), member.available_disk_bytes});
    node.zone = member.zone;
    run_scheduler_.describe_node(node);
  }
}

}  // namespace throng
