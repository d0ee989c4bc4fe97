#pragma once

#include "protocol/coordinator/archive/load_budget.h"
#include "protocol/coordinator/archive/repairer.h"
#include "protocol/coordinator/archive/run_source.h"
#include "protocol/coordinator/archive/scrub_schedule.h"
#include "protocol/coordinator/archive/upload_receiver.h"

namespace throng {

/// Everything stored about one run, whether or not it is running. A leader builds it from the metadata store
/// and the nodes' disks alone, and needs neither the run's world file nor its model for that.
class RunArchive {
 public:
  /// Starts loading, from `known_history` unless that is null. `load_budget` and `config` must outlive the
  /// archive.
  RunArchive(Environment& environment, NodeClient& node_client, RunTable& run_table, FileCache& files,
             LoadBudget& load_budget, const CoordinatorConfig& config, RunId run,
             std::shared_ptr<AssembledHistory> known_history);

  RunId get_run() const { return get_lineage()[0]; }
  const google::protobuf::RepeatedField<uint64_t>& get_lineage() const { return source_.get_lineage(); }
  const wire::RunEntry& get_entry() const { return run_table_.get_entry(get_run()); }

  /// `find_archive` returns another run's archive if it is loaded, and otherwise null. Call it before loading
  /// ends.
  void set_archive_finder(std::function<RunArchive*(RunId)> find_archive) {
    find_archive_ = std::move(find_archive);
  }

  RunSource& get_source() { return source_; }
  const RunSource& get_source() const { return source_; }

  bool is_loaded() const { return is_loaded_; }
  /// Whether it is loaded, or only a commit mark waits for a second host. The methods for copies then work.
  bool is_auditable() const { return static_cast<bool>(repairer_); }
  bool is_finished() const { return is_loaded() && get_history().is_finished(); }
  /// What loading waits for.
  Wait get_loading_step() const {
    return source_.has_spec() ? loading_step_ : source_.get_blocker().value_or(loading_step_);
  }
  /// Why loading cannot succeed; otherwise empty.
  const std::string& get_error() const { return error_; }
  /// Whether the disks may hold commit marks beyond the entry's marked count, which loading will then raise.
  bool may_have_unreported_marks() const;
  /// At the marked count of `stored_entry`. Absent if neither that entry nor the loaded history has it.
  std::optional<wire::HistorySummary> find_history_summary(const wire::RunEntry& stored_entry) const;
  /// Whether that summary and the spec's are known, so that a status shows no defaults.
  bool has_summaries(const wire::RunEntry& stored_entry) const;
  /// Whether the run is not loaded, and is not known to lack anything for that.
  bool is_loading() const { return !is_loaded() && error_.empty() && !source_.get_blocker(); }
  /// Whether the run is stored as cancelled or failed, while ticks from before that are still being
  /// committed. With `is_recomputing`, its pending ticks replace committed ones.
  bool is_committing_after_end(bool is_recomputing) const;
  /// Calls `callback` once the archive is loaded, which may be now.
  void call_when_loaded(std::function<void()> callback);

  // The remaining methods need a loaded archive.
  const wire::RunSpec& get_spec() const { return source_.get_spec(); }
  const RunDefinition& get_definition() const { return source_.get_definition(); }
  /// Null unless it was requested from the source.
  const std::shared_ptr<const World>& get_world() const { return source_.get_world(); }
  Committer& get_committer() { return *committer_; }
  const History& get_history() const { return committer_->get_history(); }
  Repairer& get_repairer() { return *repairer_; }
  /// As in RunTable.
  void allocate_generation(std::function<void(Generation)> callback) {
    run_table_.allocate_generation(std::move(callback));
  }
  void observe_generation(Generation generation) { run_table_.observe_generation(generation); }
  void report_allocation_failure() { run_table_.report_allocation_failure(); }

  /// Whether the run was cancelled or has failed, and will commit no more ticks.
  bool is_stopped() const;
  /// Marks the durable ticks that an earlier leader left. For a run that will start no generation.
  void mark_durable_ticks();
  /// Passes the last complete checkpoint to the repairer, and to those of later leaders.
  void set_checkpoint_tick(Tick tick);
  /// Refuses a history that lacks reported ticks, unless they are lost for good: this build cannot recompute
  /// them, `are_all_nodes_present`, and none has them.
  void open_view(bool are_all_nodes_present, const Callback<RunView>& callback) const;
  /// `compared` is the loaded archive of RecordQuery::compared_run, or null. Both need a record catalog.
  void read_records(RecordQuery query, RunArchive* compared, Callback<std::vector<Bytes>> callback);
  /// As in RunSource, which must have the spec.
  void update_manifest(const wire::RunEntry& stored_entry, uint32_t list_index);
  void handle_membership_change();
  /// Whether the holders, the scrubs and the search for batches do not reflect the membership yet.
  bool has_unexamined_members() const { return has_unexamined_members_; }

