#pragma once

#include <vector>

#include "protocol/coordinator/cluster/member.h"

namespace throng {

/// A link on which `waiter` does not get what `peer` has sent or should acknowledge.
struct NodeLink {
  NodeId waiter{};
  NodeId peer{};

  auto operator<=>(const NodeLink&) const = default;
};

/// A decision to take a node that still answers out of service.
struct Quarantine {
  NodeId node{};
  std::string reason;
  FaultKind kind = FaultKind::kError;
  /// As in Fault.
  std::optional<NodeId> peer;
};

/// Decides which nodes to quarantine for a hung disk, a hung computation or a failed link. It has no clock
/// and sends nothing, and of a member it changes only the FailureRecord.
class QuarantinePolicy {
 public:
  /// `members` must outlive the policy.
  explicit QuarantinePolicy(MemberTable& members) : members_(members) {}

  /// Notes the stall of a write that has ended, which lengthens the disk timeout.
  void record_disk_stall(Duration stall) { disk_stall_.add_sample(stall); }

  /// Returns the nodes whose disk or computation hangs.
  std::vector<Quarantine> advance_time(Duration elapsed, Time now);

  /// Few hosts that together cover `links`, preferring those with earlier link failures; or only nodes, where
  /// fewer than two hosts would remain.
  std::vector<Quarantine> choose_link_ends(std::vector<NodeLink> links, Duration failure_timeout, Time now);

  /// Returns whether the link was also reset shortly before.
  bool record_link_reset(const NodeLink& link, Time now);

  /// Counts a quarantine of `member`, and returns its duration, which is longer each time.
  static Duration record_quarantine(Member& member, Time now);

  /// How long a message between two working nodes may take.
  Duration get_link_timeout(Duration failure_timeout) const {
    return 4 * failure_timeout + link_backoff_.value;
  }

 private:
  struct LinkReset {
    /// The sessions of the link's two ends.
    std::pair<uint64_t, uint64_t> sessions;
    Time expiry{};
  };

  bool has_disk_timed_out(const Member& member) const;

  MemberTable& members_;
  std::map<NodeLink, LinkReset> link_resets_;
  DecayingMaximum disk_stall_;
  DecayingMaximum link_backoff_;
};

}  // namespace throng
