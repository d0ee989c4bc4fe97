#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/types.h"
#include "protocol/common/timing.h"
#include "protocol/coordinator/cluster/delay_history.h"
#include "protocol/coordinator/cluster/node_fault.h"

namespace throng {

/// The largest recent sample; older samples count for less.
struct DecayingMaximum {
  Duration value{};

  void add_sample(Duration sample) { value = std::max(value, sample); }
  /// The value falls by a factor of e in `decay_time`.
  void decay_value(Duration elapsed, Duration decay_time = timing::kDecayTime) {
    value -= value * elapsed.count() / decay_time.count();
  }
};

/// The FailureDetector's state of one node.
struct PingState {
  Time echoed_stamp{};
  Time send_time{};
  /// Present while a ping is unanswered: for how long the leader has been watching for the answer.
  std::optional<Duration> silence;
  /// The part of that in which all other hosts were answering.
  Duration isolated_silence{};
  DecayingMaximum round_trip_time;
};

/// The QuarantinePolicy's state of one node.
struct FailureRecord {
  /// Recent quarantines and failed links, which both expire at `expiry`.
  int quarantine_count = 0;
  int link_failure_count = 0;
  Time expiry{};
};

/// The state of update_contention for one node.
struct ContentionState {
  bool is_contended = false;
  /// Of the latest period as a contended node, and the number of recent ones.
  Time min_end_time{};
  int period_count = 0;
  /// Until then it is contended for its slow link, whatever its steal time.
  std::optional<Time> slow_link_end_time;
};

/// What a coordinator knows of a node.
struct Member {
  NodeId id{};
  std::string host;
  /// Empty without a label.
  std::string zone;
  Address address;
  int64_t incarnation = 0;
  /// Envelope::sender_process, which unlike the incarnation stays the same after a loss of files.
  uint64_t process_id = 0;
  /// The other processes with this ID that were logged as duplicates.
  std::set<uint64_t> duplicate_process_ids;
  uint32_t thread_count = 1;
  /// When this incarnation registered, and how many directly before it ended soon after they had.
  Time incarnation_time{};
  int short_incarnation_count = 0;
  /// Changes whenever the node may have lost messages or state, or must stop its work.
  uint64_t session = 0;
  /// The one generation that the node takes part in, or zero; and when it was asked to.
  Generation generation{};
  Time generation_time{};

  /// It answers this leader's pings.
  bool is_reachable = false;
  /// This leader has yet to learn whether it does.
  bool is_unprobed = true;
  /// It has reported a broken connection to the leader since the last ping.
  bool needs_padded_ping = false;
  /// By the operator's request, or because it is leaving.
  bool is_draining = false;
  /// Its current process has announced that it will end soon.
  bool is_leaving = false;
  /// On a standby: when the node last answered a probe, and whether one is pending.
  std::optional<Time> probe_answer_time;
  bool has_pending_probe = false;
  FaultSet faults;
  /// Until this time client reads prefer other holders, because it has answered one late.
  Time late_read_expiry{};
  /// Since it was last reachable, an audit has found two copies of everything on other nodes.
  bool are_copies_replaced = false;
  /// Why it was last unreachable or quarantined.
  std::string fault;
  /// How often its connection broke or its process restarted while it was reachable.
  uint32_t crash_count = 0;

  /// These are from its last heartbeat.
  Time heartbeat_time{};
  std::string disk_error;
  Duration disk_stall{};
  bool is_compute_hung = false;
  bool has_slow_reads = false;
  uint64_t available_disk_bytes = 0;
  uint32_t connection_loss_count = 0;
  double steal_fraction = 0;
  double cpu_seconds = 0;
  /// Over all of its incarnations, since it registered.
  double total_cpu_seconds = 0;
  DelayHistory round_trip_delays;
  DelayHistory write_delays;
  /// Of its link to the leader alone.
  DelayHistory leader_round_trip_delays;

  PingState ping;
  FailureRecord failures;
  ContentionState contention;

  bool is_quarantined() const { return !faults.empty(); }
  bool is_disk_hung() const { return disk_stall > timing::kHungWriteTime; }
  bool can_serve_reads() const {
    return is_reachable && !(is_quarantined() && is_disk_hung()) && !faults.contains(FaultKind::kSlowReads);
  }
  bool can_compute() const { return is_reachable && !is_quarantined(); }
  bool can_store() const { return can_compute() && disk_error.empty(); }
};

using MemberTable = std::map<NodeId, Member>;

}  // namespace throng
