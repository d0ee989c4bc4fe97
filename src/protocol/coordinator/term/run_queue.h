#pragma once

#include "protocol/coordinator/cluster/cancellation_file.h"
#include "protocol/coordinator/term/departure_tracker.h"
#include "protocol/coordinator/term/drain_tracker.h"

namespace throng {

/// The run list lacks a run. Clients are told so only through RunQueue::confirm_absence.
struct UnknownRunError : InputError {
  explicit UnknownRunError(RunId id) : InputError("the cluster has no run {:016x}", id), run(id) {}

  RunId run;
};

/// What a coordinator does for as long as it leads: it keeps an archive of every listed run, and has the
/// scheduler compute those that lack ticks.
class RunQueue {
 public:
  using ArchiveFactory = std::function<std::unique_ptr<RunArchive>(RunId)>;

  RunQueue(Environment& environment, NodeClient& node_client, RunTable& run_table,
           const CancellationFile& cancellations, Tick max_rollback_tick_count, ArchiveFactory make_archive);

  /// Acts on changes of the membership and of the listed runs. Call it after each, and periodically.
  void update_runs();
  void handle_progress(NodeId node, wire::Progress& progress) {
    run_scheduler_.handle_progress(node, progress);
  }

  /// Throws UnknownRunError for a run that is not listed, and Error for one that cannot be loaded.
  RunArchive& get_archive(RunId run);
  /// Answers with UnknownRunError if `run` is deleted, or if the nodes of all hosts but one still follow this
  /// leader and none knows of it. Otherwise it answers with UnavailableError.
  void confirm_absence(RunId run, const Callback<>& callback);
  /// Throws InputError if nothing shows that `node` has been in the cluster, and UnavailableError while
  /// something still may.
  void check_known_node(NodeId node) const;
  /// The first listed run that was submitted after the unlisted `run`; zero if the nodes have no manifest of
  /// that.
  RunId find_next_run(RunId run) const;
  RunArchive* find_loaded_archive(RunId run);
  bool is_manifest_updating(RunId run) const {
    return archives_.contains(run) && archives_.at(run)->get_source().is_updating();
  }
  /// Whether the entries reflect the runs, deletions and commit marks of the reachable nodes.
  bool has_merged_reachable_nodes() const;
  /// The same for the nodes of all hosts but one.
  bool has_merged_all_nodes() const;
  /// Stops the run's generation, if it has one, at once.
  void stop_run(RunId run) { run_scheduler_.stop_run(run); }
  /// Loads the run anew, from its entry and its key.
  void reload_run(RunId run);
  RunSweeper& get_sweeper() { return sweeper_; }
  const RunArchives& get_archives() const { return archives_; }

  void describe_cluster(ClusterStatus& status) const;

 private:
  void await_holdings(RunId run, Time start_time, const Callback<>& callback);
  /// RunArchive::is_committing_after_end, unless no commit can complete for lack of placement nodes.
  bool awaits_last_commit(RunId run) const;
  void update_archives();
  /// Applies a cancellation that the nodes or `cancellations_` have. Returns whether that raised the tick
  /// counts of `entry`.
  bool restore_cancellation(const wire::RunEntry& entry);
  /// Applies what the archive of `entry` has found to its state.
  void update_state(const wire::RunEntry& entry, RunArchive& archive);
  /// Whether the unfinished runs of the previous term have loaded, or kYieldTimeout has passed since the
  /// first did. They load in any order, so no queued run starts before that.
  bool have_initial_runs_loaded();
  /// Passes the runs that have ticks to compute to the scheduler, and starts those that it admits.
  void schedule_runs();
  void finish_run(RunId run, const std::string& error);
  /// `entry` is stored, because a change of leader takes back every other state.
  RunStatus describe_run(const wire::RunEntry& entry) const;

  NodeClient& node_client_;
  RunTable& run_table_;
  const CancellationFile& cancellations_;
  const ArchiveFactory make_archive_;
  RunArchives archives_;
  RunSweeper sweeper_;
  RunScheduler run_scheduler_;
  DrainTracker drains_;
  DepartureTracker departures_;
  uint64_t membership_version_ = 0;
  /// For each ended run whose recomputation has failed, when the next may start.
  std::map<RunId, Time> retry_times_;
  /// Manifest.list_index of each archive. It is fixed for the term, because manifests are written at
  /// different times.
  std::map<RunId, uint32_t> list_indices_;
  Time initial_load_deadline_ = Time::max();
  Scheduler scheduler_;
};

}  // namespace throng
