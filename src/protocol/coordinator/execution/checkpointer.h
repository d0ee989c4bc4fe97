#pragma once

#include "protocol/coordinator/archive/run_archive.h"

namespace throng {

/// Bounds the ticks that are recomputed when both copies of a region are lost. It has the records of a
/// periodic tick of one generation copied to further, changing hosts, and limits the horizon until they are
/// there.
class Checkpointer {
 public:
  /// The generation starts at `first_tick`. `handle_completion` is called after each checkpoint,
  /// which raises the limit.
  Checkpointer(Environment& environment, NodeClient& node_client, RunArchive& archive, Tick first_tick,
               Tick max_rollback_tick_count, std::function<void()> handle_completion);

  ///  The generation's ticks up to `tick` are durable.
  void start_checkpoint_if_due(Tick tick);

  /// The last tick that nodes may compute.
  Tick get_tick_limit() const;

 private:
  /// An owner and its replica.
  using Holders = std::array<NodeId, 2>;

  /// Requests the copies that are pending, and again from and to other nodes if they take too long.
  void start_attempt(int attempt);
  void request_copies(const Holders& holders, NodeId source, std::span<const NodeId> targets, bool is_late);
  void finish_holders(const Holders& holders);

  Environment& environment_;
  NodeClient& node_client_;
  RunArchive& archive_;
  const Tick first_tick_;
  const Tick max_rollback_tick_count_;
  const std::function<void()> handle_completion_;
  /// The tick of the last complete checkpoint. Tick 0 needs none.
  std::optional<Tick> completed_tick_;
  /// Whether the last checkpoint lost its sources, so that the next is due at once.
  bool is_abandoned_ = false;
  Tick pending_tick_ = 0;
  std::map<Holders, wire::Spans> pending_spans_;
  /// Guards the calls of the checkpoint in progress; null without one.
  std::unique_ptr<Scheduler> scheduler_;
};

}  // namespace throng