  /// Whether a client has yet to supply ticks, so that the run is not computed.
  bool awaits_upload() const {
    return get_spec().is_uploaded() && get_run_state(get_entry()) <= RunState::kRunning;
  }
  /// These two throw InputError and UnavailableError.
  void start_upload(const Callback<UploadStart>& callback);
  UploadReceiver& get_upload_receiver(Generation generation);
  /// As UploadReceiver::needs_node. The archive need not be loaded.
  bool does_upload_need_node(NodeId node) const {
    return upload_receiver_ && upload_receiver_->needs_node(node);
  }

  /// The ticks that clients were told of and that the history lacks; the lost end of a run counts as one.
  Tick count_lost_summaries() const;
  /// The loaded descendants that read the records of `tick` from this run.
  size_t count_sharing_forks(Tick tick) const;
  /// Records, history batches and the inputs, if they lack a second copy.
  uint64_t count_under_replicated_items() const;
  /// Whether a node has returned with batches of an earlier leader that this archive was loaded without. They
  /// may name other records for some ticks, so the archive should be loaded again.
  bool has_unknown_batches() const { return has_unknown_batches_; }
  /// Whether those batches end an earlier incarnation, so that they may have commit marks which the metadata
  /// store has lost.
  bool may_lack_marks() const { return may_lack_marks_; }
  bool is_searching_for_batches() const { return has_unexamined_members_ || pending_search_count_ > 0; }
  /// Whether an audit that began now could count copies that are damaged or of an outdated history.
  bool has_unverified_copies() const;
  /// Whether the archive may not reflect the nodes' disks yet.
  bool is_audit_pending() const;

 private:
  /// Repeats `step` after a delay.
  void retry_step(void (RunArchive::*step)());
  /// A request for the history of `run`, which is this one or its parent; without a lineage.
  wire::InventoryRequest make_history_request(RunId run) const;
  void handle_spec_load();
  /// Whether `timeout` has passed since the first call; time without working nodes of two hosts restarts it.
  bool has_history_timed_out(Duration timeout);
  void load_history();
  /// Calls `accept` with a scan of the history of `run`, or retries `step` if it returns false.
  void scan_history(RunId run, void (RunArchive::*step)(), std::function<bool(InventoryScan&)> accept);
  /// Copies from the parent's archive, or without one from the nodes.
  void copy_parent_history();
  /// `parent` has all shared ticks. It may grow meanwhile, and have ticks recomputed.
  void copy_shared_ticks(const std::shared_ptr<const History>& parent);
  /// Calls `write` in a generation of its own; that must lead to finish_loading.
  void write_history(std::function<void()> write);
  /// Copies the summaries and layouts from `first_tick` on, one batch of bounded size per turn of the event
  /// loop. `previous_generation` is that of the tick before, if this history has it.
  void append_shared_ticks(const std::shared_ptr<const History>& parent, Tick first_tick,
                           std::optional<Generation> previous_generation);
  /// Loading ends only when the batches of write_history are committed.
  void finish_loading();
  void start_repairer();
  bool is_parent_deleted() const;
  /// Of the loaded forks of this run's parent, the one that shares the most ticks; null if that is this run.
  RunArchive* find_longest_sibling() const;
  Repairer* find_ancestor_repairer() const;
  void check_upload() const;
  /// The generation starts at `lost_tick`, or without one after the durable ticks.
  void start_upload_generation(Tick lost_tick, const Callback<UploadStart>& callback);
  /// As BroadcastAdmission.
  void admit_broadcast(std::function<void()> task);
  void request_member_examination();
  void examine_members();
  void start_initial_scrubs();
  void search_for_unknown_batches();

  Environment& environment_;
  NodeClient& node_client_;
  RunTable& run_table_;
  const std::filesystem::path cache_directory_;
  LoadBudget& load_budget_;
  /// While a scan fetches a history, or waits to.
  LoadBudget::Reservation load_reservation_;
  const CoordinatorConfig& config_;
  RunSource source_;
  std::function<RunArchive*(RunId)> find_archive_;
  /// Empty until the spec has loaded.
  wire::InventoryRequest inventory_request_;
  /// What the next scan need not fetch.
  std::shared_ptr<AssembledHistory> known_history_;
  Wait loading_step_{WaitReason::kDefinition};
  std::string error_;
  std::vector<std::function<void()>> load_callbacks_;
  std::optional<Time> history_deadline_;
  /// Until then a fork waits for its parent's archive to load.
  std::optional<Time> parent_deadline_;
  /// The incarnation of each node whose history batches are known, or are being fetched.
  std::map<NodeId, int64_t> scanned_incarnations_;
  size_t pending_search_count_ = 0;
  bool has_unexamined_members_ = false;
  bool has_unknown_batches_ = false;
  bool may_lack_marks_ = false;
  bool is_mark_requested_ = false;
  bool is_loaded_ = false;
  std::unique_ptr<Committer> committer_;
  std::unique_ptr<Repairer> repairer_;
  std::optional<ScrubSchedule> scrubs_;
  std::unique_ptr<UploadReceiver> upload_receiver_;
  Scheduler scheduler_;
};

}  // namespace throng
