#pragma once

#include "protocol/coordinator/archive/repairer.h"
#include "storage/frame_audit.h"

namespace throng {

/// The client still has the records, so an upload fails rather than use a node that may be stopped. Empty
/// unless the nodes are on two hosts.
std::vector<PlannerNode> list_upload_nodes(const Membership& membership);

/// Calls `callback` with the first durable tick without a reachable copy, or with kNoTick, after a new audit.
void find_first_lost_tick(Repairer& repairer, Scheduler& scheduler,
                          const std::function<void(Tick)>& callback);

/// One generation of a run whose ticks a client supplies. As for computed ticks, it stores the records in two
/// failure domains, checks them against the summaries, and then commits those. After any failure, or the
/// drain of a holder, it refuses all calls, and the client starts another generation. Methods throw
/// InputError and UnavailableError.
class UploadReceiver {
 public:
  /// Begins `generation` at `first_tick` in `committer`, which is idle.
  UploadReceiver(Environment& environment, const NodeClient& node_client, RunId run, Generation generation,
                 Tick first_tick, Committer& committer, Repairer& repairer,
                 std::function<bool()> is_cancelled);

  Generation get_generation() const { return generation_; }
  /// `frames` are encoded, and of regions that have `owner` in the next batch's layouts.
  void store_frames(NodeId owner, const SharedBytes& frames, const Callback<>& callback);
  /// Answers once the ticks are committed. The final tick is refused if an earlier one has no reachable copy.
  void commit_batch(HistoryBatch batch, const Callback<>& callback);
  bool is_committing() const { return is_committing_; }
  /// Whether ticks that are being committed depend on `node`. Later ones are refused if it is draining.
  /// A commit that awaits a second host needs no leaving node, because that node's audits cover its ticks.
  bool needs_node(NodeId node) const;

 private:
  /// The two nodes that store the regions of `owner`, which is a node of the cluster that computed the run.
  const std::array<PlannerNode, 2>& get_holders(NodeId owner);
  /// Throws UnavailableError unless the holders may still receive records, and their pairs are separated.
  void check_holders() const;
  /// Whether needs_node may have let `node` exit during a commit of this generation.
  bool may_be_released(NodeId node) const;
  /// Calls `step` unless the generation has failed, and fails it if that throws.
  void run_step(const std::function<void()>& step);
  /// Passes the ticks of `batch`, and their layouts, to the committer.
  void add_ticks(HistoryBatch batch);
  /// `batch` has only the final tick.
  void commit_final_tick(HistoryBatch batch, const Callback<>& callback);
  void await_commit(const std::function<void()>& callback);
  void finish_commit(const Callback<>& callback);

  const NodeClient& node_client_;
  const RunId run_;
  const Generation generation_;
  Committer& committer_;
  Repairer& repairer_;
  const std::function<bool()> is_cancelled_;
  /// The nodes at the start of the generation, and the index of each one's replica.
  NodeTable node_table_;
  std::vector<uint32_t> replica_indices_;
  std::map<NodeId, std::array<PlannerNode, 2>> holders_;
  /// The Member::session of each holder, from before it received a record.
  std::map<NodeId, uint64_t> sessions_;
  bool is_committing_ = false;
  bool has_awaited_second_host_ = false;
  FrameAudit audit_;
  size_t pending_store_count_ = 0;
  /// Why the generation has failed, or empty.
  std::string error_;
  Scheduler scheduler_;
};

}  // namespace throng
