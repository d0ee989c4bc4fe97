#include "protocol/coordinator/cluster/quarantine_policy.h"

#include <set>

#include "protocol/common/scheduler.h"

namespace throng {
namespace {

using namespace timing;

constexpr Duration kLinkResetMemory = 10s;
constexpr Duration kMaxLinkBackoff = 60s;

}  // namespace

std::vector<Quarantine> QuarantinePolicy::advance_time(Duration elapsed, Time now) {
  disk_stall_.decay_value(elapsed);
  link_backoff_.decay_value(elapsed);
  std::vector<Quarantine> quarantines;
  for (auto& [id, member] : members_) {
    if (now > member.failures.expiry) member.failures = {};
    if (!member.can_compute()) continue;
    if (has_disk_timed_out(member)) {
      quarantines.push_back({id,
                             fmt::format("a write has taken {:.1f} s", convert_to_seconds(member.disk_stall)),
                             FaultKind::kHungDisk});
    } else if (member.is_compute_hung) {
      quarantines.push_back({id, "its computation hangs", FaultKind::kHungComputation});
    }
  }
  return quarantines;
}

bool QuarantinePolicy::has_disk_timed_out(const Member& member) const {
  const Duration timeout = kMinDiskTimeout + 4 * disk_stall_.value;
  if (member.disk_stall < timeout) return false;
  // Stalls on several hosts at once suggest a shared and overloaded disk.
  const bool is_shared = std::ranges::any_of(members_, [&](const auto& other) {
    return other.second.can_compute() && other.second.host != member.host && other.second.is_disk_hung();
  });
  return !is_shared || member.disk_stall >= 5 * timeout;
}

std::vector<Quarantine> QuarantinePolicy::choose_link_ends(std::vector<NodeLink> links,
                                                           Duration failure_timeout, Time now) {
  // In case the links are only slow.
  link_backoff_.add_sample(std::min(get_link_timeout(failure_timeout), kMaxLinkBackoff));
  for (const NodeLink& link : links) {
    for (const NodeId node : {link.waiter, link.peer}) {
      ++members_.at(node).failures.link_failure_count;
      members_.at(node).failures.expiry = now + kFailureMemory;
    }
  }
  std::set<std::string_view> remaining_hosts;
  for (const auto& [id, member] : members_) {
    if (member.can_store()) remaining_hosts.insert(member.host);
  }
  const auto get_failure_count = [this](NodeId node) {
    return members_.at(node).failures.link_failure_count;
  };
  const auto get_suspect = [&](const NodeLink& link) {
    return std::ranges::max({link.peer, link.waiter}, {}, get_failure_count);
  };
  std::vector<Quarantine> quarantines;
  while (!links.empty()) {
    const NodeLink worst = std::ranges::max(
        links, {}, [&](const NodeLink& link) { return get_failure_count(get_suspect(link)); });
    const NodeId suspect = get_suspect(worst);
    const NodeId other_end = suspect == worst.peer ? worst.waiter : worst.peer;
    // The other nodes of the host use the same network path, and would each cost another recovery.
    const std::string& host = members_.at(suspect).host;
    const bool evicts_host =
        host != members_.at(other_end).host && remaining_hosts.size() >= 2 + remaining_hosts.count(host);
    if (evicts_host) remaining_hosts.erase(host);
    for (const auto& [id, member] : members_) {
      if (id != suspect && !(evicts_host && member.host == host && member.can_compute())) continue;
      quarantines.push_back({id,
                             fmt::format("the link between nodes {} and {} fails", worst.peer, worst.waiter),
                             FaultKind::kFailedLink, other_end});
      std::erase_if(links,
                    [node = id](const NodeLink& link) { return link.waiter == node || link.peer == node; });
    }
  }
  return quarantines;
}

bool QuarantinePolicy::record_link_reset(const NodeLink& link, Time now) {
  const std::pair sessions(members_.at(link.waiter).session, members_.at(link.peer).session);
  const LinkReset previous = std::exchange(link_resets_[link], {sessions, now + kLinkResetMemory});
  return previous.sessions == sessions && now < previous.expiry;
}

Duration QuarantinePolicy::record_quarantine(Member& member, Time now) {
  member.failures.expiry = now + kFailureMemory;
  return get_quarantine_duration(member.failures.quarantine_count++);
}

}  // namespace throng
