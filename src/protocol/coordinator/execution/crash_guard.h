#pragma once

#include <set>

#include "protocol/coordinator/cluster/membership.h"

namespace throng {

/// Keeps one run from ending the processes of node after node, as by exhausting their memory. A crash may
/// have any cause, so the run first tries other nodes, then pauses between attempts, and fails only if nodes
/// crash whenever it computes and never while it pauses.
class CrashGuard {
 public:
  explicit CrashGuard(Membership& membership) : membership_(membership) {}

  /// Call it periodically, and before a generation is destroyed. `generation` is zero between generations,
  /// `needed_nodes` are sorted, and `tick_count` grows with every tick that the run computes or recomputes.
  void check_nodes(Generation generation, std::span<const NodeId> needed_nodes, Tick tick_count, Time now);

  /// Why the run must fail, or empty.
  const std::string& get_error() const { return error_; }
  /// Whether the run must have no generation.
  bool is_paused(Time now) const { return now < pause_end_; }

 private:
  /// The crashes since the run last made progress. Those of different nodes in one generation are one round,
  /// because they may have one cause.
  struct CrashRounds {
    int count = 0;
    /// At the first crash and at the last.
    Tick first_tick_count = 0;
    Tick last_tick_count = 0;
    Generation generation{};
    std::set<NodeId> round_nodes;
    std::set<NodeId> nodes;
    /// The time since the first round in which nodes worked on the run.
    Duration attempt_duration{};
    int pause_count = 0;
  };

  struct ParticipantState {
    uint32_t crash_count = 0;
    bool is_needed = false;
  };

  /// The participants that have crashed since the previous check, except idle ones while two hosts survive.
  std::vector<NodeId> take_halting_crashes();
  void exclude_crashed_nodes();
  void record_crash(NodeId node, Generation generation, Tick tick_count, Time now);
  uint64_t count_crashes() const;

  Membership& membership_;
  /// The generation of the previous check, its nodes at that time, and those that have ever crashed in it.
  Generation generation_{};
  std::map<NodeId, ParticipantState> participants_;
  std::set<NodeId> crashed_nodes_;
  CrashRounds rounds_;
  Time check_time_{};
  Time pause_end_{};
  /// Until then, crashes still count as those of the generation before the pause.
  Time settle_time_{};
  /// Of all members, at that time.
  uint64_t settled_crash_count_ = 0;
  std::string error_;
};

}  // namespace throng
