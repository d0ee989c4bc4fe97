#include "protocol/coordinator/archive/repairer.h"

#include <spdlog/spdlog.h>

#include "partition/failure_domains.h"
#include "storage/chain.h"

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAuditDelay = 3s;
constexpr Duration kNextRoundDelay = 500ms;
constexpr Duration kAncestorPollInterval = 100ms;
constexpr Duration kIsolationTimeout = 30s;
constexpr size_t kIsolationHostCount = 4;
/// A node that has just returned may fail again, and the copies would then be made anew.
constexpr Duration kSurplusDelay = 10s;

}  // namespace

Repairer::Repairer(Environment& environment, const NodeClient& node_client, wire::InventoryRequest request,
                   const Committer& committer, SharedTicks shared_ticks, Tick wide_checkpoint_interval_ticks,
                   BroadcastAdmission admit_broadcast)
    : environment_(environment),
      node_client_(node_client),
      request_(std::move(request)),
      committer_(committer),
      has_catalog_(committer.get_durable_tick_count() == 0),
      shared_ticks_(std::move(shared_ticks)),
      wide_checkpoint_interval_ticks_(wide_checkpoint_interval_ticks),
      admit_broadcast_(std::move(admit_broadcast)),
      checkpoint_membership_version_(node_client.get_membership().get_version()),
      scheduler_(environment) {
  if (committer.get_durable_tick_count() > 0) request_audit();
}

void Repairer::request_audit() {
  settled_tick_count_ = first_removable_tick_ = 0;
  schedule_round(kAuditDelay);
}

void Repairer::report_missing_record(NodeId node, Generation generation, Tick tick, uint64_t region) {
  const auto has_tick = [tick](const TickRange& range) {
    return range.first_tick <= tick && tick <= range.last_tick;
  };
  const bool is_listed =
      std::ranges::count(catalog_->find_holders(generation, tick, {.key = region}), node) != 0;
  if (is_listed) ++damage_report_count_;
  if (!is_listed && std::ranges::any_of(audit_.lost_ticks, has_tick)) return;
  has_failed_read_ = true;
  request_audit();
}

void Repairer::report_scrub_damage() {
  ++damage_report_count_;
  request_prompt_audit();
}

uint64_t Repairer::request_prompt_audit() {
  settled_tick_count_ = first_removable_tick_ = 0;
  return request_incremental_audit();
}

uint64_t Repairer::request_incremental_audit() {
  schedule_round(0s);
  return audit_number_ + (is_auditing_ ? 2 : 1);
}

void Repairer::set_checkpoint_tick(Tick tick) {
  checkpoint_tick_ = tick;
  // Its copies may have been made on nodes that have left since.
  const uint64_t version = node_client_.get_membership().get_version();
  if (std::exchange(checkpoint_membership_version_, version) != version) request_audit();
  if (std::exchange(has_checkpoint_damage_, false)) request_prompt_audit();
}

void Repairer::schedule_round(Duration delay) {
  const Time time = scheduler_.get_time() + delay;
  if (round_time_ && *round_time_ <= time) return;
  round_time_ = time;
  scheduler_.start_timer(delay, [this] { start_round_if_due(); });
}

void Repairer::start_round_if_due() {
  if (is_auditing_ || awaits_admission_ || !round_time_) return;
  if (*round_time_ > scheduler_.get_time()) {
    return scheduler_.start_timer(*round_time_ - scheduler_.get_time(), [this] { start_round_if_due(); });
  }
  // The result does not depend on the nodes, so a queued run takes no calls from those that have records.
  if (committer_.get_durable_tick_count() == 0 && committer_.count_pending_ticks() == 0) {
    round_time_.reset();
    audit_.is_complete = true;
    ++audit_number_;
    return;
  }
  awaits_admission_ = true;
  admit_broadcast_(scheduler_.guard_callback([this] { start_admitted_round(); }));
}

