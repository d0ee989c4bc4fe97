#pragma once

#include "protocol/common/file_cache.h"
#include "protocol/coordinator/archive/batch_list.h"
#include "protocol/coordinator/cluster/run_table.h"

namespace throng {

/// On a standby: keeps the worlds and histories of the first running runs, so that the time of a takeover
/// does not grow with their size. It is only a cache; a new leader still asks the nodes for the batches that
/// it lacks.
class HistoryFollower {
 public:
  HistoryFollower(Environment& environment, const Leadership& leadership, Messenger& messenger,
                  FileCache& files);

  /// Null unless it follows `run`.
  std::shared_ptr<AssembledHistory> take_history(RunId run);

 private:
  struct FollowedRun {
    SharedFile world;
    std::shared_ptr<AssembledHistory> history;
    bool is_requesting = false;
  };

  bool has_other_leader() const;
  void poll_runs();
  void request_batches(RunId run);
  /// Returns whether the leader may have more.
  bool accept_batches(const Reply& reply, std::shared_ptr<AssembledHistory>& history);

  Environment& environment_;
  const Leadership& leadership_;
  Messenger& messenger_;
  FileCache& files_;
  std::map<RunId, FollowedRun> runs_;
  Scheduler scheduler_;
};

/// The leader's answer to `request`, whose first `durable_count` of `batches` are durable.
void send_batches(const BatchList& batches, size_t durable_count, const wire::FollowRequest& request,
                  const Messenger::Responder& responder);

}  // namespace throng
