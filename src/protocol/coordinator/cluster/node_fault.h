#pragma once

#include <map>
#include <optional>

#include "base/types.h"
#include "protocol/environment.h"

namespace throng {

/// Why a node is out of service for all runs. Each kind has its own condition for ending, which is tested
/// from Fault::check_time on.
enum class FaultKind : uint8_t {
  /// A request has failed. It ends at once.
  kError,
  /// It ends at once, and each further restart renews it.
  kCrashLoop,
  /// These end when the write or the task does.
  kHungDisk,
  kHungComputation,
  /// The node serves no reads either. It ends when the node no longer reports it, or when other hosts fail.
  kSlowReads,
  /// It ends when a probe of the link succeeds, or when the other end is out of service.
  kFailedLink,
  /// The node was slow or silent. It ends when a probe finds it fast, or at Fault::expiry.
  kSlowness,
};

struct Fault {
  Time check_time{};
  /// For FaultKind::kSlowness.
  Time expiry{};
  /// For FaultKind::kFailedLink: the link's other end.
  std::optional<NodeId> peer;
  /// A probe has shown that the cause is gone.
  bool has_passed_probe = false;
};

/// A node with any fault is quarantined.
using FaultSet = std::map<FaultKind, Fault>;

}  // namespace throng
