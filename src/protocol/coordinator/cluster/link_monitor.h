#pragma once

#include "protocol/common/messenger.h"
#include "protocol/coordinator/cluster/quarantine_policy.h"

namespace throng {

/// The links between reachable nodes on which an operation has failed or is late. Each is probed until a
/// probe succeeds, or one of its ends restarts or becomes unreachable.
class LinkMonitor {
 public:
  /// `members` must outlive the monitor.
  LinkMonitor(Messenger& messenger, const MemberTable& members) : messenger_(messenger), members_(members) {}

  /// With `needs_verdict`, check_links returns the link if its probes fail.
  void suspect_link(const NodeLink& link, bool needs_verdict);
  /// In either direction.
  bool is_suspected(NodeId first, NodeId second) const {
    return links_.contains({first, second}) || links_.contains({second, first});
  }
  bool has_suspected_links() const { return !links_.empty(); }

  /// Sends the probes that are due. Returns the links that need a verdict, and whose probes have failed
  /// although both ends still answer the leader.
  std::vector<NodeLink> check_links(Time now);

 private:
  struct Probe {
    /// The sessions of the link's two ends when the probe was sent.
    std::pair<uint64_t, uint64_t> sessions;
    /// Absent while the call is pending.
    std::optional<bool> is_failed;
  };
  struct LinkState {
    std::pair<int64_t, int64_t> incarnations;
    bool needs_verdict = false;
    int failure_count = 0;
    /// When the last probe ended.
    Time probe_time{};
    /// Null between probes.
    std::shared_ptr<Probe> probe;
  };

  /// Returns false once the link is no longer suspected.
  bool advance_probe(const Member& waiter, const Member& peer, LinkState& state, Time now);

  Messenger& messenger_;
  const MemberTable& members_;
  std::map<NodeLink, LinkState> links_;
};

}  // namespace throng
