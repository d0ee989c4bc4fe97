#include "protocol/coordinator/execution/slow_node.h"

#include <fmt/format.h>

#include <set>

namespace throng {
namespace {

/// With fewer hosts, the median is no measure, and a host is too large a part of the run.
constexpr size_t kMinHostCount = 4;
/// A slow link raises its neighbours' round trips too. Healthy disks differ much more than links.
constexpr int kRoundTripOutlierRatio = 3;
constexpr int kWriteOutlierRatio = 10;
/// Pauses of a virtual machine and its own traffic raise a healthy node's round trips to about five times the
/// median, but not to kMaxHealthyRoundTripTime. A recovery costs more than such a node does.
constexpr int kMaxHealthyRoundTripRatio = 8;
constexpr Duration kMaxHealthyRoundTripTime = std::chrono::milliseconds(75);
/// The same for a machine with this much steal time.
constexpr double kMinPausingStealFraction = 0.12;
constexpr Duration kMaxContendedRoundTripTime = std::chrono::milliseconds(250);
/// In a run of so many nodes, a recovery costs about a second with its uncommitted ticks, and some machine is
/// late every minute.
constexpr size_t kMinLargeRunNodeCount = 32;
/// Lost packets raise the mean round trip to a tenth of the tick that they delay.
constexpr int kRoundTripsPerTick = 20;
/// Idle nodes answer sooner than busy ones on a loaded machine, so a comparison with them needs a longer
/// delay.
constexpr Duration kSlowRoundTripTimeBesideIdleNodes = std::chrono::milliseconds(200);

/// The largest sustained delay of a member, and the median member's peak delay.
struct Outlier {
  const Member* member = nullptr;
  Duration delay{};
  Duration median{};

  Quarantine make_quarantine(std::string_view subject) const {
    return {.node = member->id,
            .reason = fmt::format("its {} take {} ms, and the median node's {} ms", subject,
                                  delay.count() / 1000, median.count() / 1000),
            .kind = FaultKind::kSlowness};
  }
};

/// The member with the largest `history`, if that exceeds both `min_delay` and `min_ratio` times the typical
/// one.
std::optional<Outlier> find_outlier(std::span<const Member* const> members, DelayHistory Member::* history,
                                    Duration min_delay, int min_ratio, Time now) {
  // The nodes that a slow one stalls have no recent samples, so their last ones stand for them.
  std::vector<Duration> delays;
  Outlier slowest;
  std::set<std::string_view> hosts;
  for (const Member* const member : members) {
    const Duration delay = (member->*history).get_sustained_delay(now);
    if (delay >= slowest.delay) slowest = {member, delay};
    const Duration peak_delay = (member->*history).get_peak_delay();
    if (peak_delay == Duration()) continue;
    delays.push_back(peak_delay);
    if (hosts.size() < kMinHostCount) hosts.insert(member->host);
  }
  if (hosts.size() < kMinHostCount) return std::nullopt;
  std::ranges::sort(delays);
  const Duration median = slowest.median = delays[(delays.size() - 1) / 2];
  if (slowest.delay < std::max(min_delay, min_ratio * median)) return std::nullopt;
  return slowest;
}

/// The worst recent round trip between the leader and the median member.
Duration compute_leader_delay(std::span<const Member* const> members) {
  if (members.empty()) return {};
  std::vector<Duration> delays;
  for (const Member* const member : members)
    delays.push_back(member->leader_round_trip_delays.get_peak_delay());
  std::ranges::sort(delays);
  return delays[(delays.size() - 1) / 2];
}

std::optional<Outlier> find_slow_link(std::span<const Member* const> members, Duration min_delay,
                                      const RunPace& pace, Time now) {
  // A node with few peers measures mostly its link to the leader, so a late leader makes it an outlier.
  const std::optional<Outlier> outlier =
      find_outlier(members, &Member::round_trip_delays,
                   std::max({min_delay, pace.tick_duration / kRoundTripsPerTick,
                             kRoundTripOutlierRatio * compute_leader_delay(members)}),
                   kRoundTripOutlierRatio, now);
  if (outlier &&
      outlier->delay < std::min(kMaxHealthyRoundTripRatio * outlier->median, kMaxHealthyRoundTripTime))
    return std::nullopt;
  return outlier;
}

Duration get_peak_round_trip(const Member* member) {
  return std::max(member->round_trip_delays.get_peak_delay(), member->ping.silence.value_or(Duration()));
}

/// A slow link delays its node's own reports too, so a peer may show the sustained delay first. Unlike that
/// node, the peer has a fast link to the leader.
const Member* find_cause(std::span<const Member* const> members, const Outlier& outlier) {
  const Member* const slowest = std::ranges::max(members, {}, get_peak_round_trip);
  const bool is_peer = 2 * outlier.member->leader_round_trip_delays.get_peak_delay() < outlier.delay &&
                       slowest->leader_round_trip_delays.get_peak_delay() >= outlier.delay;
  return is_peer ||
                 get_peak_round_trip(slowest) >= kRoundTripOutlierRatio * get_peak_round_trip(outlier.member)
             ? slowest
             : outlier.member;
}

}  // namespace

std::optional<SlowNode> find_slow_node(std::span<const Member* const> members,
                                       std::span<const Member* const> idle_members, const RunPace& pace,
                                       Time now) {
  const std::optional<Outlier> slow_disk =
      find_outlier(members, &Member::write_delays, std::max(timing::kSlowWriteTime, pace.window_duration / 4),
                   kWriteOutlierRatio, now);
  if (slow_disk) return SlowNode{slow_disk->make_quarantine("writes")};
  std::optional<Outlier> slow_link = find_slow_link(members, timing::kSlowRoundTripTime, pace, now);
  if (!slow_link && !idle_members.empty()) {
    std::vector<const Member*> all_members(members.begin(), members.end());
    all_members.insert(all_members.end(), idle_members.begin(), idle_members.end());
    slow_link = find_slow_link(all_members, kSlowRoundTripTimeBesideIdleNodes, pace, now);
    if (slow_link && std::ranges::count(members, slow_link->member) == 0) return std::nullopt;
  }
  if (!slow_link) return std::nullopt;
  const Member* const cause = find_cause(members, *slow_link);
  // A map removes a contended node without a recovery.
  if (cause->steal_fraction >= kMinPausingStealFraction && slow_link->delay < kMaxContendedRoundTripTime)
    return std::nullopt;
  const bool can_await_map = members.size() >= kMinLargeRunNodeCount &&
                             slow_link->delay < std::min(pace.round_duration, kMaxContendedRoundTripTime);
  if (cause == slow_link->member) return SlowNode{slow_link->make_quarantine("round trips"), can_await_map};
  return SlowNode{{.node = cause->id,
                   .reason = fmt::format("its round trips take up to {} ms, and delay node {}",
                                         get_peak_round_trip(cause).count() / 1000, slow_link->member->id),
                   .kind = FaultKind::kSlowness},
                  can_await_map};
}

}  // namespace throng
