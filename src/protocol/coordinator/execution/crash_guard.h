#pragma once

#include <set>

#include "protocol/coordinator/cluster/membership.h"

namespace throng {

/// Keeps one run from ending the processes of node after node, as by exhausting their memory. A crash may
/// have any cause, so the run first tries other nodes, then pauses between attempts, and fails only if nodes
/// crash whenever it computes, and no idle node does while it pauses. A broken connection counts as a crash
/// until the same process answers again.
class CrashGuard {
 public:
  CrashGuard(Membership& membership, RunId run) : membership_(membership), run_(run) {}

  /// Call it periodically, and before a generation is destroyed. `generation` is zero between generations,
  /// `needed_nodes` are sorted, and `tick_count` grows with every tick that the run computes or recomputes.
  void check_nodes(Generation generation, std::span<const NodeId> needed_nodes, Tick tick_count, Time now);

  /// Why the run must fail, or empty.
  const std::string& get_error() const { return error_; }
  /// Whether the run must have no generation.
  bool is_paused() const { return rounds_.remaining_pause > Duration(); }
  /// The `tick_count` of the last check.
  Tick get_tick_count() const { return tick_count_; }

 private:
  /// Crashes of different nodes in one generation, which may have one cause.
  struct CrashRound {
    Generation generation{};
    std::map<NodeId, uint64_t> process_ids;
  };

  /// The crashes since the run last made progress.
  struct CrashRounds {
    std::vector<CrashRound> entries;
    /// Of each participant of these attempts, before the first in which it took part.
    std::map<NodeId, uint64_t> crash_counts;
    /// At the first crash and at the last.
    Tick first_tick_count = 0;
    Tick last_tick_count = 0;
    /// The time since the first round in which nodes worked on the run.
    Duration attempt_duration{};
    int pause_count = 0;
    Duration remaining_pause{};
  };

  struct ParticipantState {
    uint32_t crash_count = 0;
    uint64_t process_id = 0;
    bool is_needed = false;
  };

  /// The processes of the participants that have crashed since the previous check, except idle ones while two
  /// hosts survive.
  std::map<NodeId, uint64_t> take_halting_crashes();
  void record_crash(NodeId node, uint64_t process_id);
  void remove_surviving_processes();
  std::set<NodeId> list_crashed_nodes() const;
  void exclude_crashed_nodes();
  void pause_or_fail_run();

  Membership& membership_;
  const RunId run_;
  /// The generation of the previous check, its nodes at that time, and those that have ever crashed in it.
  Generation generation_{};
  std::map<NodeId, ParticipantState> participants_;
  std::set<NodeId> crashed_nodes_;
  CrashRounds rounds_;
  Time check_time_{};
  Tick tick_count_ = 0;
  uint64_t idle_crash_count_ = 0;
  std::string error_;
};

}  // namespace throng