void Repairer::start_admitted_round() {
  awaits_admission_ = false;
  round_time_.reset();
  is_auditing_ = true;
  if (ancestor_repair_ == AncestorRepair::kEnded) ancestor_repair_ = AncestorRepair::kScanned;
  if (!covers_recomputed_ticks()) settled_tick_count_ = first_removable_tick_ = 0;
  recomputed_batch_count_ = committer_.get_recomputed_batch_count();
  const Tick tick = std::min({std::exchange(settled_tick_count_, kNoTick), checkpoint_tick_,
                              get_wide_checkpoint_tick(committer_.get_durable_tick_count())});
  // A copy includes the earlier ticks of its chain.
  start_round(tick - std::min(tick, kSnapshotIntervalTicks));
}

wire::InventoryRequest Repairer::make_request(Tick first_tick) const {
  wire::InventoryRequest request = request_;
  request.set_first_tick(first_tick);
  // A run that was inferred from its records has ancestors, but no count.
  if (shared_ticks_.count > 0) request.set_ancestor_tick_count(shared_ticks_.count);
  const Retention& retention = committer_.get_history().get_retention();
  request.set_thinned_tick_count(retention.thinned_tick_count);
  request.set_retention_interval_ticks(retention.interval_ticks);
  return request;
}

void Repairer::load_catalog(std::function<void()> callback) {
  catalog_callbacks_.push_back(std::move(callback));
  if (catalog_callbacks_.size() > 1) return;
  scan_nodes(node_client_, scheduler_, make_request(0), nullptr, [this](TaskResult<InventoryScan>& result) {
    if (!has_catalog() && result.value.catalog) catalog_ = result.value.catalog;
    has_catalog_ = true;
    for (const auto& waiting_callback : std::exchange(catalog_callbacks_, {})) waiting_callback();
  });
}

void Repairer::start_round(Tick first_tick) {
  // The records of these ticks were durable before any node lists its inventory.
  const Tick tick_count = committer_.get_durable_tick_count();
  bool has_leaving_node = false;
  bool has_draining_node = false;
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    has_leaving_node |= member.is_leaving && member.is_reachable;
    has_draining_node |= member.is_draining && member.is_reachable;
  }
  wire::InventoryRequest request = make_request(first_tick);
  // A disk's error may have passed, and its node may have the last copy.
  request.set_retries_unreadable_records(std::exchange(has_failed_read_, false) || has_draining_node ||
                                         !audit_.lost_ticks.empty());
  // Without a second host, the pending ticks may be committed only after a leaving node has exited.
  scan_nodes(
      node_client_, scheduler_, request, nullptr,
      [this, first_tick, tick_count, checkpoint_tick = checkpoint_tick_,
       pending_spans = has_leaving_node ? committer_.list_pending_spans()
                                        : std::vector<RecordSpan>()](TaskResult<InventoryScan>& result) {
        const InventoryScan& scan = result.value;
        // The settled ticks may depend on a node whose failure is not detected yet.
        if (std::exchange(scanned_incarnations_, scan.incarnations) != scan.incarnations && first_tick > 0)
          return start_round(0);
        if (scan.catalog && first_tick == 0) catalog_ = scan.catalog;
        audit_catalog(first_tick, tick_count, checkpoint_tick, pending_spans, scan);
      });
}

Tick Repairer::get_wide_checkpoint_tick(Tick tick_count) const {
  const Tick interval = wide_checkpoint_interval_ticks_;
  // A fork that has not computed yet has nothing to roll back.
  if (interval == 0 || tick_count <= std::max(interval, shared_ticks_.count)) return kNoTick;
  return (tick_count - 1) / interval * interval;
}

void Repairer::start_wide_checkpoint_if_due() {
  const Tick tick = get_wide_checkpoint_tick(committer_.get_durable_tick_count());
  if (std::exchange(wide_checkpoint_tick_, tick) == tick) return;
  const size_t node_count = node_client_.get_membership().list_placement_nodes().size();
  if (count_wide_checkpoint_copies(node_count, node_client_.get_membership().count_hosts()) >
      kCheckpointCopyCount)
    schedule_round(0s);
}

