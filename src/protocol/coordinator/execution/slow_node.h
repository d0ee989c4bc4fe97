#pragma once

#include <span>

#include "protocol/coordinator/cluster/quarantine_policy.h"

namespace throng {

/// How fast a run commits at present.
struct RunPace {
  Duration tick_duration{};
  /// The time for which nodes can compute without a commit.
  Duration window_duration{};
  /// The time between two exchanges.
  Duration round_duration{};
};

struct SlowNode {
  Quarantine quarantine;
  /// Its delay costs less until the next map than a recovery does.
  bool can_await_map = false;
};

/// The node among a run's `members` whose link or disk is so much slower than the others' that the run is
/// faster without it, if there is one (docs/protocol.md#slow-links-and-disks). A slow processor is no reason:
/// placement gives it less work. The run's `idle_members` serve for comparison if `members` are too few.
std::optional<SlowNode> find_slow_node(std::span<const Member* const> members,
                                       std::span<const Member* const> idle_members, const RunPace& pace,
                                       Time now);

}  // namespace throng
