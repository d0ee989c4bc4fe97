#pragma once

#include <deque>
#include <set>

#include "protocol/coordinator/archive/run_archive.h"

namespace throng {

/// A rollback may exceed `max_tick_count` ticks if they were computed within this time.
constexpr Duration get_max_rollback_time(Tick max_tick_count) {
  return max_tick_count * std::chrono::milliseconds(10);
}

/// Bounds the ticks that are recomputed when both copies of a region are lost. It has the records of a
/// periodic tick of one generation copied to further, changing hosts, and delays commits that are too far
/// beyond the last such tick.
class Checkpointer {
 public:
  /// The generation starts at `first_tick`. `handle_completion` is called after each checkpoint.
  Checkpointer(Environment& environment, NodeClient& node_client, RunArchive& archive, Tick first_tick,
               Tick max_rollback_tick_count, std::function<void()> handle_completion);

  /// Notes that nodes may compute the ticks up to `horizon` from now on.
  void record_grant(Tick horizon);

  /// The generation's ticks up to `tick` are durable.
  void start_checkpoint_if_due(Tick tick);

  /// Whether a rollback from `tick`, which is computed, stays within the limit in ticks or in time.
  bool can_commit_tick(Tick tick) const;

 private:
  /// An owner and its replica.
  using Holders = std::array<NodeId, 2>;

  /// No tick after the last complete checkpoint was computed longer ago than this.
  Duration get_checkpoint_age() const;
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
  /// Each horizon beyond it, and the time of its grant.
  std::deque<std::pair<Tick, Time>> grants_;
  /// When the last checkpoint started.
  Time start_time_;
  /// Whether the last checkpoint lost its sources, so that the next is due at once.
  bool is_abandoned_ = false;
  Tick pending_tick_ = 0;
  std::map<Holders, wire::Spans> pending_spans_;
  /// The targets whose copy of this checkpoint is unanswered or has failed. Later attempts avoid them.
  std::map<Holders, std::set<NodeId>> pending_targets_;
  /// Guards the calls of the checkpoint in progress; null without one.
  std::unique_ptr<Scheduler> scheduler_;
};

}  // namespace throng
