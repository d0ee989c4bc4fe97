#pragma once

#include "protocol/coordinator/archive/repairer.h"
#include "storage/frame_audit.h"

namespace throng {

/// One generation of a run whose ticks a client supplies. As for computed ticks, it stores the records on two
/// hosts, checks them against the summaries, and then commits those. After any failure it refuses all calls,
/// and the client starts another generation. Methods throw InputError and UnavailableError.
class UploadReceiver {
 public:
  /// Begins `generation` in `committer`, which is idle.
  UploadReceiver(Environment& environment, const NodeClient& node_client, RunId run, Generation generation,
                 Committer& committer, Repairer& repairer);

  Generation get_generation() const { return generation_; }
  /// `frames` are encoded, and of regions that have `owner` in the next batch's layouts.
  void store_frames(NodeId owner, const SharedBytes& frames, const Callback<>& callback);
  /// Answers once the ticks are committed.
  void commit_batch(HistoryBatch batch, const Callback<>& callback);

 private:
  /// The two nodes that store the regions of `owner`, which is a node of the cluster that computed the run.
  const std::array<PlannerNode, 2>& get_holders(NodeId owner);
  /// Calls `step` unless the generation has failed, and fails it if that throws.
  void run_step(const std::function<void()>& step);
  void await_commit(const Callback<>& callback);

  const NodeClient& node_client_;
  const RunId run_;
  const Generation generation_;
  Committer& committer_;
  Repairer& repairer_;
  const std::vector<PlannerNode> nodes_;
  std::map<NodeId, std::array<PlannerNode, 2>> holders_;
  FrameAudit audit_;
  size_t pending_store_count_ = 0;
  /// Why the generation has failed, or empty.
  std::string error_;
  Scheduler scheduler_;
};

}  // namespace throng
