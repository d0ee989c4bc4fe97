#pragma once

#include <vector>

#include "protocol/coordinator/cluster/member.h"

namespace throng {

/// Decides from pings and their answers which nodes have failed. It has no clock and sends nothing, and of a
/// member it changes only the PingState.
class FailureDetector {
 public:
  /// `members` must outlive the detector.
  explicit FailureDetector(MemberTable& members) : members_(members) {}

  static void record_ping(Member& member, Time now);
  /// Takes the stamp that a heartbeat echoes. Returns whether that answers an outstanding ping.
  bool record_echo(Member& member, Time stamp, Time now);

  /// Counts `elapsed` against every unanswered ping, and returns the nodes whose timeout has passed.
  std::vector<NodeId> advance_time(Duration elapsed);

  bool is_ping_due(const Member& member, Time now) const;
  /// Whether most nodes have answered recently.
  bool has_majority(Time now) const;
  Duration get_timeout() const { return timeout_; }

 private:
  Duration get_ping_interval() const;
  Duration get_isolated_timeout() const;
  void record_round_trip(Member& member, Time now);
  void update_timeout(Duration elapsed);
  std::vector<NodeId> count_silence(Duration elapsed);

  MemberTable& members_;
  /// As of the last call of advance_time: whether some node takes part in a generation, and how many answer.
  bool is_computing_ = false;
  ptrdiff_t reachable_count_ = 0;
  Duration timeout_ = timing::kInitialFailureTimeout;
  /// Round-trip times of pings sent while a generation starts, which queue behind its maps.
  DecayingMaximum start_round_trip_time_;
  /// Stands in for the round-trip times under load until they have been measured.
  DecayingMaximum assumed_round_trip_time_;
  /// The isolated silence before late ping replies.
  DecayingMaximum isolated_silence_;
};

}  // namespace throng
