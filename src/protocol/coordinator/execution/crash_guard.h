#pragma once

#include <set>

#include "protocol/coordinator/cluster/membership.h"

namespace throng {

/// Keeps one run from ending the processes of node after node, as by exhausting their memory. A crash may
/// have any cause, so the run first pauses between attempts, and fails only if nodes crash whenever it
/// computes and never while it pauses.
class CrashGuard {
 public:
  explicit CrashGuard(const Membership& membership) : membership_(membership) {}

  /// Call it periodically, and before a generation is destroyed. `generation` is zero between generations,
  /// and `tick_count` grows with every tick that the run computes or recomputes.
  void check_nodes(Generation generation, Tick tick_count, Time now);

  /// Why the run must fail, or empty.
  const std::string& get_error() const { return error_; }
  /// Whether the run must have no generation.
  bool is_paused(Time now) const { return now < pause_end_; }

 private:
  /// The crashes since the run last made progress. Those of different nodes in one generation are one round,
  /// because they may have one cause.
  struct CrashRounds {
    int count = 0;
    Tick tick_count = 0;
    Generation generation{};
    std::set<NodeId> round_nodes;
    std::set<NodeId> nodes;
    /// The time since the first round in which nodes worked on the run.
    Duration attempt_duration{};
    int pause_count = 0;
  };

  void record_crash(NodeId node, Generation generation, Tick tick_count, Time now);
  uint64_t count_crashes() const;

  const Membership& membership_;
  /// The crash count of each node of the generation, as of the previous check.
  std::map<NodeId, uint32_t> crash_counts_;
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
