#include "protocol/coordinator/cluster/failure_detector.h"

#include <set>

namespace throng {
namespace {

using namespace timing;

/// A node whose reports echo no stamp of the last so many ping intervals is pinged too.
constexpr int kMaxEchoPingCount = 3;
constexpr int kTimeoutPerRoundTrip = 3;
/// Pings count as part of a generation's start for kStartPeriod, and their round trips decay faster.
constexpr Duration kStartPeriod = 4s;
constexpr Duration kStartDecayTime = 2s;
/// The slowest node in this many is an outlier.
constexpr int kNodesPerOutlier = 50;

}  // namespace

void FailureDetector::record_ping(Member& member, Time now) {
  member.ping.send_time = now;
  member.ping.silence = member.ping.isolated_silence = 0s;
}

bool FailureDetector::record_echo(Member& member, Time stamp, Time now) {
  PingState& ping = member.ping;
  stamp = std::clamp(stamp, Time(), now);
  if (stamp >= ping.send_time && ping.echoed_stamp < ping.send_time) record_round_trip(member, now);
  ping.echoed_stamp = stamp;
  if (!ping.silence || stamp < ping.send_time) return false;
  ping.silence.reset();
  return true;
}

void FailureDetector::record_round_trip(Member& member, Time now) {
  PingState& ping = member.ping;
  // The ping that finds a node again also opens a stream.
  if (!member.is_reachable && ping.silence) return;
  Duration round_trip_time = now - ping.send_time;
  // A pause of this process says nothing about the node.
  if (ping.silence) round_trip_time = std::min(round_trip_time, *ping.silence + 2 * kCheckInterval);
  DecayingMaximum& maximum =
      ping.send_time < member.generation_time + kStartPeriod ? start_round_trip_time_ : ping.round_trip_time;
  // An answer after a timeout lengthens it, unless it is so late that the node was paused.
  if (round_trip_time < 3 * timeout_) maximum.add_sample(std::min(round_trip_time, timeout_ / 2));
  if (round_trip_time < 3 * get_isolated_timeout()) isolated_silence_.add_sample(ping.isolated_silence);
}

std::vector<NodeId> FailureDetector::advance_time(Duration elapsed) {
  is_computing_ =
      std::ranges::any_of(members_, [](const auto& entry) { return entry.second.generation != 0; });
  reachable_count_ =
      std::ranges::count_if(members_, [](const auto& entry) { return entry.second.is_reachable; });
  update_timeout(elapsed);
  return count_silence(elapsed);
}

void FailureDetector::update_timeout(Duration elapsed) {
  assumed_round_trip_time_.decay_value(elapsed);
  isolated_silence_.decay_value(elapsed);
  start_round_trip_time_.decay_value(elapsed, kStartDecayTime);
  if (!is_computing_) assumed_round_trip_time_.add_sample(kInitialFailureTimeout / kTimeoutPerRoundTrip);
  std::vector<Duration> times = {0s};
  for (auto& [id, member] : members_) {
    member.ping.round_trip_time.decay_value(elapsed);
    times.push_back(member.ping.round_trip_time.value);
  }
  const auto typical = times.begin() + reachable_count_ / kNodesPerOutlier;
  std::ranges::nth_element(times, typical, std::greater());
  const Duration slowest = std::max(std::ranges::max(times), start_round_trip_time_.value);
  const Duration timeout = std::max({kTimeoutPerRoundTrip * std::max(*typical, start_round_trip_time_.value),
                                     std::min(kTimeoutPerRoundTrip * slowest, kMaxOutlierTimeout),
                                     std::min(2 * kTimeoutPerRoundTrip * slowest, kInitialFailureTimeout),
                                     kTimeoutPerRoundTrip * assumed_round_trip_time_.value});
  timeout_ = std::clamp(timeout, kMinFailureTimeout, kMaxFailureTimeout);
}

std::vector<NodeId> FailureDetector::count_silence(Duration elapsed) {
  ptrdiff_t silent_count = 0;
  std::set<std::string_view> slow_hosts;
  for (auto& [id, member] : members_) {
    if (member.ping.silence) *member.ping.silence += elapsed;
    if (!member.is_reachable) continue;
    silent_count += member.ping.silence > timeout_ / 2 ? 1 : 0;
    if (member.ping.silence > kSlowAnswerTime) slow_hosts.insert(member.host);
  }
  // When most nodes are silent, the cause is probably on this side; and one node cannot continue alone.
  const int factor = 2 * silent_count > reachable_count_ || reachable_count_ < silent_count + 2 ? 4 : 1;
  const auto has_timed_out = [&](const PingState& ping, int divisor) {
    return ping.silence && (*ping.silence >= factor * timeout_ / divisor ||
                            ping.isolated_silence >= factor * get_isolated_timeout() / divisor);
  };
  std::set<std::string_view> failed_hosts;
  for (auto& [id, member] : members_) {
    if (slow_hosts.size() == 1 && member.is_reachable && member.ping.silence > kSlowAnswerTime)
      member.ping.isolated_silence += elapsed;
    if (has_timed_out(member.ping, 1)) failed_hosts.insert(member.host);
  }
  // The nodes of a failed host were pinged at different times, but should cost only one recovery.
  std::vector<NodeId> failed_nodes;
  for (const auto& [id, member] : members_) {
    if (failed_hosts.contains(member.host) && has_timed_out(member.ping, 2)) failed_nodes.push_back(id);
  }
  return failed_nodes;
}

Duration FailureDetector::get_ping_interval() const {
  return is_computing_ ? kMinPingInterval + reachable_count_ * kPingIntervalPerNode : kIdlePingInterval;
}

Duration FailureDetector::get_isolated_timeout() const {
  return std::max(kMinIsolatedTimeout, kTimeoutPerRoundTrip * isolated_silence_.value);
}

bool FailureDetector::is_ping_due(const Member& member, Time now) const {
  const Duration interval = get_ping_interval();
  // Reports stand in for answers, as long as they echo recent grants.
  return member.is_reachable && !member.ping.silence &&
         (now - member.heartbeat_time >= interval ||
          now - member.ping.echoed_stamp >= kMaxEchoPingCount * interval);
}

bool FailureDetector::has_majority(Time now) const {
  const Time min_stamp = now - kMaxEchoPingCount * get_ping_interval() - timeout_;
  const auto has_answered = [&](const auto& entry) {
    return entry.second.is_reachable && entry.second.ping.echoed_stamp >= min_stamp;
  };
  return 2 * std::ranges::count_if(members_, has_answered) > std::ssize(members_);
}

}  // namespace throng
