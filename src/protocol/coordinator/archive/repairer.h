#pragma once

#include "protocol/coordinator/archive/committer.h"
#include "protocol/coordinator/archive/inventory_scan.h"
#include "protocol/coordinator/archive/record_audit.h"

namespace throng {

/// Restores two copies of every record of a run in the background, and finds the ticks that have none. Each
/// round scans the nodes, audits the result and makes the missing copies; rounds repeat until one has
/// nothing to do. It also copies the wide checkpoint, and removes the copies that have become surplus.
/// A round omits the **settled** ticks: the first ones, in which the previous audit found nothing to do.
class Repairer {
 public:
  /// What a fork shares with its ancestors.
  struct SharedTicks {
    Tick count = 0;
    /// Returns the repairer of the nearest loaded ancestor, or null. The fork that shares the most ticks of a
    /// deleted parent stands for that parent.
    std::function<Repairer*()> find_ancestor;
    /// If so, shared ticks are copied into the parent's directory, where they count for all of its forks.
    std::function<bool()> is_parent_deleted;
    /// Whether only nodes with the fork's reference count as holders. A run directory has no references.
    bool needs_references = false;
  };

  /// A `wide_checkpoint_interval_ticks` of zero makes no wide checkpoints.
  Repairer(Environment& environment, const NodeClient& node_client, wire::InventoryRequest request,
           const Committer& committer, SharedTicks shared_ticks, Tick wide_checkpoint_interval_ticks,
           BroadcastAdmission admit_broadcast);

  /// Schedules a round of all ticks, after a delay in which a recovery or a restart can finish.
  void request_audit();
  /// Requests an audit, unless the last one has found `tick` lost and the record absent from `node`.
  void report_missing_record(NodeId node, Generation generation, Tick tick, uint64_t region);
  /// Schedules a round of all ticks without delay, because a scrub has found damaged records.
  void report_scrub_damage();
  /// Changes whenever a copy that an audit may have counted proves damaged.
  uint64_t get_damage_report_count() const { return damage_report_count_; }
  /// Schedules a round of all ticks without delay, and returns the number of its audit.
  uint64_t request_prompt_audit();
  /// The same, but the round omits the settled ticks.
  uint64_t request_incremental_audit();

  /// Repair keeps the last complete checkpoint on three hosts, until the run is finished.
  void set_checkpoint_tick(Tick tick);
  /// Starts a round if a further wide checkpoint is durable. Call it while the run computes.
  void start_wide_checkpoint_if_due();
  /// Has the checkpoint in progress audited when it ends, because its source could not read some records.
  void report_checkpoint_damage() {
    has_checkpoint_damage_ = true;
    ++damage_report_count_;
  }

  /// Whether the audit reflects all requests so far.
  bool is_current() const { return !round_time_ && !is_auditing_; }
  /// Whether no tick has been recomputed since the last round began.
  bool covers_recomputed_ticks() const {
    return recomputed_batch_count_ == committer_.get_recomputed_batch_count();
  }
  const Audit& get_audit() const { return audit_; }
  /// Counts from 1; zero before the first audit.
  uint64_t get_audit_number() const { return audit_number_; }
  /// For how long audits have found lost ticks.
  Duration get_loss_duration() const { return loss_time_ ? scheduler_.get_time() - *loss_time_ : Duration(); }
  /// Whether no transfer from `node` has reached its target for 30 s, on four hosts, or on all other hosts if
  /// those are two or three.
  bool is_isolated(NodeId node) const;
  /// False while the run has ticks of an earlier leader or of its parent, and no scan has listed their
  /// copies.
  bool has_catalog() const { return has_catalog_ || audit_number_ > 0; }
  /// Scans the nodes without an audit, and then calls `callback`.
  void load_catalog(std::function<void()> callback);
  /// The catalog of the last scan, which lacks the ticks since, and may name holders of thinned ticks.
  const RecordCatalog& get_catalog() const { return *catalog_; }
  const std::shared_ptr<const RecordCatalog>& get_shared_catalog() const { return catalog_; }

