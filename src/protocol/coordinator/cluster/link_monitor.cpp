#include "protocol/coordinator/cluster/link_monitor.h"

namespace throng {
namespace {

/// A single probe also fails on a connection reset, or during a pause of the leader.
constexpr int kMinFailureCount = 2;

}  // namespace

void LinkMonitor::suspect_link(const NodeLink& link, bool needs_verdict) {
  if (!members_.contains(link.waiter) || !members_.contains(link.peer)) return;
  const LinkState initial{{members_.at(link.waiter).incarnation, members_.at(link.peer).incarnation}};
  links_.try_emplace(link, initial).first->second.needs_verdict |= needs_verdict;
}

std::vector<NodeLink> LinkMonitor::check_links(Time now) {
  std::vector<NodeLink> failed_links;
  for (auto entry = links_.begin(); entry != links_.end();) {
    auto& [link, state] = *entry;
    if (!members_.contains(link.waiter) || !members_.contains(link.peer)) {
      entry = links_.erase(entry);
      continue;
    }
    const Member& waiter = members_.at(link.waiter);
    const Member& peer = members_.at(link.peer);
    if (!advance_probe(waiter, peer, state, now)) {
      entry = links_.erase(entry);
      continue;
    }
    state.needs_verdict &= waiter.can_compute() && peer.can_compute();
    if (state.needs_verdict && state.failure_count >= kMinFailureCount &&
        std::min(waiter.ping.echoed_stamp, peer.ping.echoed_stamp) > state.probe_time)
      failed_links.push_back(link);
    ++entry;
  }
  return failed_links;
}

bool LinkMonitor::advance_probe(const Member& waiter, const Member& peer, LinkState& state, Time now) {
  if (!waiter.is_reachable || !peer.is_reachable ||
      state.incarnations != std::pair(waiter.incarnation, peer.incarnation))
    return false;
  const std::pair sessions(waiter.session, peer.session);
  if (state.probe && state.probe->is_failed.has_value()) {
    if (state.probe->is_failed == false) return false;
    state.failure_count = state.probe->sessions == sessions ? state.failure_count + 1 : 0;
    state.probe_time = now;
    state.probe.reset();
  }
  if (state.probe || now < state.probe_time + timing::kLinkProbeInterval) return true;
  state.probe = std::make_shared<Probe>(Probe{sessions});
  wire::Envelope envelope;
  envelope.set_probe_address(peer.address);
  messenger_.start_call(waiter.address, Channel::kControl, std::move(envelope), nullptr,
                        timing::kMaxFailureTimeout,
                        [probe = state.probe](const Reply& reply) { probe->is_failed = reply.is_failed(); });
  return true;
}

}  // namespace throng
