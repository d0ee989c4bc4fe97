#include "protocol/coordinator/execution/crash_guard.h"

#include <spdlog/spdlog.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

/// From this round on, the next attempt avoids the nodes that have crashed, because the fault may be theirs.
constexpr size_t kFirstExcludingRound = 3;
/// From this round on the run pauses for the total duration of its attempts, times a factor that doubles. So
/// crashes at any rate that is independent of the run also occur during a pause.
constexpr size_t kFirstPausedRound = 5;
constexpr int kMaxPauseCount = 3;
/// Longer than the quarantine of a node in a crash loop, so that crashes for another cause are seen.
constexpr Duration kMinPause = 2 * timing::kMinQuarantine;
/// A recovery commits one tick before it computes at the full rate.
constexpr Tick kMinProgressTickCount = 3;

}  // namespace

void CrashGuard::check_nodes(Generation generation, std::span<const NodeId> needed_nodes, Tick tick_count,
                             Time now) {
  // A suspended run has neither checks nor idle nodes, so that time is no part of a pause.
  const Duration elapsed = std::min(now - std::exchange(check_time_, now), timing::kMaxCountedTime);
  tick_count_ = tick_count;
  if (!rounds_.entries.empty() && !participants_.empty()) rounds_.attempt_duration += elapsed;
  const uint64_t idle_crash_count = membership_.get_idle_crash_count();
  if (std::exchange(idle_crash_count_, idle_crash_count) != idle_crash_count && is_paused()) rounds_ = {};
  rounds_.remaining_pause -= std::min(elapsed, rounds_.remaining_pause);
  remove_surviving_processes();
  if (tick_count >= rounds_.first_tick_count + kMinProgressTickCount) rounds_ = {};
  if (std::exchange(generation_, generation) != generation) {
    participants_.clear();
    crashed_nodes_.clear();
  }
  if (generation == 0) return;
  for (const auto& [node, process_id] : take_halting_crashes()) {
    record_crash(node, process_id);
    pause_or_fail_run();
  }
  if (rounds_.entries.size() >= kFirstExcludingRound && tick_count == rounds_.last_tick_count)
    exclude_crashed_nodes();
  for (const auto& [id, member] : membership_.get_members()) {
    if (member.generation == generation && member.can_compute())
      participants_[id] = {member.crash_count, member.process_id,
                           std::ranges::binary_search(needed_nodes, id)};
  }
}

std::map<NodeId, uint64_t> CrashGuard::take_halting_crashes() {
  std::map<NodeId, uint64_t> crashes;
  std::map<NodeId, uint64_t> needed_crashes;
  std::set<std::string_view> surviving_hosts;
  const auto participants = std::exchange(participants_, {});
  for (const auto& [id, participant] : participants) {
    const Member& member = *membership_.find_member(id);
    if (member.crash_count != participant.crash_count) {
      crashed_nodes_.insert(id);
      crashes[id] = participant.process_id;
      if (participant.is_needed) needed_crashes[id] = participant.process_id;
    }
    if (!crashed_nodes_.contains(id)) surviving_hosts.insert(member.host);
  }
  if (surviving_hosts.size() >= 2) crashes = std::move(needed_crashes);
  if (crashes.empty()) return crashes;
  for (const auto& [id, participant] : participants)
    rounds_.crash_counts.try_emplace(id, participant.crash_count);
  return crashes;
}

void CrashGuard::record_crash(NodeId node, uint64_t process_id) {
  std::vector<CrashRound>& entries = rounds_.entries;
  if (entries.empty()) rounds_.first_tick_count = tick_count_;
  rounds_.last_tick_count = tick_count_;
  if (entries.empty() || entries.back().generation != generation_ ||
      entries.back().process_ids.contains(node))
    entries.push_back({generation_});
  entries.back().process_ids[node] = process_id;
}

void CrashGuard::remove_surviving_processes() {
  for (CrashRound& round : rounds_.entries) {
    std::erase_if(round.process_ids, [this](const auto& entry) {
      const Member& member = *membership_.find_member(entry.first);
      return member.is_reachable && member.process_id == entry.second;
    });
  }
  if (std::erase_if(rounds_.entries, [](const CrashRound& round) { return round.process_ids.empty(); }) == 0)
    return;
  if (is_paused()) --rounds_.pause_count;
  rounds_.remaining_pause = {};
  if (rounds_.entries.empty()) rounds_ = {};
}

std::set<NodeId> CrashGuard::list_crashed_nodes() const {
  std::set<NodeId> nodes;
  for (const CrashRound& round : rounds_.entries) {
    for (const auto& [node, process_id] : round.process_ids) nodes.insert(node);
  }
  return nodes;
}

void CrashGuard::exclude_crashed_nodes() {
  std::set<NodeId> nodes = list_crashed_nodes();
  // The first crash ends an attempt, so that those just after it are in no round.
  for (const auto& [node, crash_count] : rounds_.crash_counts) {
    if (membership_.find_member(node)->crash_count != crash_count) nodes.insert(node);
  }
  if (membership_.list_run_nodes(run_, [&](NodeId node) { return !nodes.contains(node); }).empty()) return;
  for (const NodeId node : nodes) {
    const Member& member = *membership_.find_member(node);
    if (member.generation == generation_ && member.can_compute() &&
        !membership_.list_exclusions(run_).contains(node))
      membership_.exclude_node(run_, node, "its process ended in an attempt to compute the same tick");
  }
}

void CrashGuard::pause_or_fail_run() {
  const size_t round_count = rounds_.entries.size();
  if (round_count < kFirstPausedRound || is_paused() || list_crashed_nodes().size() == 1) return;
  if (rounds_.pause_count == kMaxPauseCount) {
    error_ = fmt::format(
        "a node's process ended in each of {} attempts to compute the next ticks, last that of node {}, and "
        "none ended between the attempts; the run may need more nodes or more memory",
        round_count, rounds_.entries.back().process_ids.begin()->first);
    return;
  }
  rounds_.remaining_pause = std::max(kMinPause, rounds_.attempt_duration) * (1 << rounds_.pause_count++);
  spdlog::warn("nodes crashed in {} attempts in a row; pausing the run for {:.0f} s", round_count,
               convert_to_seconds(rounds_.remaining_pause));
}

}  // namespace throng
