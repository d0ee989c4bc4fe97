#pragma once

#include <set>

#include "protocol/coordinator/archive/run_archive.h"
#include "protocol/coordinator/term/node_registry.h"

namespace throng {

using RunArchives = std::map<RunId, std::unique_ptr<RunArchive>>;

/// The hashes of the files that only entries whose deletion is stored name.
std::set<std::string> list_unused_files(const RunTable& run_table);

/// A message for the operator on a `run` with RunEntry.may_have_unlisted_fork.
std::string describe_kept_records(RunId run);

/// Compares the runs that the nodes hold with the run list. It has the nodes remove what deletions and
/// retention have given up and no fork shares, and finds the runs that the list lacks. Only a tombstone in
/// the metadata store or a stored deleted entry makes it remove a run.
class RunSweeper {
 public:
  RunSweeper(Environment& environment, const NodeClient& node_client, RunTable& run_table,
             const RunArchives& archives);

  /// Acts on changes of the membership and of the listed runs, after a short delay.
  void request_sweep() { sweeps_.request_call(); }

  /// Whether every working node has a tombstone of the deleted `run`.
  bool has_spread_tombstone(RunId run) const;
  /// Whether every working node knows that `run` exists, and has said whether it has a tombstone of it.
  bool has_announced_run(RunId run) const;
  /// Whether a working node has yet to store the cancellation of `run`.
  bool is_cancellation_pending(RunId run) const;
  /// The highest marked tick count with which a node has reported a cancellation of `run`.
  std::optional<Tick> find_cancellation(RunId run) const;
  /// Whether every working node has reported its tombstones in this session.
  bool have_nodes_answered() const;
  /// The same, once the running nodes have had time to register.
  bool have_nodes_reported() const { return have_nodes_registered() && have_nodes_answered(); }
  /// Whether a node has reported a tombstone of `run`, or this leader has seen one in the metadata store.
  bool has_tombstone(RunId run) const;
  NodeRegistry& get_registry() { return registry_; }
  const NodeRegistry& get_registry() const { return registry_; }
  /// Throws InputError if `node` may hold records of a run that no reachable node knows, and UnavailableError
  /// while that is undecided.
  void check_drain(NodeId node) const;
  /// A message for the operator, if `node` has reported records that a fork on missing nodes may share. A
  /// drain copies only the ticks that listed runs retain.
  std::optional<std::string> describe_spared_records(NodeId node) const;
  /// See ClusterStatus::removal_blockers.
  std::vector<std::string> list_removal_blockers() const;
  /// From a manifest of `run`, if that was unlisted in this term.
  std::optional<int64_t> find_submit_unix_time_us(RunId run) const;
  /// For a run that has just got its tombstone in the metadata store.
  void add_tombstone(RunId run);
  /// The runs that nodes hold or know of, reachable or not, and that are neither listed nor deleted; each
  /// with the checksum of its definition, or zero.
  const std::map<RunId, uint64_t>& get_unlisted_runs() const { return unlisted_runs_; }
  /// Whether `run` is one of those and a reachable node has its manifest, so that a recovery will list it.
  bool is_recoverable(RunId run) const;
  /// Whether those may not reflect the nodes' disks yet.
  bool is_pending() const;

 private:
  struct NodeSweep {
    uint64_t session = 0;
    bool is_calling = false;
    Time retry_time{};
    /// The node's last answer in this term. It holds while the node is silent.
    std::optional<wire::Holdings> holdings;
    /// Whether that is of this session, and what the node has applied in this session.
    bool has_answered = false;
    std::set<RunId> announced_runs;
    std::map<RunId, Tick> cancelled_runs;
    std::set<RunId> deleted_runs;
    std::set<RunId> purged_runs;
    std::set<RunId> inherited_runs;
    /// Of NodeRegistry::describe_nodes.
    uint64_t registry_checksum = 0;
  };
  enum class KeyState : uint8_t { kPending, kTombstone, kOther };

  void sweep_runs();
  /// Whether `predicate` holds for every working node.
  bool is_applied(const std::function<bool(const NodeSweep&)>& predicate) const;
  /// False for the run of a run directory, which may be resumed.
  bool has_final_cancellation(const wire::RunEntry& entry) const;
  /// Whether the running nodes have had time to register in this term. Before it, the coordinator may have
  /// been partitioned from them.
  bool have_nodes_registered() const;
  /// False while the nodes may hold an unlisted fork, which shares the records of any run.
  bool are_all_forks_listed() const;
  /// Whether an earlier release deleted `run`, and the metadata store has lost which forks share its records.
  bool may_have_unlisted_fork(RunId run) const;
  /// Absent unless the ancestors of every run that may still be listed after a change of leader are known.
  std::optional<std::set<RunId>> list_used_runs() const;
  void classify_runs();
  void sweep_node(const Member& member, const wire::SweepRequest& common_request,
                  const std::optional<std::set<RunId>>& used_runs);
  void accept_holdings(NodeId node, const wire::SweepRequest& request, const Reply& reply);
  /// Finds out whether the key of `run` holds a tombstone; if `is_deleted`, it writes one.
  void resolve_key(RunId run, bool is_deleted);
  void forget_deleted_entries();
  void thin_runs();

  const NodeClient& node_client_;
  RunTable& run_table_;
  const RunArchives& archives_;
  const Time term_start_time_;
  NodeRegistry registry_;
  uint64_t registry_checksum_ = 0;
  std::map<NodeId, NodeSweep> nodes_;
  std::map<RunId, KeyState> keys_;
  std::map<RunId, uint64_t> unlisted_runs_;
  /// The unions of the nodes' answers.
  std::set<RunId> node_tombstones_;
  std::set<RunId> inherited_runs_;
  std::map<RunId, Tick> node_cancellations_;
  std::map<RunId, int64_t> submit_unix_times_us_;
  /// The last ThinRequest of each run, the version of the membership that received it, and the run's audit
  /// number then. An audit follows each recomputation, which may have stored thinned ticks again.
  std::map<RunId, std::tuple<Bytes, uint64_t, uint64_t>> thin_requests_;
  /// The checksum of the inputs of the last sweep; absent when another is due.
  std::optional<uint64_t> input_checksum_;
  Throttle sweeps_;
  Scheduler scheduler_;
};

}  // namespace throng
