#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace throng {

/// The ticks that a generation should compute.
struct GenerationGoal {
  /// It continues the last tick below this count that the nodes can restore.
  Tick start_tick_count = 0;
  /// It ends here, or at the run's final tick.
  Tick last_tick = 0;
  /// Whether starting it counts as a recovery.
  bool is_recovery = false;
  /// Whether it may restore an earlier tick than the one before `start_tick_count`.
  bool needs_inventory = false;
  /// As in CoordinatorConfig.
  Tick max_rollback_tick_count = 0;
  /// The previous generation was kRevoked, so the run's counters show no recovery.
  bool follows_revocation = false;
};

struct GenerationEnd {
  enum class Kind : uint8_t {
    kCompleted,
    /// By the failure of a node, a link or a disk.
    kInterrupted,
    /// Without a failure, because a new map should not wait for the granted ticks, or none can omit a leaving
    /// node.
    kRevoked,
    /// Because a record of the tick to restore is absent or corrupt.
    kMissingRecords,
    /// By a failure of the model or of a check, which may be deterministic.
    kFailed,
  };
  Kind kind = Kind::kCompleted;
  std::string reason;
  /// For kFailed: the node that reported the error, if one did.
  std::optional<NodeId> node{};
};

}  // namespace throng
