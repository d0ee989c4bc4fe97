#pragma once

#include <optional>
#include <string>

#include "base/types.h"

namespace throng {

enum class WaitReason : uint8_t {
  kNone,
  // While the run loads.
  kDefinition,
  kStoredDefinition,
  kWorldFile,
  kRegistration,
  kHistory,
  kModelVersion,
  kUpload,
  // Between generations.
  kAllocation,
  kModel,
  kAudit,
  kCrashPause,
  // While a generation starts.
  kPreparation,
  kSecondHost,
  kHolders,
  kFirstMap,
  // For the reports of a tick. Of these, an earlier reason explains the later ones.
  kHeartbeat,
  kTableDelivery,
  kComputation,
  kExchange,
  kRecordSync,
  kReplica,
  kReports,
  // For its commit.
  kTableEncoding,
  kHistorySync,
  kMetadataStore,
  // For the next grant.
  kCheckpoint,
  kRateLimit,
  kNextMap,
};

/// What a run waits for.
struct Wait {
  WaitReason reason = WaitReason::kNone;
  /// The node responsible.
  std::optional<NodeId> node;
  /// The tick that the reason concerns; for kHistory the run, and for kModelVersion the version.
  uint64_t subject = 0;
  /// An error message, or empty.
  std::string error;
};

/// Text for people, such as "fsync of tick 120".
std::string format_wait(const Wait& wait);

/// The same for any wait of `reason`, such as "fsync of tick N".
std::string format_wait_reason(WaitReason reason);

}  // namespace throng
