#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

// The rule for when a node may stop, after SIGTERM and after a drain.

namespace throng {

/// What a leader has established of the copies of one run, or of all. Each value implies the earlier ones.
enum class CopyEvidence : uint8_t {
  /// No complete audit covers the ticks that the node has stored.
  kNone,
  /// One does, and has found copies missing.
  kAudited,
  /// Each record, history batch and input of the node is on a staying host, and on a second one if that can
  /// store it.
  kHandedOver,
  /// Everything is on two other hosts.
  kReplicated,
};

/// The defaults keep the node.
struct NodeEvidence {
  /// Its process ends at a timeout, so it does not wait for a second host, or for other nodes' repairs.
  bool is_leaving = false;
  /// Whether it stores, or will store, ticks that are not committed yet.
  bool has_pending_ticks = true;
  /// Whether the nodes have reported their runs, and all of those are listed.
  bool are_runs_listed = false;
  /// Whether a listed run may have ticks that only awaited nodes know, so that no audit covers them.
  bool may_lack_ticks = true;
  /// The least of all listed runs.
  CopyEvidence copies = CopyEvidence::kNone;
};

/// Why the node must stay; absent if no committed or pending tick of any run depends on it.
constexpr std::optional<std::string_view> find_node_dependency(const NodeEvidence& evidence) {
  if (evidence.has_pending_ticks) return "uncommitted ticks depend on it";
  if (!evidence.are_runs_listed) return "it may hold runs that are not listed";
  if (evidence.may_lack_ticks) return "the awaited nodes may know further ticks that it holds";
  if (evidence.copies == CopyEvidence::kNone) return "not all runs are audited";
  if (evidence.copies < (evidence.is_leaving ? CopyEvidence::kHandedOver : CopyEvidence::kReplicated))
    return "other hosts lack copies";
  return std::nullopt;
}

}  // namespace throng