AuditInputs Repairer::make_audit_inputs(const InventoryScan& scan) const {
  using enum AuditNode::Role;
  const FailureDomains domains(node_client_.get_membership().list_placement_nodes());
  AuditInputs inputs{.seed = environment_.generate_random(), .repair_copies = scan.repair_copies};
  // The operator may remove a cluster's retired directories, whereas a run directory stays whole.
  if (shared_ticks_.needs_references) inputs.own_copies = scan.own_copies;
  for (const PlannerNode& target : node_client_.get_membership().list_copy_targets()) {
    if (!is_leaving(target.id)) inputs.targets.push_back(target.id);
  }
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    const bool lacks_reference = shared_ticks_.needs_references && scan.unreferenced_nodes.contains(id);
    AuditNode& node = inputs.nodes[id] = {member.host, domains.get_domain(member.host, member.zone)};
    node.role = member.is_draining || member.faults.contains(FaultKind::kCrashLoop) ? kDraining : kHolder;
    if (scan.failed_disk_nodes.contains(id) || lacks_reference || member.is_leaving) node.role = kSource;
    node.is_leaving = member.is_leaving;
    node.is_isolated = is_isolated(id);
    node.is_trusted = member.can_store() && scan.verified_nodes.contains(id) &&
                      scan.incarnations.contains(id) && scan.incarnations.at(id) == member.incarnation;
    if (scan.reference_checksums.contains(id)) node.reference_checksum = scan.reference_checksums.at(id);
    if (transfer_failures_.contains(id)) node.unreached_hosts = transfer_failures_.at(id).target_hosts;
  }
  return inputs;
}

void Repairer::audit_catalog(Tick first_tick, Tick tick_count, Tick checkpoint_tick,
                             const std::vector<RecordSpan>& pending_spans, const InventoryScan& scan) {
  AuditInputs inputs = make_audit_inputs(scan);
  inputs.first_tick = first_tick;
  inputs.pending_spans = pending_spans;
  inputs.first_removable_tick = first_removable_tick_;
  const bool awaits_reference =
      shared_ticks_.needs_references && std::ranges::any_of(scan.unreferenced_nodes, [this](NodeId node) {
        return node_client_.get_membership().find_member(node)->can_store();
      });
  if (!committer_.get_history().is_finished()) {
    inputs.checkpoint_tick = checkpoint_tick;
    inputs.wide_checkpoint_tick = get_wide_checkpoint_tick(tick_count);
  }
  const bool is_complete = scan.catalog && scan.is_complete && !scan.has_pending_removal;
  if (!scan.catalog || !scan.is_complete) request_audit();
  if (!is_complete) schedule_round(kAuditDelay);
  // The checkpoints' copies become surplus later.
  settled_tick_count_ = std::min({settled_tick_count_, is_complete ? tick_count : first_tick,
                                  inputs.checkpoint_tick, inputs.wide_checkpoint_tick});
  scheduler_.run_task(
      // Loads and files do not wait for it.
      Executor::kLargeRead,
      [history = committer_.get_shared_history(), tick_count,
       retention = committer_.get_history().get_retention(), catalog = catalog_,
       later_catalog = first_tick > 0 ? scan.catalog : nullptr, inputs = std::move(inputs)] {
        return std::pair(
            audit_records(*history, tick_count, retention, later_catalog ? *later_catalog : *catalog, inputs),
            later_catalog ? std::make_shared<const RecordCatalog>(*catalog, inputs.first_tick, *later_catalog)
                          : catalog);
      },
      [this, has_targets = !node_client_.get_membership().list_placement_nodes().empty(), awaits_reference,
       is_complete, first_tick, checksums = scan.reference_checksums](auto& result) {
        auto& [audit, catalog] = result.value;
        if (!result.error.empty()) {
          spdlog::error("cannot audit run {:016x}: {}", request_.lineage(0), result.error);
          request_audit();
          audit.under_replicated_count = 1;
        }
        is_auditing_ = false;
        if (catalog) catalog_ = std::move(catalog);
        if (first_tick > 0) audit.layout_nodes.merge(audit_.layout_nodes);
        const Tick listed_tick_count = settled_tick_count_;
        settled_tick_count_ = std::min(settled_tick_count_, audit.first_unsettled_tick);
        audit_ = std::move(audit);
        audit_.is_complete = is_complete && result.error.empty();
        ++audit_number_;
        if (awaits_reference && audit_.under_replicated_count > 0) request_audit();
        // Without two hosts no transfer is planned, which says nothing about the links.
        if (audit_.transfers.empty() && has_targets) transfer_failures_.clear();
        loss_time_ = audit_.lost_ticks.empty() ? std::nullopt
                                               : std::optional(loss_time_.value_or(scheduler_.get_time()));
        if (loss_time_) watch_recomputation(audit_number_);
        start_transfers();
        remove_surplus_copies(checksums, listed_tick_count);
        start_round_if_due();
      });
}

