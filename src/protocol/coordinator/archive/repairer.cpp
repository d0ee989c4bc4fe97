#include "protocol/coordinator/archive/repairer.h"

#include <spdlog/spdlog.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAuditDelay = 3s;
constexpr Duration kNextRoundDelay = 500ms;
constexpr Duration kAncestorPollInterval = 100ms;
constexpr Duration kIsolationTimeout = 30s;
constexpr size_t kIsolationHostCount = 4;

}  // namespace

Repairer::Repairer(Environment& environment, const NodeClient& node_client, wire::InventoryRequest request,
                   const Committer& committer, std::shared_ptr<const RecordCatalog> catalog,
                   SharedTicks shared_ticks)
    : environment_(environment),
      node_client_(node_client),
      request_(std::move(request)),
      committer_(committer),
      catalog_(std::move(catalog)),
      shared_ticks_(std::move(shared_ticks)),
      checkpoint_membership_version_(node_client.get_membership().get_version()),
      scheduler_(environment) {
  if (committer.get_durable_tick_count() > 0) request_audit();
}

void Repairer::request_audit() {
  schedule_round(kAuditDelay);
}

void Repairer::report_missing_record(NodeId node, Generation generation, Tick tick, uint64_t region) {
  const auto has_tick = [tick](const TickRange& range) {
    return range.first_tick <= tick && tick <= range.last_tick;
  };
  if (std::ranges::none_of(audit_.lost_ticks, has_tick) ||
      std::ranges::count(catalog_->find_holders(generation, tick, {.key = region}), node) != 0)
    request_audit();
}

uint64_t Repairer::request_prompt_audit() {
  schedule_round(0s);
  return audit_number_ + (is_auditing_ ? 2 : 1);
}

void Repairer::set_checkpoint_tick(Tick tick) {
  checkpoint_tick_ = tick;
  // Its copies may have been made on nodes that have left since.
  const uint64_t version = node_client_.get_membership().get_version();
  if (std::exchange(checkpoint_membership_version_, version) != version) request_audit();
  if (std::exchange(has_checkpoint_damage_, false)) schedule_round(0s);
}

void Repairer::schedule_round(Duration delay) {
  const Time time = scheduler_.get_time() + delay;
  if (round_time_ && *round_time_ <= time) return;
  round_time_ = time;
  scheduler_.start_timer(delay, [this] { start_round_if_due(); });
}

void Repairer::start_round_if_due() {
  if (is_auditing_ || !round_time_) return;
  if (*round_time_ > scheduler_.get_time()) {
    return scheduler_.start_timer(*round_time_ - scheduler_.get_time(), [this] { start_round_if_due(); });
  }
  round_time_.reset();
  is_auditing_ = true;
  if (ancestor_repair_ == AncestorRepair::kEnded) ancestor_repair_ = AncestorRepair::kScanned;
  recomputed_batch_count_ = committer_.get_recomputed_batch_count();
  // The records of these ticks were durable before any node lists its inventory.
  const Tick tick_count = committer_.get_durable_tick_count();
  scan_nodes(node_client_, scheduler_, request_, nullptr,
             [this, tick_count, checkpoint_tick = checkpoint_tick_](TaskResult<InventoryScan>& scan) {
               if (scan.value.catalog) catalog_ = scan.value.catalog;
               if (!scan.error.empty() || !scan.value.is_complete) request_audit();
               audit_catalog(tick_count, checkpoint_tick, scan.value);
             });
}

void Repairer::audit_catalog(Tick tick_count, Tick checkpoint_tick, const InventoryScan& scan) {
  AuditNodes nodes{{}, node_client_.get_membership().list_placement_nodes(), environment_.generate_random()};
  bool awaits_reference = false;
  for (const auto& [id, member] : node_client_.get_membership().get_members()) {
    const bool lacks_reference = shared_ticks_.needs_references && scan.unreferenced_nodes.contains(id);
    awaits_reference |= lacks_reference && member.can_store();
    if (!scan.failed_disk_nodes.contains(id) && !lacks_reference)
      (member.is_draining ? nodes.draining_hosts : nodes.hosts)[id] = member.host;
    if (is_isolated(id)) nodes.isolated_nodes.insert(id);
  }
  for (const auto& [source, failures] : transfer_failures_) {
    for (const std::string& host : failures.target_hosts) nodes.failed_transfers.emplace(source, host);
  }
  if (!committer_.get_history().is_finished()) nodes.checkpoint_tick = checkpoint_tick;
  scheduler_.run_task(
      Executor::kRead,
      [history = committer_.get_shared_history(), tick_count,
       retention = committer_.get_history().get_retention(), catalog = catalog_,
       nodes = std::move(nodes)] { return audit_records(*history, tick_count, retention, *catalog, nodes); },
      [this, awaits_reference](TaskResult<Audit>& result) {
        if (!result.error.empty()) {
          spdlog::error("cannot audit run {:016x}: {}", request_.lineage(0), result.error);
          request_audit();
        }
        is_auditing_ = false;
        audit_ = std::move(result.value);
        ++audit_number_;
        if (awaits_reference && audit_.under_replicated_count > 0) request_audit();
        if (audit_.transfers.empty()) transfer_failures_.clear();
        loss_time_ = audit_.lost_ticks.empty() ? std::nullopt
                                               : std::optional(loss_time_.value_or(scheduler_.get_time()));
        if (loss_time_) watch_recomputation(audit_number_);
        // Transfers of an earlier round may be making the same copies.
        if (transfer_count_ == 0) start_transfers();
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
         ancestor->transfer_count_ > 0 || ancestor->ancestor_repair_ != AncestorRepair::kNotRequested))
      return await_ancestor_repair(audit_number);
    ancestor_repair_ = AncestorRepair::kEnded;
    schedule_round(0s);
  });
}

void Repairer::start_transfers() {
  Repairer* const ancestor =
      ancestor_repair_ == AncestorRepair::kScanned ? nullptr : shared_ticks_.find_ancestor();
  if (ancestor_repair_ == AncestorRepair::kScanned) ancestor_repair_ = AncestorRepair::kNotRequested;
  const bool is_parent_deleted = shared_ticks_.is_parent_deleted();
  for (const auto& [link, spans] : audit_.transfers) {
    wire::CopyRequest request;
    *request.mutable_lineage() = request_.lineage();
    wire::CopyRequest parent_request = request;
    if (is_parent_deleted) parent_request.mutable_lineage()->SwapElements(0, 1);
    for (const RecordSpan& span : spans) {
      const bool is_shared = span.last_tick < shared_ticks_.count;
      if (ancestor == nullptr || !is_shared) {
        append_span(*(is_shared && is_parent_deleted ? parent_request : request).mutable_spans(), span);
      } else if (ancestor_repair_ == AncestorRepair::kNotRequested) {
        await_ancestor_repair(ancestor->request_prompt_audit());
      }
    }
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
  ++transfer_count_;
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
  if (--transfer_count_ != 0) return;
  if (!is_isolated(source)) return schedule_round(kNextRoundDelay);
  // A scheduled round delays refills.
  scheduler_.start_timer(kAuditDelay, [this] { schedule_round(0s); });
}

bool Repairer::is_isolated(NodeId node) const {
  const auto entry = transfer_failures_.find(node);
  return entry != transfer_failures_.end() && entry->second.has_enough_hosts &&
         entry->second.last_time - entry->second.first_time >= kIsolationTimeout;
}

}  // namespace throng
