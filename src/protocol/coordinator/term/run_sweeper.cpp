#include "protocol/coordinator/term/run_sweeper.h"

#include <spdlog/spdlog.h>

#include "protocol/common/inferred_entry.h"
#include "protocol/common/timing.h"

namespace throng {
namespace {

using namespace std::chrono_literals;
using Outcome = MetadataStore::Outcome;

constexpr Duration kSweepInterval = 50ms;
constexpr Duration kSweepTimeout = 5min;
constexpr Duration kRetryDelay = 1s;
/// Standbys and absent nodes learn from these which cached files to evict.
constexpr int kMaxDeletedEntryCount = 32;

bool has_cancellation(const std::map<RunId, Tick>& tick_counts, RunId run, Tick min_tick_count) {
  return tick_counts.contains(run) && tick_counts.at(run) >= min_tick_count;
}

}  // namespace

std::set<std::string> list_unused_files(const RunTable& run_table) {
  std::set<std::string> hashes;
  for (const wire::RunEntry& entry : run_table.get_entries()) {
    if (run_table.is_deletion_stored(entry)) hashes.insert({entry.world_hash(), entry.catalog_hash()});
  }
  hashes.erase("");
  for (const wire::RunEntry& entry : run_table.get_entries()) {
    if (run_table.is_deletion_stored(entry)) continue;
    hashes.erase(entry.world_hash());
    hashes.erase(entry.catalog_hash());
  }
  return hashes;
}

std::string describe_kept_records(RunId run) {
  return fmt::format(
      "the records of the deleted run {:016x} are kept for a fork that may be on nodes that are down; once "
      "`throng cluster recover` has run with all nodes up, delete that run again, which removes only what no "
      "listed fork shares",
      run);
}

RunSweeper::RunSweeper(Environment& environment, const NodeClient& node_client, RunTable& run_table,
                       const RunArchives& archives)
    : node_client_(node_client),
      run_table_(run_table),
      archives_(archives),
      term_start_time_(environment.get_time()),
      registry_(node_client.get_membership(), run_table),
      sweeps_(environment, kSweepInterval, [this] { sweep_runs(); }),
      scheduler_(environment) {}

std::optional<std::set<RunId>> RunSweeper::list_used_runs() const {
  for (const RunTable::Entries* entries : {&run_table_.get_stored_entries(), &run_table_.get_entries()}) {
    for (const wire::RunEntry& entry : *entries) {
      const auto archive = archives_.find(get_run_id(entry));
      if (!entry.is_deleted() && (archive == archives_.end() || !archive->second->get_source().is_resolved()))
        return std::nullopt;
    }
  }
  std::set<RunId> runs;
  for (const auto& [run, archive] : archives_)
    runs.insert(archive->get_lineage().begin(), archive->get_lineage().end());
  return runs;
}

bool RunSweeper::have_nodes_registered() const {
  return scheduler_.get_time() - term_start_time_ >= timing::kRegistrationTimeout &&
         node_client_.get_membership().is_settled(0);
}

bool RunSweeper::are_all_forks_listed() const {
  return !is_pending() && unlisted_runs_.empty() && !registry_.describe_missing_holders();
}

bool RunSweeper::may_have_unlisted_fork(RunId run) const {
  if (keys_.contains(run) && keys_.at(run) == KeyState::kTombstone) return false;
  const wire::RunEntry* const entry = run_table_.find_stored_entry(run);
  return entry != nullptr ? entry->may_have_unlisted_fork() : inherited_runs_.contains(run);
}

bool RunSweeper::is_recoverable(RunId run) const {
  return unlisted_runs_.contains(run) && std::ranges::any_of(nodes_, [&](const auto& entry) {
           const std::optional<wire::Holdings>& holdings = entry.second.holdings;
           return holdings && holdings->runs().contains(run) && holdings->runs().at(run) != 0 &&
                  node_client_.get_membership().find_member(entry.first)->is_reachable;
         });
}

bool RunSweeper::have_nodes_answered() const {
  return std::ranges::all_of(node_client_.get_membership().get_members(), [this](const auto& entry) {
    const auto sweep = nodes_.find(entry.first);
    return !entry.second.can_store() || (sweep != nodes_.end() && sweep->second.has_answered);
  });
}

bool RunSweeper::has_tombstone(RunId run) const {
  return node_tombstones_.contains(run) || (keys_.contains(run) && keys_.at(run) == KeyState::kTombstone);
}

std::optional<std::string> RunSweeper::describe_spared_records(NodeId node) const {
  const auto sweep = nodes_.find(node);
  if (sweep == nodes_.end() || !sweep->second.holdings) return std::nullopt;
  const wire::Holdings& holdings = *sweep->second.holdings;
  for (const RunId run : holdings.deleted_runs()) {
    if (may_have_unlisted_fork(run)) return describe_kept_records(run);
  }
  const auto is_thinned = [this](const auto& entry) {
    const auto archive = archives_.find(entry.first);
    return archive != archives_.end() && archive->second->is_loaded() &&
           archive->second->get_history().get_retention().thinned_tick_count > 0;
  };
  if (holdings.deleted_runs().empty() && std::ranges::none_of(holdings.runs(), is_thinned))
    return std::nullopt;
  return registry_.describe_missing_holders();
}

void RunSweeper::check_drain(NodeId node) const {
  std::optional<std::string> reason = registry_.describe_silent_holders(node);
  bool is_decided = have_nodes_reported();
  if (const auto sweep = nodes_.find(node); sweep != nodes_.end() && sweep->second.holdings) {
    is_decided = !is_pending();
    reason = describe_spared_records(node);
  } else if (const Member* const member = node_client_.get_membership().find_member(node);
             member != nullptr && (member->can_store() || member->is_unprobed)) {
    throw UnavailableError("cannot drain node {} yet: it has not reported its runs", node);
  }
  if (!reason) return;
  if (!is_decided)
    throw UnavailableError("cannot drain node {} yet: the nodes have not reported their runs", node);
  throw InputError("cannot drain node {}: {}", node, *reason);
}

std::vector<std::string> RunSweeper::list_removal_blockers() const {
  if (!have_nodes_reported()) return {};
  std::vector<std::string> messages;
  if (const std::optional<std::string> reason = registry_.describe_missing_holders())
    messages.push_back("no records are removed: " + *reason);
  for (const auto& [run, checksum] : unlisted_runs_) {
    if (is_recoverable(run)) continue;
    messages.push_back(fmt::format(
        "no records are removed: no reachable node has the manifest of the unlisted run {:016x}; start all "
        "nodes and run `throng cluster recover`, or delete it",
        run));
  }
  std::set<RunId> deleted_runs;
  for (const auto& [node, sweep] : nodes_) {
    if (sweep.holdings)
      deleted_runs.insert(sweep.holdings->deleted_runs().begin(), sweep.holdings->deleted_runs().end());
  }
  for (const RunId run : deleted_runs) {
    if (keys_.contains(run) && keys_.at(run) == KeyState::kOther && may_have_unlisted_fork(run))
      messages.push_back(describe_kept_records(run));
  }
  return messages;
}

std::optional<Tick> RunSweeper::find_cancellation(RunId run) const {
  const auto entry = node_cancellations_.find(run);
  return entry == node_cancellations_.end() ? std::nullopt : std::optional(entry->second);
}

bool RunSweeper::has_final_cancellation(const wire::RunEntry& entry) const {
  const auto archive = archives_.find(get_run_id(entry));
  return !entry.is_deleted() && !is_inferred(entry) && get_run_state(entry) == RunState::kCancelled &&
         archive != archives_.end() && !archive->second->get_spec().has_run_directory();
}

std::optional<int64_t> RunSweeper::find_submit_unix_time_us(RunId run) const {
  const auto entry = submit_unix_times_us_.find(run);
  return entry == submit_unix_times_us_.end() ? std::nullopt : std::optional(entry->second);
}

void RunSweeper::sweep_runs() {
  thin_runs();
  wire::SweepRequest request;
  const Membership& membership = node_client_.get_membership();
  uint64_t checksum = 2 * membership.get_version() + (have_nodes_registered() ? 1 : 0);
  checksum = mix_bits(mix_bits(checksum) + run_table_.get_stored_drain_list().version());
  for (const NodeId node : run_table_.list_awaited_nodes()) checksum = mix_bits(checksum + node + 1);
  for (const wire::RunEntry& entry : run_table_.get_stored_entries()) {
    if (entry.may_have_unlisted_fork()) {
      checksum = mix_bits(checksum + (archives_.contains(get_run_id(entry)) ? 1 : 2));
      request.add_inherited_runs(get_run_id(entry));
      continue;
    }
    (entry.is_deleted() ? request.mutable_deleted_runs() : request.mutable_listed_runs())
        ->Add(get_run_id(entry));
    const auto archive = archives_.find(get_run_id(entry));
    const bool is_announced = !entry.is_deleted() && archive != archives_.end() &&
                              !archive->second->get_spec().has_run_directory() &&
                              archive->second->get_source().is_replicated();
    if (is_announced) request.add_announced_runs(get_run_id(entry));
    if (has_final_cancellation(entry)) {
      (*request.mutable_cancelled_runs())[get_run_id(entry)] = entry.marked_tick_count();
      checksum = mix_bits(checksum + entry.marked_tick_count() + 1);
    }
    checksum = mix_bits(mix_bits(checksum + get_run_id(entry)) + (entry.is_deleted() ? 1 : 0) +
                        (is_announced ? 2 : 0));
  }
  if (std::exchange(input_checksum_, checksum) == checksum) return;
  for (const std::string& hash : list_unused_files(run_table_)) request.add_evicted_hashes(hash);
  // The nodes of a run directory get no announcements.
  if (!request.announced_runs().empty() || !request.deleted_runs().empty())
    registry_checksum_ = registry_.describe_nodes(request);
  for (const RunId run : request.deleted_runs()) {
    if (!keys_.contains(run) || keys_.at(run) == KeyState::kOther) resolve_key(run, true);
  }
  std::optional<std::set<RunId>> used_runs = list_used_runs();
  used_runs ? classify_runs() : input_checksum_.reset();
  if (!is_pending() && unlisted_runs_.empty()) registry_.update_recovery();
  if (!are_all_forks_listed()) used_runs.reset();
  for (const auto& [id, member] : membership.get_members()) {
    if (member.is_reachable) sweep_node(member, request, used_runs);
  }
  forget_deleted_entries();
}

void RunSweeper::classify_runs() {
  // The first release left no tombstone of a deleted ancestor. Any other has a manifest or an announcement,
  // unless the fork's own definition was lost too.
  std::set<RunId> deleted_ancestors;
  for (const auto& [run, archive] : archives_) {
    if (!is_inferred(archive->get_entry()))
      deleted_ancestors.insert(archive->get_lineage().begin() + 1, archive->get_lineage().end());
  }
  std::map<RunId, uint64_t> unlisted_runs;
  std::set<RunId> deleted_runs;
  for (const auto& [node, sweep] : nodes_) {
    if (!sweep.holdings) continue;
    deleted_runs.insert(sweep.holdings->deleted_runs().begin(), sweep.holdings->deleted_runs().end());
    for (const auto& [run, checksum] : sweep.holdings->runs()) {
      if (!archives_.contains(run)) unlisted_runs[run] |= checksum;
      if (checksum != 0) deleted_ancestors.erase(run);
    }
    for (const RunId run : sweep.holdings->announced_runs()) deleted_ancestors.erase(run);
  }
  for (const RunId run : deleted_runs) unlisted_runs.try_emplace(run);
  std::erase_if(unlisted_runs, [&](const auto& entry) {
    const RunId run = entry.first;
    if (!keys_.contains(run)) resolve_key(run, false);
    return keys_.at(run) != KeyState::kOther || deleted_ancestors.contains(run) ||
           deleted_runs.contains(run) ||
           (run_table_.find_stored_entry(run) != nullptr && may_have_unlisted_fork(run));
  });
  if (unlisted_runs.size() > unlisted_runs_.size()) {
    spdlog::warn(
        "the nodes hold {} runs that the metadata store does not list; `throng cluster recover` lists them",
        unlisted_runs.size());
  }
  unlisted_runs_ = std::move(unlisted_runs);
}

void RunSweeper::sweep_node(const Member& member, const wire::SweepRequest& common_request,
                            const std::optional<std::set<RunId>>& used_runs) {
  NodeSweep& sweep = nodes_[member.id];
  if (sweep.session != member.session)
    sweep = {.session = member.session, .holdings = std::move(sweep.holdings)};
  if (sweep.is_calling || scheduler_.get_time() < sweep.retry_time) return;
  std::set<RunId> deleted_runs(common_request.deleted_runs().begin(), common_request.deleted_runs().end());
  if (sweep.holdings) {
    const auto add_if_deleted = [&](RunId run) {
      if (keys_.contains(run) && keys_.at(run) == KeyState::kTombstone) deleted_runs.insert(run);
    };
    for (const auto& [run, checksum] : sweep.holdings->runs()) add_if_deleted(run);
    std::ranges::for_each(sweep.holdings->deleted_runs(), add_if_deleted);
  }
  wire::Envelope envelope;
  wire::SweepRequest& request = *envelope.mutable_sweep_request();
  for (const RunId run : deleted_runs) {
    if (!sweep.deleted_runs.contains(run)) request.add_deleted_runs(run);
    if (used_runs && !used_runs->contains(run) && !sweep.purged_runs.contains(run))
      request.add_purged_runs(run);
  }
  for (const RunId run : common_request.inherited_runs()) {
    if (!sweep.inherited_runs.contains(run)) request.add_inherited_runs(run);
  }
  for (const RunId run : common_request.announced_runs()) {
    if (!sweep.announced_runs.contains(run)) request.add_announced_runs(run);
  }
  for (const auto& [run, tick_count] : common_request.cancelled_runs()) {
    if (!has_cancellation(sweep.cancelled_runs, run, tick_count))
      (*request.mutable_cancelled_runs())[run] = tick_count;
  }
  if (!common_request.known_nodes().empty() && sweep.registry_checksum != registry_checksum_) {
    *request.mutable_known_nodes() = common_request.known_nodes();
    *request.mutable_host_checksums() = common_request.host_checksums();
    *request.mutable_drain_list() = common_request.drain_list();
    request.set_node(member.id);
  }
  if (sweep.has_answered && request.deleted_runs().empty() && request.purged_runs().empty() &&
      request.announced_runs().empty() && request.cancelled_runs().empty() &&
      request.inherited_runs().empty() && (request.known_nodes().empty() || !have_nodes_registered()))
    return;
  request.set_lists_all_tombstones(!sweep.has_answered);
  *request.mutable_listed_runs() = common_request.listed_runs();
  *request.mutable_evicted_hashes() = common_request.evicted_hashes();
  sweep.is_calling = true;
  if (request.has_node()) sweep.registry_checksum = registry_checksum_;
  node_client_.start_call(member.id, Channel::kControl, envelope, nullptr, kSweepTimeout,
                          scheduler_.guard_callback([this, node = member.id, session = member.session,
                                                     request](const Reply& reply) {
                            if (nodes_.at(node).session == session) accept_holdings(node, request, reply);
                          }));
}

void RunSweeper::accept_holdings(NodeId node, const wire::SweepRequest& request, const Reply& reply) {
  NodeSweep& sweep = nodes_.at(node);
  sweep.is_calling = false;
  std::optional<wire::Holdings> holdings = parse_reply<wire::Holdings>(reply);
  if (!holdings) {
    sweep.registry_checksum = 0;
    sweep.retry_time = scheduler_.get_time() + kRetryDelay;
    return scheduler_.start_timer(kRetryDelay, [this] { input_checksum_.reset(); });
  }
  sweep.has_answered = true;
  sweep.announced_runs.insert(request.announced_runs().begin(), request.announced_runs().end());
  for (const RunId run : request.deleted_runs()) sweep.announced_runs.erase(run);
  sweep.deleted_runs.insert(request.deleted_runs().begin(), request.deleted_runs().end());
  sweep.purged_runs.insert(request.purged_runs().begin(), request.purged_runs().end());
  for (const auto& [run, tick_count] : request.cancelled_runs()) sweep.cancelled_runs[run] = tick_count;
  for (const auto& [run, tick_count] : holdings->cancelled_runs())
    node_cancellations_[run] = std::max(node_cancellations_[run], tick_count);
  sweep.inherited_runs.insert(request.inherited_runs().begin(), request.inherited_runs().end());
  submit_unix_times_us_.insert(holdings->submit_unix_times_us().begin(),
                               holdings->submit_unix_times_us().end());
  registry_.accept_holdings(node, *holdings);
  holdings->clear_host_checksums();
  for (const RunId run : std::exchange(*holdings->mutable_inherited_runs(), {})) inherited_runs_.insert(run);
  for (const RunId run : std::exchange(*holdings->mutable_tombstones(), {})) node_tombstones_.insert(run);
  // The metadata store has lost these deletions.
  for (const wire::RunEntry& entry : run_table_.get_entries()) {
    const RunId run = get_run_id(entry);
    if (node_tombstones_.contains(run)) run_table_.restore_deletion(run, inherited_runs_.contains(run));
  }
  sweep.holdings = std::move(holdings);
  input_checksum_.reset();
}

void RunSweeper::resolve_key(RunId run, bool is_deleted) {
  keys_[run] = KeyState::kPending;
  auto set_state = scheduler_.guard_callback([this, run](std::optional<KeyState> state) {
    if (keys_.contains(run) && keys_.at(run) != KeyState::kTombstone)
      state ? void(keys_[run] = *state) : void(keys_.erase(run));
    input_checksum_.reset();
  });
  if (is_deleted) {
    return run_table_.write_tombstone(run, [set_state](bool is_written) mutable {
      set_state(is_written ? std::optional(KeyState::kTombstone) : std::nullopt);
    });
  }
  run_table_.read_key(run, [set_state](Outcome outcome, const MetadataStore::Value& value) mutable {
    const KeyState state = RunTable::is_tombstone(value) ? KeyState::kTombstone : KeyState::kOther;
    set_state(outcome == Outcome::kSucceeded ? std::optional(state) : std::nullopt);
  });
}

void RunSweeper::add_tombstone(RunId run) {
  keys_[run] = KeyState::kTombstone;
  input_checksum_.reset();
}

void RunSweeper::forget_deleted_entries() {
  std::vector<RunId> deleted_runs;
  for (const wire::RunEntry& entry : run_table_.get_entries()) {
    if (entry.is_deleted()) deleted_runs.push_back(get_run_id(entry));
  }
  auto excess_count = std::ssize(deleted_runs) - kMaxDeletedEntryCount;
  for (const RunId run : deleted_runs) {
    if (excess_count > 0 && !archives_.contains(run) && keys_.contains(run) &&
        keys_.at(run) == KeyState::kTombstone && has_spread_tombstone(run)) {
      run_table_.forget_run(run);
      --excess_count;
    }
  }
}

bool RunSweeper::has_spread_tombstone(RunId run) const {
  return is_applied([run](const NodeSweep& sweep) { return sweep.deleted_runs.contains(run); });
}

bool RunSweeper::has_announced_run(RunId run) const {
  return is_applied([run](const NodeSweep& sweep) { return sweep.announced_runs.contains(run); });
}

bool RunSweeper::is_cancellation_pending(RunId run) const {
  const wire::RunEntry* const entry = run_table_.find_entry(run);
  return entry != nullptr && has_final_cancellation(*entry) && !is_applied([&](const NodeSweep& sweep) {
           return has_cancellation(sweep.cancelled_runs, run, entry->marked_tick_count());
         });
}

bool RunSweeper::is_applied(const std::function<bool(const NodeSweep&)>& predicate) const {
  return std::ranges::all_of(node_client_.get_membership().get_members(), [&](const auto& entry) {
    const auto sweep = nodes_.find(entry.first);
    return !entry.second.can_compute() || (sweep != nodes_.end() && predicate(sweep->second));
  });
}

bool RunSweeper::is_pending() const {
  return !input_checksum_ || !have_nodes_reported() ||
         std::ranges::none_of(nodes_, [](const auto& entry) { return entry.second.holdings.has_value(); }) ||
         std::ranges::any_of(keys_, [](const auto& entry) { return entry.second == KeyState::kPending; });
}

void RunSweeper::thin_runs() {
  if (!are_all_forks_listed()) return;
  std::map<RunId, wire::ThinRequest> requests;
  for (const auto& [run, archive] : archives_) {
    // It may be a fork of any run.
    if (!archive->get_source().is_resolved()) return;
    // It gains no ticks, and its release may have spared records for a fork that it never announced.
    if (archive->get_entry().model_version() != kModelVersion) continue;
    if (archive->is_loaded() && archive->get_history().get_retention().thinned_tick_count > 0)
      requests[run].set_tick_count(archive->get_history().get_retention().thinned_tick_count);
  }
  if (requests.empty()) return;
  for (const auto& [run, fork] : archives_) {
    const Tick first_tick = fork->is_loaded() ? fork->get_history().get_retention().thinned_tick_count : 0;
    const Tick shared_count = fork->get_spec().shared_tick_count();
    for (int index = 1; index < fork->get_lineage().size() && first_tick < shared_count; ++index) {
      if (const auto request = requests.find(fork->get_lineage()[index]); request != requests.end()) {
        wire::ThinRequest::Range& range = *request->second.add_shared_ranges();
        range.set_first_tick(first_tick);
        range.set_last_tick(shared_count - 1);
      }
    }
  }
  std::erase_if(thin_requests_, [this](const auto& entry) { return !archives_.contains(entry.first); });
  for (auto& [run, request] : requests) {
    request.set_run(run);
    const std::tuple sent(serialize_message(request), node_client_.get_membership().get_version(),
                          archives_.at(run)->get_repairer().get_audit_number());
    if (std::exchange(thin_requests_[run], sent) == sent) continue;
    wire::Envelope envelope;
    *envelope.mutable_thin_request() = std::move(request);
    for (const auto& [id, member] : node_client_.get_membership().get_members()) {
      if (member.is_reachable) node_client_.send_envelope(member.id, Channel::kControl, envelope);
    }
  }
}

}  // namespace throng