void Repairer::watch_recomputation(uint64_t audit_number) {
  scheduler_.start_timer(kAuditDelay, [this, audit_number] {
    if (audit_number != audit_number_ || is_auditing_) return;
    recomputed_batch_count_ == committer_.get_recomputed_batch_count() ? watch_recomputation(audit_number)
                                                                       : schedule_round(0s);
  });
}

void Repairer::await_ancestor_repair(uint64_t audit_number) {
  ancestor_repair_ = AncestorRepair::kPending;
  scheduler_.start_timer(kAncestorPollInterval, [this, audit_number] {
    // One that was loaded again, or has replaced a deleted one, may never reach `audit_number`.
    const Repairer* const ancestor = shared_ticks_.find_ancestor();
    if (ancestor != nullptr &&
        ((ancestor->audit_number_ < audit_number && !ancestor->is_current()) ||
         !ancestor->transfer_sources_.empty() || ancestor->ancestor_repair_ != AncestorRepair::kNotRequested))
      return await_ancestor_repair(audit_number);
    ancestor_repair_ = AncestorRepair::kEnded;
    request_prompt_audit();
  });
}

void Repairer::start_transfers() {
  // Transfers of an earlier round may be making the same copies. Only a leaving node cannot wait for them.
  std::set<NodeId> sources;
  for (const auto& [link, spans] : audit_.transfers) {
    if (transfer_sources_.empty() || (is_leaving(link.first) && !transfer_sources_.contains(link.first)))
      sources.insert(link.first);
  }
  if (!transfer_sources_.empty() && sources.empty()) return;
  Repairer* const ancestor =
      ancestor_repair_ == AncestorRepair::kScanned ? nullptr : shared_ticks_.find_ancestor();
  if (ancestor_repair_ == AncestorRepair::kScanned) ancestor_repair_ = AncestorRepair::kNotRequested;
  const bool is_parent_deleted = shared_ticks_.is_parent_deleted();
  for (const auto& [link, spans] : audit_.transfers) {
    if (!sources.contains(link.first)) continue;
    wire::CopyRequest request;
    request.set_is_repair(true);
    *request.mutable_lineage() = request_.lineage();
    wire::CopyRequest parent_request = request;
    if (is_parent_deleted) parent_request.mutable_lineage()->SwapElements(0, 1);
    std::vector<RecordSpan> own_spans;
    std::vector<RecordSpan> parent_spans;
    for (const RecordSpan& span : spans) {
      const bool is_shared = span.last_tick < shared_ticks_.count;
      if (ancestor == nullptr || !is_shared) {
        (is_shared && is_parent_deleted ? parent_spans : own_spans).push_back(span);
      } else if (ancestor_repair_ == AncestorRepair::kNotRequested) {
        await_ancestor_repair(ancestor->request_prompt_audit());
      }
    }
    if (!own_spans.empty()) *request.mutable_spans() = compress_spans(own_spans);
    if (!parent_spans.empty()) *parent_request.mutable_spans() = compress_spans(parent_spans);
    start_transfer(link.first, link.second, std::move(request));
    start_transfer(link.first, link.second, std::move(parent_request));
  }
}

