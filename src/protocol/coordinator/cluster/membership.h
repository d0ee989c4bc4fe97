#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "partition/failure_domains.h"
#include "partition/planner.h"
#include "protocol/common/messenger.h"
#include "protocol/coordinator/cluster/failure_detector.h"
#include "protocol/coordinator/cluster/link_monitor.h"
#include "protocol/coordinator/cluster/quarantine_policy.h"
#include "protocol/coordinator/cluster/run_exclusions.h"
#include "protocol/wait.h"
#include "storage/history.h"

namespace throng {

/// The registered nodes. A leader pings them, and applies the decisions of the FailureDetector and of the
/// QuarantinePolicy. A standby only records registrations, and which nodes it can call.
class Membership {
 public:
  Membership(Environment& environment, Messenger& messenger);

  /// Starts probing the nodes as the leader of `term`; zero stops.
  void set_term(Term term);
  /// Pings tell `node` to abandon any other generation; zero is none.
  void set_generation(NodeId node, Generation generation);

  /// Returns whether the heartbeat is from a reachable member.
  bool handle_heartbeat(const wire::Envelope& envelope);
  void handle_connection_loss(const Address& address);
  /// Sends pings and applies timeouts; call it every timing::kCheckInterval.
  void check_members();

  /// Pings the reachable members that have answered no message from `min_echo_time` on, unless one is
  /// pending.
  void request_echoes(Time min_echo_time);

  /// Takes a node out of service, for longer each time.
  void quarantine_node(const Quarantine& quarantine);
  /// Keeps only `run` off a node, and ends the node's part in it.
  void exclude_node(RunId run, NodeId node, const std::string& reason);
  /// As in RunExclusions.
  std::map<NodeId, std::string> list_exclusions(RunId run) const {
    return exclusions_.list_exclusions(run, environment_.get_time());
  }
  /// As list_placement_nodes, without those that `run` excludes.
  std::vector<PlannerNode> list_run_nodes(RunId run,
                                          const std::function<bool(NodeId)>& filter = nullptr) const;
  /// Quarantines one end of each of `links`.
  void quarantine_link_ends(std::vector<NodeLink> links);
  /// Tolerates a reset of the link, but not a second one soon after.
  void report_link_reset(const NodeLink& link);
  /// Has the next map omit the node, instead of `quarantine`. Returns false if the node needs the quarantine.
  bool report_slow_link(const Quarantine& quarantine);
  /// Probes the link, and quarantines one end if it fails.
  void verify_link(const NodeLink& link) { links_.suspect_link(link, true); }
  /// Notes that a call on the link has failed, until a probe of it succeeds.
  void report_failed_call(const NodeLink& link);
  const LinkMonitor& get_links() const { return links_; }
  /// `drained_nodes` are those of `nodes` whose drains have finished.
  void set_draining(std::span<const NodeId> nodes, std::set<NodeId> drained_nodes);
  /// Notes that the reachable members have two copies of everything.
  void record_full_replication();
  /// Notes how long `node` took to answer a client's read, or to fail it.
  void record_read_duration(NodeId node, Duration duration);
  /// As Member::late_read_expiry says.
  bool has_late_reads(NodeId node) const;

  /// Without the nodes that have not registered for timing::kDepartureTime.
  const MemberTable& get_members() const { return members_; }
  /// Finds those too. The pointer stays valid.
  const Member* find_member(NodeId node) const;
  /// Changes whenever a member's session or its ability to work does.
  uint64_t get_version() const { return version_; }
  /// The crashes, as in Member::crash_count, of nodes that took part in no generation.
  uint64_t get_idle_crash_count() const { return idle_crash_count_; }
  Duration get_time_since_change() const { return environment_.get_time() - change_time_; }

  /// When the last new node ID registered.
  Time get_registration_time() const { return registration_time_; }

