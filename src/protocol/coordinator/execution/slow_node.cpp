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
/// Lost packets raise the mean round trip to a tenth of the tick that they delay.
constexpr int kRoundTripsPerTick = 20;
/// Idle nodes answer sooner than busy ones on a loaded machine, so a comparison with them needs a longer
/// delay.
constexpr Duration kSlowRoundTripTimeBesideIdleNodes = std::chrono::milliseconds(200);

/// The member with the largest `history`, if that exceeds both `min_delay` and `min_ratio` times the typical
/// one.
std::optional<Quarantine> find_outlier(std::span<const Member* const> members, DelayHistory Member::* history,
                                       Duration min_delay, int min_ratio, Time now,
                                       std::string_view subject) {
  // The nodes that a slow one stalls have no recent samples, so their last ones stand for them.
  std::vector<Duration> delays;
  std::pair<Duration, NodeId> slowest;
  std::set<std::string_view> hosts;
  for (const Member* const member : members) {
    slowest = std::max(slowest, {(member->*history).get_sustained_delay(now), member->id});
    const Duration peak_delay = (member->*history).get_peak_delay();
    if (peak_delay == Duration()) continue;
    delays.push_back(peak_delay);
    if (hosts.size() < kMinHostCount) hosts.insert(member->host);
  }
  if (hosts.size() < kMinHostCount) return std::nullopt;
  std::ranges::sort(delays);
  const Duration median = delays[(delays.size() - 1) / 2];
  const auto [delay, node] = slowest;
  if (delay < std::max(min_delay, min_ratio * median)) return std::nullopt;
  return Quarantine{.node = node,
                    .reason = fmt::format("its {} take {} ms, and the median node's {} ms", subject,
                                          delay.count() / 1000, median.count() / 1000),
                    .kind = FaultKind::kSlowness};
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

std::optional<Quarantine> find_slow_link(std::span<const Member* const> members, Duration min_delay,
                                         const RunPace& pace, Time now) {
  // A node with few peers measures mostly its link to the leader, so a late leader makes it an outlier.
  return find_outlier(members, &Member::round_trip_delays,
                      std::max({min_delay, pace.tick_duration / kRoundTripsPerTick,
                                kRoundTripOutlierRatio * compute_leader_delay(members)}),
                      kRoundTripOutlierRatio, now, "round trips");
}

}  // namespace

std::optional<Quarantine> find_slow_node(std::span<const Member* const> members,
                                         std::span<const Member* const> idle_members, const RunPace& pace,
                                         Time now) {
  std::optional<Quarantine> slow_disk =
      find_outlier(members, &Member::write_delays, std::max(timing::kSlowWriteTime, pace.window_duration / 4),
                   kWriteOutlierRatio, now, "writes");
  if (slow_disk) return slow_disk;
  std::optional<Quarantine> slow_link = find_slow_link(members, timing::kSlowRoundTripTime, pace, now);
  if (!slow_link && !idle_members.empty()) {
    std::vector<const Member*> all_members(members.begin(), members.end());
    all_members.insert(all_members.end(), idle_members.begin(), idle_members.end());
    slow_link = find_slow_link(all_members, kSlowRoundTripTimeBesideIdleNodes, pace, now);
    if (slow_link && std::ranges::count(members, slow_link->node, &Member::id) == 0) return std::nullopt;
  }
  if (!slow_link) return std::nullopt;
  // A saturated link delays its node's own reports too, so a peer may show the sustained delay first.
  const auto get_peak = [](const Member* member) {
    return std::max(member->round_trip_delays.get_peak_delay(), member->ping.silence.value_or(Duration()));
  };
  const Member* const slowest = std::ranges::max(members, {}, get_peak);
  if (get_peak(slowest) <
      kRoundTripOutlierRatio * get_peak(*std::ranges::find(members, slow_link->node, &Member::id)))
    return slow_link;
  return Quarantine{.node = slowest->id,
                    .reason = fmt::format("its round trips take up to {} ms, and delay node {}",
                                          get_peak(slowest).count() / 1000, slow_link->node),
                    .kind = FaultKind::kSlowness};
}

}  // namespace throng