 private:
  /// An ancestor's copies count for all its forks, but a fork's only for itself. So a fork copies shared
  /// ticks only if a scan after the ancestor's repair still lacks them.
  enum class AncestorRepair : uint8_t { kNotRequested, kPending, kEnded, kScanned };

  /// The failed transfers of one source since it last reached a target.
  struct TransferFailures {
    Time first_time{};
    Time last_time{};
    std::set<std::string> target_hosts;
    /// Whether those are so many that the fault is probably the source's.
    bool has_enough_hosts = false;
  };

  void schedule_round(Duration delay);
  void start_round_if_due();
  void start_admitted_round();
  wire::InventoryRequest make_request(Tick first_tick) const;
  /// Scans the nodes, and audits the ticks from `first_tick`.
  void start_round(Tick first_tick);
  /// The last one below `tick_count`, or kNoTick.
  Tick get_wide_checkpoint_tick(Tick tick_count) const;
  AuditInputs make_audit_inputs(const InventoryScan& scan) const;
  void audit_catalog(Tick first_tick, Tick tick_count, Tick checkpoint_tick,
                     const std::vector<RecordSpan>& pending_spans, const InventoryScan& scan);
  /// Schedules a round once ticks are recomputed, unless another audit than `audit_number` has completed.
  void watch_recomputation(uint64_t audit_number);
  bool is_leaving(NodeId node) const { return node_client_.get_membership().find_member(node)->is_leaving; }
  void start_transfers();
  /// The target stores the copies with the first run of the lineage of `request`.
  void start_transfer(NodeId source, NodeId target, wire::CopyRequest request);
  void record_transfer_failure(NodeId source, NodeId target);
  void finish_transfer(NodeId source);
  void await_ancestor_repair(uint64_t audit_number);
  /// Has the audit's surplus copies removed, if audits have found some for long enough. It has listed all
  /// those below `tick_count`.
  void remove_surplus_copies(const std::map<NodeId, uint64_t>& reference_checksums, Tick tick_count);

  Environment& environment_;
  const NodeClient& node_client_;
  const wire::InventoryRequest request_;
  const Committer& committer_;
  std::shared_ptr<const RecordCatalog> catalog_ = std::make_shared<const RecordCatalog>();
  bool has_catalog_;
  std::vector<std::function<void()>> catalog_callbacks_;
  const SharedTicks shared_ticks_;
  const Tick wide_checkpoint_interval_ticks_;
  const BroadcastAdmission admit_broadcast_;
  /// As of the last start_wide_checkpoint_if_due.
  Tick wide_checkpoint_tick_ = kNoTick;
  AncestorRepair ancestor_repair_ = AncestorRepair::kNotRequested;
  Tick checkpoint_tick_ = kNoTick;
  uint64_t checkpoint_membership_version_;
  bool has_checkpoint_damage_ = false;
  uint64_t damage_report_count_ = 0;
  /// Whether a read has missed a record since the last round began.
  bool has_failed_read_ = false;
  /// For the next round. A request for all ticks resets it, also during a round.
  Tick settled_tick_count_ = 0;
  /// As in AuditInputs.
  Tick first_removable_tick_ = 0;
  /// InventoryScan::incarnations of the last round.
  std::map<NodeId, int64_t> scanned_incarnations_;
  Audit audit_;
  uint64_t audit_number_ = 0;
  /// Committer::get_recomputed_batch_count at the start of the last round.
  uint64_t recomputed_batch_count_ = 0;
  std::optional<Time> loss_time_;
  std::optional<Time> round_time_;
  bool awaits_admission_ = false;
  bool is_auditing_ = false;
  /// The source of each transfer in progress.
  std::multiset<NodeId> transfer_sources_;
  /// Since when every audit has found surplus copies.
  std::optional<Time> surplus_time_;
  bool is_removing_ = false;
  std::map<NodeId, TransferFailures> transfer_failures_;
  Scheduler scheduler_;
};

}  // namespace throng
