#pragma once

#include <set>

#include "model/model.h"
#include "protocol/coordinator/cluster/leadership.h"

namespace throng {

inline RunId get_run_id(const wire::RunEntry& entry) {
  return entry.lineage(0);
}

inline RunState get_run_state(const wire::RunEntry& entry) {
  return static_cast<RunState>(entry.state());
}

/// Whether this build has the run's rules. It only serves and repairs other runs.
inline bool has_own_model(const wire::RunEntry& entry) {
  return entry.model_version() == kModelVersion;
}

inline bool is_running(const wire::RunEntry& entry) {
  return get_run_state(entry) == RunState::kRunning && !entry.is_deleted();
}

/// Whether RunEntry.history_summary describes the entry's marked ticks.
inline bool has_current_history_summary(const wire::RunEntry& entry) {
  return entry.history_summary().tick_count() == entry.marked_tick_count();
}

wire::SpecSummary summarize_spec(const wire::RunSpec& spec);

/// The only editor of what the metadata store holds besides the leader's identity: the run list, the known
/// and draining nodes, and each run's key. Only the leader may edit (docs/protocol.md#the-run-table).
class RunTable {
 public:
  /// In the order of submission.
  using Entries = google::protobuf::RepeatedPtrField<wire::RunEntry>;

  RunTable(Leadership& leadership, MetadataStore& store) : leadership_(leadership), store_(store) {}

  /// With the edits that are not stored yet.
  const Entries& get_entries() const { return leadership_.get_state().runs(); }
  /// As of this leader's last successful write.
  const Entries& get_stored_entries() const { return leadership_.get_stored_state().runs(); }
  /// The entry of `run`, deleted or not, or null.
  const wire::RunEntry* find_entry(RunId run) const;
  const wire::RunEntry* find_stored_entry(RunId run) const;
  /// `run` has an entry.
  const wire::RunEntry& get_entry(RunId run) const { return *find_entry(run); }
  /// Whether `entry`, of get_entries, is deleted for every successor too. For a standby, these are the
  /// entries that it has read.
  bool is_deletion_stored(const wire::RunEntry& entry) const;
  Incarnation get_current_incarnation() const { return get_incarnation(leadership_.get_state().term()); }
  std::vector<NodeId> list_draining_nodes() const;
  /// Those of list_draining_nodes that may have been reported as drained.
  std::set<NodeId> list_finished_drains() const;
  int64_t get_drain_version() const { return leadership_.get_state().drain_version(); }
  wire::DrainList get_stored_drain_list() const;
  bool has_node_expired(NodeId node) const;
  /// The nodes whose drain is finished or whose ID has expired, so that nothing depends on them.
  std::set<NodeId> list_released_nodes() const;
  /// As in wire::ClusterState, with or without the edits that are not stored yet.
  bool may_lack_writes() const {
    return leadership_.get_state().may_lack_writes() || leadership_.get_stored_state().may_lack_writes();
  }
  /// Whether those writes may include ticks of a listed run. A finished run has its final count.
  bool may_lack_ticks() const;
  /// Whether `node` has registered with any leader, and has not expired.
  bool is_node_known(NodeId node) const;
  /// Those nodes, in ascending order.
  std::vector<NodeId> list_known_nodes() const;

  // The transitions take effect in get_entries at once, and the leader's next write stores them. Except for
  // add_run and the deletions, `run` has an entry.

  /// Inserts `entry` before the entry of `next_run`, or at the end if there is none.
  void add_run(const wire::RunEntry& entry, RunId next_run = 0);
  /// For an unlisted run that the caller deletes at once.
  void add_empty_entry(RunId run);
  /// For a run whose entry was inferred.
  void replace_entry(const wire::RunEntry& entry) { edit_entry(get_run_id(entry)) = entry; }
  /// From queued to running.
  void start_run(RunId run);
  /// From running to queued.
  void requeue_run(RunId run);
  /// From queued or running to finished. A run that has ended keeps its state.
  void finish_run(RunId run);
  /// From any state to failed.
  void fail_run(RunId run, const std::string& error);
  /// Fails a run that lacks its definition or its world file, until unblock_run queues it again.
  void block_run(RunId run, const std::string& error);
  void unblock_run(RunId run);
  /// From queued, running or blocked to cancelled. Returns false, and changes nothing, in other states.
  bool cancel_run(RunId run);
  /// Marks the entry of `run`, if there is one.
  void delete_run(RunId run);
  /// Removes the entry of a deleted run whose key holds a tombstone.
  void forget_run(RunId run);
  /// Neither count ever falls.
  void raise_watermark(RunId run, Tick tick_count);
  void raise_marked_tick_count(RunId run, Tick tick_count);
  void set_spec_summary(RunId run, const wire::RunSpec& spec) {
    *edit_entry(run).mutable_spec_summary() = summarize_spec(spec);
  }
  void set_history_summary(RunId run, const wire::HistorySummary& summary) {
    *edit_entry(run).mutable_history_summary() = summary;
  }
  void set_catalog_hash(RunId run, const Hash128& hash);
  void set_checkpoint_tick(RunId run, Tick tick) { edit_entry(run).set_checkpoint_tick(tick); }
  void set_min_node_count_reached(RunId run) { edit_entry(run).set_is_min_node_count_reached(true); }
  void add_known_node(NodeId node);
  void expire_node(NodeId node);
  /// A new drain is unfinished.
  void set_draining(NodeId node, bool is_draining, int64_t unix_time_us);
  /// Does nothing unless `node` is draining.
  void finish_drain(NodeId node);
  void set_may_lack_writes(bool may_lack_writes);
  /// Returns false, and changes nothing, unless `list` is later than the state's and of this cluster. A list
  /// without an ID counts only for a store that lacked the nodes.
  bool restore_drain_list(const wire::DrainList& list);

  /// Calls `callback` once the transitions so far are stored; never, if this leader is deposed first.
  void store_edits(std::function<void()> callback) { leadership_.store_state(std::move(callback)); }

  /// Stores and then passes on a generation above all that were allocated or observed.
  void allocate_generation(std::function<void(Generation)> callback);
  /// Notes a generation that was found outside the metadata store, which may have lost writes.
  void observe_generation(Generation generation) { leadership_.observe_generation(generation); }
  /// Lets a standby take over.
  void report_allocation_failure() { leadership_.report_allocation_failure(); }

  // A run's key holds its wire::RunSpec, and after its deletion a tombstone.

  void read_key(RunId run,
                std::function<void(MetadataStore::Outcome, const MetadataStore::Value&)> callback) const;
  static bool is_tombstone(const MetadataStore::Value& value);
  /// Stores `spec` unless the key holds a spec of the same definition. `callback` receives InputError if it
  /// holds another or a tombstone, and UnavailableError.
  void store_spec(RunId run, const wire::RunSpec& spec, const Callback<>& callback);
  /// Passes on whether the write has succeeded.
  void write_tombstone(RunId run, std::function<void(bool)> callback);
  /// The same, for a run whose spec was inferred. A tombstone stays.
  void replace_spec(RunId run, const wire::RunSpec& spec, std::function<void(bool)> callback);

 private:
  wire::RunEntry& edit_entry(RunId run);
  void set_state(RunId run, RunState state);

  Leadership& leadership_;
  MetadataStore& store_;
};

}  // namespace throng