void Repairer::start_transfer(NodeId source, NodeId target, wire::CopyRequest request) {
  if (!node_client_.get_membership().find_member(source)->is_reachable || !request.has_spans()) return;
  request.set_target(node_client_.get_address(target));
  request.set_target_node(target);
  wire::Envelope envelope;
  *envelope.mutable_copy_request() = std::move(request);
  transfer_sources_.insert(source);
  // A transfer that lasts longer has made progress, because each of its chunks has a shorter timeout.
  const Time progress_time = scheduler_.get_time() + kIsolationTimeout;
  const Member* const member = node_client_.get_membership().find_member(target);
  const auto accept_reply = [=, this, session = member->session](const Reply& reply) {
    if (reply.is_failed()) spdlog::info("repair failed: {}", reply.response.error());
    if (!reply.is_failed() || reply.response.has_store_failed() || scheduler_.get_time() >= progress_time) {
      transfer_failures_.erase(source);
    } else if (member->is_reachable && member->session == session) {
      record_transfer_failure(source, target);
    }
    finish_transfer(source);
  };
  node_client_.start_call(source, Channel::kBulk, std::move(envelope), nullptr, timing::kCopyTimeout,
                          scheduler_.guard_callback(accept_reply));
}

void Repairer::record_transfer_failure(NodeId source, NodeId target) {
  const Membership& membership = node_client_.get_membership();
  const Time now = scheduler_.get_time();
  TransferFailures& failures = transfer_failures_.try_emplace(source, TransferFailures{now}).first->second;
  failures.last_time = now;
  std::set<std::string>& hosts = failures.target_hosts;
  hosts.insert(membership.find_member(target)->host);
  const auto is_untried = [&](const PlannerNode& node) {
    return node.host != membership.find_member(source)->host && !hosts.contains(node.host);
  };
  failures.has_enough_hosts |=
      hosts.size() >= kIsolationHostCount ||
      (hosts.size() >= 2 && std::ranges::none_of(membership.list_placement_nodes(), is_untried));
}

void Repairer::finish_transfer(NodeId source) {
  transfer_sources_.erase(transfer_sources_.find(source));
  if (is_leaving(source) ? transfer_sources_.contains(source) : !transfer_sources_.empty()) return;
  if (!is_isolated(source)) return schedule_round(kNextRoundDelay);
  // A scheduled round delays refills.
  scheduler_.start_timer(kAuditDelay, [this] { schedule_round(0s); });
}

void Repairer::remove_surplus_copies(const std::map<NodeId, uint64_t>& reference_checksums, Tick tick_count) {
  if (audit_.surplus_copies.empty()) return surplus_time_.reset();
  if (is_removing_) return;
  if (!surplus_time_) {
    surplus_time_ = scheduler_.get_time();
    return scheduler_.start_timer(kSurplusDelay, [this, time = surplus_time_] {
      if (surplus_time_ == time) schedule_round(0s);
    });
  }
  if (scheduler_.get_time() < *surplus_time_ + kSurplusDelay || !audit_.is_complete) return;
  surplus_time_.reset();
  is_removing_ = true;
  first_removable_tick_ = tick_count;
  const auto barrier = std::make_shared<CompletionBarrier>([this] { is_removing_ = false; });
  for (const auto& [node, spans] : audit_.surplus_copies) {
    wire::Envelope envelope;
    wire::SurplusRequest& request = *envelope.mutable_surplus_request();
    request.set_run(request_.lineage(0));
    request.set_reference_checksum(reference_checksums.at(node));
    *request.mutable_spans() = compress_spans(spans);
    barrier->add_operation();
    // On the channel of the inventories, so that a later one reflects the request.
    node_client_.start_call(node, Channel::kControl, std::move(envelope), nullptr, timing::kCopyTimeout,
                            scheduler_.guard_callback([this, barrier](const Reply& reply) {
                              if (reply.is_failed()) {
                                spdlog::info("surplus copies remain: {}", reply.response.error());
                                first_removable_tick_ = 0;
                              }
                              // Reads follow the catalog.
                              if (reply.response.has_removed_records()) schedule_round(kNextRoundDelay);
                              barrier->finish_operation();
                            }));
  }
  barrier->finish_operation();
}

bool Repairer::is_isolated(NodeId node) const {
  const auto entry = transfer_failures_.find(node);
  return entry != transfer_failures_.end() && entry->second.has_enough_hosts &&
         entry->second.last_time - entry->second.first_time >= kIsolationTimeout;
}

}  // namespace throng