  /// The members that may receive copies of what is stored: the placement nodes. If there are none while a
  /// node is leaving, all that accept records, so that the last host gets a copy and pending commits
  /// complete.
  std::vector<PlannerNode> list_copy_targets() const;
  /// The members that satisfy `filter` and should receive new records: those that accept records, are not
  /// leaving, and are not draining unless fewer than two hosts would remain. Empty with fewer than two hosts.
  std::vector<PlannerNode> list_placement_nodes(const std::function<bool(NodeId)>& filter = nullptr) const;
  /// Those of all placement nodes. Every writer separates its copies by these, whichever nodes it uses.
  const FailureDomains& get_failure_domains() const;
  /// Whether the owner and the replica of each of `regions` are separated in those domains.
  bool are_holders_separated(std::span<const RegionPlacement> regions) const;
  /// The nodes that answer the leader's pings, or a standby's probes.
  std::vector<NodeId> list_reached_nodes() const;
  /// The nodes that have registered in the last seconds.
  size_t count_running_nodes() const;
  /// The hosts of list_reached_nodes.
  uint32_t count_hosts() const;
  /// Whether most nodes have answered this leader recently.
  bool has_majority() const { return detector_.has_majority(environment_.get_time()); }
  /// Whether a node that still counts as reachable has missed a registration, and so may be lost.
  bool has_overdue_member() const;
  /// Absent once the nodes that were running at the first registration, or at the start of the term, have
  /// answered a ping or timed out. Later nodes never prolong the wait. If `expected_count` is not zero, it
  /// lasts until that many have registered instead, or until none has for 30 s.
  std::optional<Wait> find_registration_wait(uint32_t expected_count = 0) const;

  /// How long a message between two working nodes may take.
  Duration get_link_timeout() const { return quarantines_.get_link_timeout(detector_.get_timeout()); }

 private:
  /// A drained node accepts none, because the operator may erase it at any time.
  bool accepts_records(const Member& member) const {
    return member.can_store() && !drained_nodes_.contains(member.id);
  }
  Member& edit_member(NodeId node);
  Member* register_member(const wire::Envelope& envelope);
  void update_member(Member& member, const wire::Heartbeat& heartbeat);
  void send_ping(Member& member);
  void start_session(Member& member);
  void mark_unreachable(const Address& address, const std::string& reason, bool is_crash = false);
  void record_change();
  /// Suspends a node with slow reads only while two hosts remain and all other hosts serve reads or
  /// have had their copies replaced, so that each record keeps a copy.
  void update_read_suspension(Member& member);
  void handle_timeout(Member& member);
  void end_fault(Member& member, FaultKind kind);
  void check_faults(Member& member);
  /// Returns whether `fault` has ended, and otherwise may start a probe.
  bool check_fault(Member& member, FaultKind kind, Fault& fault);
  void probe_link(Member& member, const Member& peer, Fault& fault);
  void probe_speed(Member& member, Fault& fault);
  /// While no two hosts can store: if `member`, which is quarantined for its link to `peer`, may work with
  /// another host, quarantines the other ends of its failed links instead. Returns whether it has.
  bool swap_link_ends(const Member& member, NodeId peer);
  /// Keeps a node that restarts repeatedly out of the runs until one of its processes lasts.
  void detect_crash_loop(Member& member, bool is_restart);
  void probe_from_standby(Member& member);

  Environment& environment_;
  Messenger& messenger_;
  Term term_{};
  MemberTable members_;
  MemberTable departed_members_;
  FailureDetector detector_{members_};
  QuarantinePolicy quarantines_{members_};
  RunExclusions exclusions_;
  LinkMonitor links_{messenger_, members_};
  std::vector<NodeId> draining_nodes_;
  std::set<NodeId> drained_nodes_;
  uint64_t version_ = 0;
  /// Cached for a value of `version_`.
  mutable std::optional<std::pair<uint64_t, FailureDomains>> failure_domains_;
  uint64_t idle_crash_count_ = 0;
  Time change_time_;
  Time term_time_{};
  /// Of the first node ID, and of the last new one.
  std::optional<Time> first_registration_time_;
  Time registration_time_;
  Time check_time_;
};

}  // namespace throng
