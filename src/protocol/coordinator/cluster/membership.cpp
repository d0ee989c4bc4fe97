#include "protocol/coordinator/cluster/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "protocol/coordinator/cluster/contention_policy.h"

namespace throng {
namespace {

using namespace timing;

constexpr Duration kMaxDiskStall = 1h;
constexpr Duration kExpectedNodeTimeout = 30s;
/// A node is in a crash loop after this many processes in a row that each lasted less than kMinQuarantine.
constexpr int kCrashLoopRestartCount = 3;
/// A generation may still cause a crash for this long after the node has left it.
constexpr Duration kSettleTime = 1s;
/// The heartbeats of a node's previous process may arrive for this long after the next one has registered.
constexpr Duration kMaxHeartbeatDelay = 2s;

/// A node that was slow returns once it writes 8 MB/s, and its link carries 30 Mbit/s without delay.
constexpr Duration kSpeedProbeInterval = 3s;
constexpr uint32_t kProbeWriteBytes = 8 << 20;
constexpr Duration kMaxProbeWriteTime = 1s;
constexpr size_t kProbePayloadBytes = 384 << 10;
constexpr Duration kMaxProbeTransferTime = 200ms;
/// Or after this long, because the whole cluster may be slower than that.
constexpr Duration kMaxSlownessDuration = 2min;

/// A node that takes longer for a client's read is avoided for a multiple of that duration.
constexpr Duration kLateReadDuration = 2s;
constexpr int kLateReadAvoidanceFactor = 10;

bool has_answered_probe(const Member& member, Time now) {
  return member.probe_answer_time > now - 2 * kRegistrationTimeout;
}

PlannerNode make_planner_node(const Member& member) {
  return {member.id, member.host, member.thread_count, member.zone, member.contention.is_contended};
}

}  // namespace

Membership::Membership(Environment& environment, Messenger& messenger)
    : environment_(environment),
      messenger_(messenger),
      change_time_(environment.get_time()),
      registration_time_(change_time_),
      check_time_(change_time_) {}

void Membership::record_change() {
  ++version_;
  change_time_ = environment_.get_time();
}

void Membership::set_term(Term term) {
  term_ = term;
  term_time_ = environment_.get_time();
  messenger_.set_term(term);
  for (auto& [id, member] : members_) {
    start_session(member);
    member.generation = Generation{};
    member.is_reachable = false;
    member.ping.silence.reset();
    member.is_unprobed = environment_.get_time() - member.heartbeat_time < 3 * kRegistrationTimeout;
    if (term != 0 && member.is_unprobed) send_ping(member);
  }
}

void Membership::set_generation(NodeId node, Generation generation) {
  Member& member = edit_member(node);
  member.generation = generation;
  member.generation_time = environment_.get_time();
}

const Member* Membership::find_member(NodeId node) const {
  for (const MemberTable* const table : {&members_, &departed_members_}) {
    if (const auto entry = table->find(node); entry != table->end()) return &entry->second;
  }
  return nullptr;
}

Member& Membership::edit_member(NodeId node) {
  return members_.contains(node) ? members_.at(node) : departed_members_.at(node);
}

void Membership::start_session(Member& member) {
  record_change();
  member.session = version_;
  messenger_.fail_calls(member.address);
}

void Membership::send_ping(Member& member) {
  FailureDetector::record_ping(member, environment_.get_time());
  wire::Envelope envelope;
  envelope.mutable_ping()->set_generation(member.generation);
  // The connection may have broken because the link drops large packets.
  const bool is_lost =
      std::exchange(member.needs_padded_ping, false) || (!member.is_reachable && !member.is_unprobed);
  messenger_.send_envelope(member.address, Channel::kControl, std::move(envelope),
                           is_lost ? share_bytes(Bytes(kLinkProbeBytes)) : nullptr);
}

void Membership::request_echoes(Time min_echo_time) {
  for (auto& [id, member] : members_) {
    if (member.is_reachable && !member.ping.silence && member.ping.echoed_stamp < min_echo_time)
      send_ping(member);
  }
}

Member* Membership::register_member(const wire::Envelope& envelope) {
  const Address& address = envelope.sender();
  const wire::Heartbeat& heartbeat = envelope.heartbeat();
  if (auto departed = departed_members_.extract(NodeId(heartbeat.node()))) {
    departed.mapped().is_draining = std::ranges::count(draining_nodes_, departed.key()) != 0;
    members_.insert(std::move(departed));
  }
  const auto [entry, is_new] = members_.try_emplace(NodeId(heartbeat.node()));
  Member& member = entry->second;
  if (!is_new && heartbeat.incarnation() == member.incarnation) return &member;
  if (heartbeat.incarnation() < member.incarnation && member.is_reachable) {
    const uint64_t process_id = envelope.sender_process();
    if (process_id != member.process_id &&
        environment_.get_time() - member.incarnation_time > kMaxHeartbeatDelay &&
        member.duplicate_process_ids.insert(process_id).second) {
      spdlog::warn(
          "two processes run as node {}: host {} at {} is used, and host {} at {} is ignored; stop one, or "
          "change its --id",
          member.id, member.host, member.address, heartbeat.host(), address);
    }
    return nullptr;
  }
  if (is_new) registration_time_ = environment_.get_time();
  if (!first_registration_time_) first_registration_time_ = environment_.get_time();
  const bool is_new_process =
      std::exchange(member.process_id, envelope.sender_process()) != envelope.sender_process();
  // Streams that were opened to an earlier process at either address are of no use.
  if (!is_new)
    mark_unreachable(member.address, is_new_process ? "its process restarted" : "it has lost files",
                     is_new_process);
  if (address != member.address) mark_unreachable(address, "another node has its address");
  member.id = entry->first;
  member.host = heartbeat.host();
  member.zone = heartbeat.zone();
  member.is_leaving = false;
  member.address = address;
  member.incarnation = heartbeat.incarnation();
  member.thread_count = std::max(heartbeat.thread_count(), 1U);
  member.cpu_seconds = heartbeat.cpu_seconds();
  member.is_draining = std::ranges::count(draining_nodes_, member.id) != 0;
  member.is_unprobed = true;
  member.faults.clear();
  exclusions_.remove_node(member.id);
  detect_crash_loop(member, !is_new);
  return &member;
}

void Membership::detect_crash_loop(Member& member, bool is_restart) {
  const Time now = environment_.get_time();
  const Duration lifetime = now - std::exchange(member.incarnation_time, now);
  member.short_incarnation_count =
      is_restart && lifetime < kMinQuarantine ? member.short_incarnation_count + 1 : 0;
  if (member.short_incarnation_count < kCrashLoopRestartCount || list_placement_nodes().empty()) return;
  member.faults[FaultKind::kCrashLoop] = {now + kMinQuarantine};
  member.fault = "its process restarts repeatedly";
  if (member.short_incarnation_count == kCrashLoopRestartCount)
    spdlog::warn("quarantining node {}: {}", member.id, member.fault);
}

void Membership::probe_from_standby(Member& member) {
  if (std::exchange(member.has_pending_probe, true)) return;
  wire::Envelope probe;
  probe.set_probe_address("");
  const SharedBytes payload =
      has_answered_probe(member, environment_.get_time()) ? nullptr : share_bytes(Bytes(kLinkProbeBytes));
  // The node measures no round trips on the bulk channel, so a slow standby does not make it look slow.
  messenger_.start_call(member.address, Channel::kBulk, std::move(probe), payload, 2 * kRegistrationTimeout,
                        [this, &member](const Reply& reply) {
                          member.has_pending_probe = false;
                          if (!reply.is_failed()) member.probe_answer_time = environment_.get_time();
                        });
}

bool Membership::handle_heartbeat(const wire::Envelope& envelope) {
  const wire::Heartbeat& heartbeat = envelope.heartbeat();
  Member* const member = register_member(envelope);
  if (member == nullptr) return false;
  member->heartbeat_time = environment_.get_time();
  if (heartbeat.is_leaving() && !std::exchange(member->is_leaving, true)) {
    member->is_draining = true;
    record_change();
  }
  member->total_cpu_seconds +=
      heartbeat.cpu_seconds() - std::exchange(member->cpu_seconds, heartbeat.cpu_seconds());
  if (term_ == 0) {
    // So that a takeover does not wait for a handshake with every node.
    environment_.open_stream(envelope.sender(), Channel::kControl);
    probe_from_standby(*member);
    return false;
  }
  if (const auto delay = RoundTripMeter::measure_round_trip(envelope, member->heartbeat_time))
    member->leader_round_trip_delays.add_samples(member->heartbeat_time, *delay, 1);
  if (heartbeat.term() == term_) update_member(*member, heartbeat);
  if (!member->is_reachable && !member->ping.silence) send_ping(*member);
  return member->is_reachable && heartbeat.term() == term_;
}

void Membership::update_member(Member& member, const wire::Heartbeat& heartbeat) {
  if (detector_.record_echo(member, Time(heartbeat.echoed_stamp_us()), environment_.get_time())) {
    member.is_unprobed = false;
    member.are_copies_replaced = false;
    if (!std::exchange(member.is_reachable, true)) record_change();
  }
  const bool has_lost_messages = heartbeat.connection_loss_count() != member.connection_loss_count;
  const bool has_disk_changed = heartbeat.disk_error().empty() != member.disk_error.empty();
  member.connection_loss_count = heartbeat.connection_loss_count();
  member.needs_padded_ping |= has_lost_messages;
  member.disk_error = heartbeat.disk_error();
  member.disk_stall = std::clamp(Duration(heartbeat.disk_stall_us()), Duration(), kMaxDiskStall);
  member.is_compute_hung = heartbeat.is_compute_hung();
  member.has_slow_reads = heartbeat.has_slow_reads();
  if (!member.has_slow_reads) end_fault(member, FaultKind::kSlowReads);
  member.steal_fraction = std::min(heartbeat.steal_per_mille(), 1000U) / 1000.0;
  member.available_disk_bytes = heartbeat.available_disk_bytes();
  const Time now = environment_.get_time();
  const auto parse_delay = [](int64_t delay_us) {
    return std::clamp(Duration(delay_us), Duration(), kMaxDiskStall);
  };
  member.round_trip_delays.add_samples(now, parse_delay(heartbeat.round_trip_sum_us()),
                                       heartbeat.round_trip_count());
  if (heartbeat.write_delay_us() > 0)
    member.write_delays.add_samples(now, parse_delay(heartbeat.write_delay_us()), 1);
  if (has_lost_messages || has_disk_changed) {
    member.fault = member.disk_error.empty() ? "its connection was reset" : member.disk_error;
    start_session(member);
  }
  if (!member.is_quarantined())
    quarantines_.record_disk_stall(std::min(Duration(heartbeat.completed_disk_stall_us()), kMaxDiskStall));
}

void Membership::handle_connection_loss(const Address& address) {
  mark_unreachable(address, "the connection to it was lost", true);
}

void Membership::mark_unreachable(const Address& address, const std::string& reason, bool is_crash) {
  for (auto& [id, member] : members_) {
    if (member.address != address) continue;
    messenger_.close_streams(address);
    member.ping.silence.reset();
    member.is_unprobed = false;
    if (!std::exchange(member.is_reachable, false)) continue;
    spdlog::info("node {} is unreachable: {}", id, reason);
    member.fault = reason;
    member.crash_count += is_crash ? 1 : 0;
    if (is_crash && member.generation == 0 && environment_.get_time() >= member.generation_time + kSettleTime)
      ++idle_crash_count_;
    start_session(member);
  }
}

void Membership::check_members() {
  const Time now = environment_.get_time();
  // Time in which this process did not run is not held against the nodes.
  const Duration elapsed = std::min(now - std::exchange(check_time_, now), kMaxCountedTime);
  for (auto entry = members_.begin(); entry != members_.end();) {
    const Member& member = (entry++)->second;
    if (!member.is_reachable && now - member.heartbeat_time > kDepartureTime)
      departed_members_.insert(members_.extract(member.id));
  }
  if (term_ == 0) return;
  exclusions_.remove_expired_exclusions(now);
  update_contention(members_, now);
  for (const NodeId node : detector_.advance_time(elapsed)) handle_timeout(members_.at(node));
  for (const Quarantine& quarantine : quarantines_.advance_time(elapsed, now)) quarantine_node(quarantine);
  if (std::vector<NodeLink> links = links_.check_links(now); !links.empty())
    quarantine_link_ends(std::move(links));
  for (auto& [id, member] : members_) {
    if (detector_.is_ping_due(member, now)) send_ping(member);
    if (member.has_slow_reads && member.is_reachable) update_read_suspension(member);
    if (member.is_quarantined()) check_faults(member);
  }
}

void Membership::update_read_suspension(Member& member) {
  const auto is_other_failed_host = [&](const auto& entry) {
    return entry.second.host != member.host && !entry.second.can_serve_reads() &&
           !entry.second.are_copies_replaced;
  };
  const bool is_dispensable = std::ranges::none_of(members_, is_other_failed_host) &&
                              !list_placement_nodes([&](NodeId node) { return node != member.id; }).empty();
  if (!is_dispensable) return end_fault(member, FaultKind::kSlowReads);
  if (!member.faults.contains(FaultKind::kSlowReads))
    quarantine_node({member.id, "its disk reads too slowly", FaultKind::kSlowReads});
}

void Membership::handle_timeout(Member& member) {
  if (member.can_compute()) {
    // A node behind a saturated link answers as soon as it has no work, and would time out again with any.
    const Time now = environment_.get_time();
    member.faults[FaultKind::kSlowness] = {now, now + kMaxSlownessDuration};
  }
  mark_unreachable(member.address, fmt::format("no heartbeat for {:.2f} s",
                                               convert_to_seconds(member.ping.silence.value_or(0s))));
}

void Membership::end_fault(Member& member, FaultKind kind) {
  if (member.faults.erase(kind) > 0) record_change();
}

void Membership::check_faults(Member& member) {
  // A node that is out of service anyway gets no timeout for these.
  if (member.is_disk_hung()) member.faults.try_emplace(FaultKind::kHungDisk);
  if (member.is_compute_hung) member.faults.try_emplace(FaultKind::kHungComputation);
  for (auto entry = member.faults.begin(); entry != member.faults.end();) {
    auto& [kind, fault] = *entry++;
    if (environment_.get_time() >= fault.check_time && check_fault(member, kind, fault))
      end_fault(member, FaultKind(kind));
  }
}

bool Membership::check_fault(Member& member, FaultKind kind, Fault& fault) {
  switch (kind) {
    case FaultKind::kError:
    case FaultKind::kCrashLoop:
      return true;
    case FaultKind::kHungDisk:
      return !member.is_disk_hung();
    case FaultKind::kHungComputation:
      return !member.is_compute_hung;
    case FaultKind::kSlowReads:
      return false;
    case FaultKind::kFailedLink: {
      const Member& peer = *find_member(fault.peer.value());
      if (fault.has_passed_probe || !peer.can_compute() || swap_link_ends(member, peer.id)) return true;
      probe_link(member, peer, fault);
      return false;
    }
    case FaultKind::kSlowness:
      if (!member.is_reachable) return false;
      if (fault.has_passed_probe || environment_.get_time() >= fault.expiry || list_placement_nodes().empty())
        return true;
      probe_speed(member, fault);
      return false;
  }
  return true;
}

void Membership::probe_link(Member& member, const Member& peer, Fault& fault) {
  fault.check_time = environment_.get_time() + kLinkProbeInterval;
  if (!member.is_reachable) return;
  wire::Envelope probe;
  probe.set_probe_address(peer.address);
  messenger_.start_call(member.address, Channel::kControl, std::move(probe), nullptr, kMaxFailureTimeout,
                        [&member](const Reply& reply) {
                          if (!reply.is_failed() && member.faults.contains(FaultKind::kFailedLink))
                            member.faults.at(FaultKind::kFailedLink).has_passed_probe = true;
                        });
}

bool Membership::swap_link_ends(const Member& member, NodeId peer) {
  const auto is_partner = [&](const auto& entry) {
    const Member& other = entry.second;
    return other.host != member.host && other.is_reachable && other.disk_error.empty() &&
           (other.can_compute() || other.faults.contains(FaultKind::kFailedLink)) && other.id != peer &&
           !links_.is_suspected(member.id, other.id);
  };
  if (!member.is_reachable || !member.disk_error.empty() || !list_placement_nodes().empty() ||
      std::ranges::none_of(members_, is_partner))
    return false;
  for (const auto& [id, other] : members_) {
    if (other.can_compute() && links_.is_suspected(member.id, id))
      quarantine_node({id, fmt::format("the link between nodes {} and {} fails", id, member.id),
                       FaultKind::kFailedLink, member.id});
  }
  return true;
}

void Membership::probe_speed(Member& member, Fault& fault) {
  const Time start_time = environment_.get_time();
  if (member.round_trip_delays.get_sustained_delay(start_time) > kSlowRoundTripTime) return;
  wire::Envelope probe;
  probe.set_speed_probe_bytes(kProbeWriteBytes);
  fault.check_time = start_time + kMaxFailureTimeout + kSpeedProbeInterval;
  const auto accept_reply = [this, &member, start_time](const Reply& reply) {
    if (!member.faults.contains(FaultKind::kSlowness)) return;
    Fault& slowness = member.faults.at(FaultKind::kSlowness);
    const Time now = environment_.get_time();
    const Duration write_time =
        std::clamp(Duration(reply.response.write_time_us()), Duration(), kMaxDiskStall);
    slowness.has_passed_probe = !reply.is_failed() && write_time < kMaxProbeWriteTime &&
                                now - start_time - write_time < kMaxProbeTransferTime;
    slowness.check_time = slowness.has_passed_probe ? now : now + kSpeedProbeInterval;
  };
  messenger_.start_call(member.address, Channel::kBulk, std::move(probe),
                        share_bytes(Bytes(kProbePayloadBytes)), kMaxFailureTimeout, accept_reply);
}

void Membership::quarantine_node(const Quarantine& quarantine) {
  Member& member = edit_member(quarantine.node);
  const Duration duration = QuarantinePolicy::record_quarantine(member, environment_.get_time());
  spdlog::warn("quarantining node {} for {:.0f} s: {}", member.id, convert_to_seconds(duration),
               quarantine.reason);
  const Time now = environment_.get_time();
  member.faults[quarantine.kind] = {now + duration, now + kMaxSlownessDuration, quarantine.peer};
  member.fault = quarantine.reason;
  start_session(member);
}

void Membership::exclude_node(RunId run, NodeId node, const std::string& reason) {
  const Duration duration = exclusions_.add_exclusion(run, node, reason, environment_.get_time());
  spdlog::warn("excluding node {} from run {:016x} for {:.0f} s: {}", node, run, convert_to_seconds(duration),
               reason);
  Member& member = edit_member(node);
  member.fault = reason;
  start_session(member);
}

std::vector<PlannerNode> Membership::list_copy_targets() const {
  std::vector<PlannerNode> nodes = list_placement_nodes();
  const auto is_handing_over = [](const auto& entry) {
    return entry.second.is_leaving && entry.second.is_reachable;
  };
  if (!nodes.empty() || std::ranges::none_of(members_, is_handing_over)) return nodes;
  for (const auto& [id, member] : members_) {
    if (accepts_records(member)) nodes.push_back(make_planner_node(member));
  }
  return nodes;
}

std::vector<PlannerNode> Membership::list_run_nodes(RunId run,
                                                    const std::function<bool(NodeId)>& filter) const {
  const std::map<NodeId, std::string> exclusions = list_exclusions(run);
  return list_placement_nodes(
      [&](NodeId node) { return !exclusions.contains(node) && (!filter || filter(node)); });
}

void Membership::quarantine_link_ends(std::vector<NodeLink> links) {
  for (const NodeLink& link : links) links_.suspect_link(link, false);
  for (const Quarantine& quarantine :
       quarantines_.choose_link_ends(std::move(links), detector_.get_timeout(), environment_.get_time()))
    quarantine_node(quarantine);
}

void Membership::report_link_reset(const NodeLink& link) {
  if (quarantines_.record_link_reset(link, environment_.get_time())) quarantine_link_ends({link});
}

bool Membership::report_slow_link(const Quarantine& quarantine) {
  return record_slow_link(members_.at(quarantine.node), quarantine.reason, environment_.get_time());
}

void Membership::report_failed_call(const NodeLink& link) {
  links_.suspect_link(link, false);
  record_change();
}

void Membership::set_draining(std::span<const NodeId> nodes, std::set<NodeId> drained_nodes) {
  if (drained_nodes != drained_nodes_) {
    // A change makes all audits outdated, and the end of a drain normally affects no target.
    const auto list_target_ids = [this] {
      std::vector<NodeId> ids;
      for (const PlannerNode& node : list_copy_targets()) ids.push_back(node.id);
      return ids;
    };
    const std::vector<NodeId> previous_ids = list_target_ids();
    drained_nodes_ = std::move(drained_nodes);
    if (list_target_ids() != previous_ids) record_change();
  }
  if (std::ranges::equal(nodes, draining_nodes_)) return;
  draining_nodes_.assign(nodes.begin(), nodes.end());
  for (auto& [id, member] : members_)
    member.is_draining = member.is_leaving || std::ranges::count(nodes, id) != 0;
  record_change();
}

void Membership::record_full_replication() {
  for (auto& [id, member] : members_) member.are_copies_replaced = !member.is_reachable;
}

void Membership::record_read_duration(NodeId node, Duration duration) {
  if (duration < kLateReadDuration) return;
  Time& expiry = edit_member(node).late_read_expiry;
  expiry = std::max(expiry, environment_.get_time() + kLateReadAvoidanceFactor * duration);
}

bool Membership::has_late_reads(NodeId node) const {
  const Member* const member = find_member(node);
  return member != nullptr && environment_.get_time() < member->late_read_expiry;
}

std::vector<PlannerNode> Membership::list_placement_nodes(const std::function<bool(NodeId)>& filter) const {
  for (const bool includes_draining : {false, true}) {
    std::vector<PlannerNode> nodes;
    for (const auto& [id, member] : members_) {
      if (accepts_records(member) && !member.is_leaving && (includes_draining || !member.is_draining) &&
          (!filter || filter(id)))
        nodes.push_back(make_planner_node(member));
    }
    if (std::ranges::any_of(nodes, [&](const PlannerNode& node) { return node.host != nodes[0].host; }))
      return nodes;
  }
  return {};
}

const FailureDomains& Membership::get_failure_domains() const {
  if (!failure_domains_ || failure_domains_->first != version_)
    failure_domains_.emplace(version_, FailureDomains(list_placement_nodes()));
  return failure_domains_->second;
}

bool Membership::are_holders_separated(std::span<const RegionPlacement> regions) const {
  std::set<std::pair<NodeId, NodeId>> pairs;
  for (const RegionPlacement& region : regions) pairs.emplace(region.owner, region.replica);
  const auto describe_node = [this](NodeId node) {
    const Member& member = *find_member(node);
    return PlannerNode{.host = member.host, .zone = member.zone};
  };
  return std::ranges::all_of(pairs, [&](const auto& pair) {
    return get_failure_domains().are_separated(
        std::array{describe_node(pair.first), describe_node(pair.second)});
  });
}

std::vector<NodeId> Membership::list_reached_nodes() const {
  const Time now = environment_.get_time();
  std::vector<NodeId> nodes;
  for (const auto& [id, member] : members_) {
    if (term_ != 0 ? member.is_reachable : has_answered_probe(member, now)) nodes.push_back(id);
  }
  return nodes;
}

size_t Membership::count_running_nodes() const {
  return std::ranges::count_if(members_, [now = environment_.get_time()](const auto& entry) {
    return now - entry.second.heartbeat_time < 3 * kRegistrationTimeout;
  });
}

uint32_t Membership::count_hosts() const {
  std::set<std::string_view> hosts;
  for (const NodeId node : list_reached_nodes()) hosts.insert(members_.at(node).host);
  return hosts.size();
}

bool Membership::has_overdue_member() const {
  return std::ranges::any_of(members_, [now = environment_.get_time()](const auto& entry) {
    return entry.second.is_reachable && now - entry.second.heartbeat_time > kRegistrationTimeout;
  });
}

std::optional<Wait> Membership::find_registration_wait(uint32_t expected_count) const {
  const Time now = environment_.get_time();
  const Time deadline = std::max(first_registration_time_.value_or(now), term_time_) + kRegistrationTimeout;
  for (const auto& [id, member] : members_) {
    if (member.is_unprobed && (member.incarnation_time <= deadline || expected_count > 0))
      return Wait{WaitReason::kRegistration, id};
  }
  const bool have_registered =
      expected_count == 0
          ? now >= first_registration_time_.value_or(now) + kRegistrationTimeout
          : members_.size() >= expected_count || now - registration_time_ >= kExpectedNodeTimeout;
  return have_registered ? std::nullopt : std::optional(Wait{WaitReason::kRegistration});
}

}  // namespace throng
