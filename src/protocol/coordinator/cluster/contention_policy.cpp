#include "protocol/coordinator/cluster/contention_policy.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <vector>

namespace throng {
namespace {

constexpr double kMinContendedStealFraction = 0.16;
/// A contended node's steal fraction also exceeds the median node's by the first ratio, and its host's share
/// of the cluster by the second.
constexpr double kMinStealToMedianRatio = 2.5;
constexpr double kMinStealToShareRatio = 2;
/// It returns below this fraction of that threshold.
constexpr double kReturnStealRatio = 0.6;
/// At most one node in this many is contended. Another one replaces it only with this much more steal time.
constexpr size_t kNodesPerContendedNode = 5;
constexpr double kReplacementStealRatio = 2;
/// Each return delays a map, so that their rate must not grow with the cluster.
constexpr Duration kMinPeriodPerNode = std::chrono::milliseconds(60);
/// A map must remove a node with a slow link within this time.
constexpr Duration kSlowLinkMapTimeout = std::chrono::seconds(10);

bool has_slow_link(const Member& member, Time now) {
  return member.contention.slow_link_end_time > now;
}

void set_contention(Member& member, bool is_contended, Time now, size_t node_count) {
  ContentionState& state = member.contention;
  if (std::exchange(state.is_contended, is_contended) == is_contended) return;
  spdlog::info("node {} is {}: its steal time is {:.0f}%", member.id,
               is_contended ? "contended, and gets no regions" : "no longer contended",
               100 * member.steal_fraction);
  if (!is_contended) return;
  // An idle machine has less steal time, so one that relapses stays out for longer.
  if (now > state.min_end_time + timing::kFailureMemory) state.period_count = 0;
  state.min_end_time = now + std::max(timing::get_quarantine_duration(state.period_count++),
                                      static_cast<int64_t>(node_count) * kMinPeriodPerNode);
}

}  // namespace

bool record_slow_link(Member& member, std::string_view reason, Time now) {
  std::optional<Time>& end_time = member.contention.slow_link_end_time;
  if (!end_time || now > *end_time + timing::kFailureMemory) {
    spdlog::info("the next map omits node {}: {}", member.id, reason);
    end_time = now + kSlowLinkMapTimeout;
  }
  return has_slow_link(member, now);
}

void update_contention(MemberTable& members, Time now) {
  std::vector<double> fractions;
  bool has_candidate = false;
  for (const auto& [id, member] : members) {
    if (member.can_store()) fractions.push_back(member.steal_fraction);
    has_candidate |= member.contention.is_contended || member.steal_fraction >= kMinContendedStealFraction ||
                     has_slow_link(member, now);
  }
  if (!has_candidate || fractions.empty()) return;
  std::set<std::string_view> hosts;
  for (const auto& [id, member] : members) {
    if (member.can_store()) hosts.insert(member.host);
  }
  std::ranges::sort(fractions);
  const double threshold =
      std::max({kMinContendedStealFraction, kMinStealToMedianRatio * fractions[fractions.size() / 2],
                kMinStealToShareRatio / static_cast<double>(hosts.size())});
  std::vector<std::pair<double, NodeId>> candidates;
  for (auto& [id, member] : members) {
    const ContentionState& state = member.contention;
    const bool stays = state.is_contended &&
                       (now < state.min_end_time || member.steal_fraction > kReturnStealRatio * threshold);
    if (member.can_store() && has_slow_link(member, now)) {
      candidates.emplace_back(HUGE_VAL, id);
    } else if (member.can_store() && stays) {
      candidates.emplace_back(kReplacementStealRatio * std::max(member.steal_fraction, threshold), id);
    } else if (member.can_store() && member.steal_fraction >= threshold) {
      candidates.emplace_back(member.steal_fraction, id);
    } else {
      set_contention(member, false, now, fractions.size());
    }
  }
  std::ranges::sort(candidates, std::greater());
  for (size_t rank = 0; rank < candidates.size(); ++rank)
    set_contention(members.at(candidates[rank].second), rank < fractions.size() / kNodesPerContendedNode, now,
                   fractions.size());
}

}  // namespace throng
