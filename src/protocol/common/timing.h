#pragma once

#include <algorithm>

#include "protocol/environment.h"

// The durations that several parts of the protocol must agree on (docs/protocol.md#failure-detection).

namespace throng::timing {

using namespace std::chrono_literals;

/// A coordinator applies its timeouts and updates its runs at this interval.
inline constexpr Duration kCheckInterval = 25ms;
/// The most that counts of the time between two checks. During the rest, the coordinator may not have run.
inline constexpr Duration kMaxCountedTime = 100ms;

/// A node registers with every coordinator at least this often.
inline constexpr Duration kRegistrationInterval = 1s;
/// A running node has registered within this time.
inline constexpr Duration kRegistrationTimeout = 1200ms;

/// The ID of a node that has not registered for this long expires.
inline constexpr Duration kDepartureTime = 10min;

inline constexpr Duration kMinPingInterval = 50ms;
inline constexpr Duration kPingIntervalPerNode = 100us;
/// While no run computes.
inline constexpr Duration kIdlePingInterval = 1s;

/// The time that TCP takes to retransmit a packet.
inline constexpr Duration kRetransmissionTime = 200ms;
/// Bounds on how long a ping may be unanswered.
inline constexpr Duration kMinFailureTimeout = 300ms;
inline constexpr Duration kMaxFailureTimeout = 15s;
/// Until round trips under load are measured. Below it, the margin over the slowest round trip is doubled.
inline constexpr Duration kInitialFailureTimeout = 700ms;
/// The most that the slowest few nodes raise the failure timeout to.
inline constexpr Duration kMaxOutlierTimeout = 2s;
/// A host that alone is silent for longer than kSlowAnswerTime is not waiting for the leader or for its
/// network, so their delays do not lengthen its timeout.
inline constexpr Duration kSlowAnswerTime = 150ms;
inline constexpr Duration kMinIsolatedTimeout = 600ms;

/// A write that has stalled for longer counts as hung, and causes a quarantine after kMinDiskTimeout.
inline constexpr Duration kHungWriteTime = 1s;
inline constexpr Duration kMinDiskTimeout = 3s;
inline constexpr Duration kMinQuarantine = 5s;
inline constexpr Duration kLinkProbeInterval = 1s;
inline constexpr int kMaxQuarantineDoublingCount = 4;
/// After this long without a failure, a node's next quarantine is the shortest again.
inline constexpr Duration kFailureMemory = 3min;

constexpr Duration get_quarantine_duration(int earlier_count) {
  return kMinQuarantine * (1 << std::min(earlier_count, kMaxQuarantineDoublingCount));
}

/// A source ends a copy of records when the leader's call times out, because the leader then requests the
/// rest.
inline constexpr Duration kCopyTimeout = 10min;

/// Shorter delays never make a node count as slow.
inline constexpr Duration kSlowRoundTripTime = 30ms;
inline constexpr Duration kSlowWriteTime = 200ms;

/// Measured delays decay by a factor of e in this time.
inline constexpr Duration kDecayTime = 20s;

static_assert(kCheckInterval < kMinPingInterval && kCheckInterval < kMaxCountedTime);
static_assert(kRegistrationInterval + 2 * kCheckInterval < kRegistrationTimeout);
static_assert(kIdlePingInterval < kRegistrationTimeout);
// Neither one lost packet nor one pause of the coordinator evicts a node.
static_assert(kRetransmissionTime < kMinFailureTimeout && kMaxCountedTime < kMinFailureTimeout / 2);
static_assert(kSlowAnswerTime < kMinFailureTimeout && kMinFailureTimeout < kMinIsolatedTimeout);
static_assert(kMinFailureTimeout < kInitialFailureTimeout && kInitialFailureTimeout < kMaxOutlierTimeout &&
              kMaxOutlierTimeout < kMaxFailureTimeout);
// A slow node is found before it counts as failed.
static_assert(kSlowRoundTripTime < kSlowAnswerTime && kSlowWriteTime < kHungWriteTime);
// A node that is quarantined for its disk stays so while the write hangs.
static_assert(kHungWriteTime < kMinDiskTimeout);
// A node that fails after each quarantine keeps the longest one.
static_assert(get_quarantine_duration(kMaxQuarantineDoublingCount) < kFailureMemory);

}  // namespace throng::timing
