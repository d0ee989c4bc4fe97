#include "protocol/coordinator/execution/crash_guard.h"

#include <spdlog/spdlog.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

/// From this round on, the next attempt avoids the nodes that have crashed, because the fault may be theirs.
constexpr int kFirstExcludingRound = 3;
/// From this round on the run pauses for the total duration of its attempts, times a factor that doubles. So
/// crashes at any rate that is independent of the run also occur during a pause.
constexpr int kFirstPausedRound = 5;
constexpr int kMaxPauseCount = 3;
/// Longer than the quarantine of a node in a crash loop, so that crashes for another cause are seen.
constexpr Duration kMinPause = 2 * timing::kMinQuarantine;
/// A recovery commits one tick before it computes at the full rate.
constexpr Tick kMinProgressTickCount = 3;
constexpr Duration kSettleTime = 1s;

}  // namespace

void CrashGuard::check_nodes(Generation generation, std::span<const NodeId> needed_nodes, Tick tick_count,
                             Time now) {
  if (const Time previous_time = std::exchange(check_time_, now); rounds_.count > 0 && !participants_.empty())
    rounds_.attempt_duration += now - previous_time;
  if (now < settle_time_) {
    settled_crash_count_ = count_crashes();
  } else if (is_paused(now) && count_crashes() != settled_crash_count_) {
    rounds_ = {};
    pause_end_ = now;
  }
  if (tick_count >= rounds_.first_tick_count + kMinProgressTickCount) rounds_ = {};
  if (std::exchange(generation_, generation) != generation) {
    participants_.clear();
    crashed_nodes_.clear();
  }
  if (generation == 0) return;
  for (const NodeId node : take_halting_crashes()) record_crash(node, generation, tick_count, now);
  if (rounds_.count >= kFirstExcludingRound && tick_count == rounds_.last_tick_count) exclude_crashed_nodes();
  for (const auto& [id, member] : membership_.get_members()) {
    if (member.generation == generation && member.can_compute())
      participants_[id] = {member.crash_count, std::ranges::binary_search(needed_nodes, id)};
  }
}

std::vector<NodeId> CrashGuard::take_halting_crashes() {
  std::vector<NodeId> nodes;
  std::vector<NodeId> needed_nodes;
  std::set<std::string_view> surviving_hosts;
  for (const auto& [id, participant] : std::exchange(participants_, {})) {
    const Member& member = *membership_.find_member(id);
    if (member.crash_count != participant.crash_count) {
      crashed_nodes_.insert(id);
      nodes.push_back(id);
      if (participant.is_needed) needed_nodes.push_back(id);
    }
    if (!crashed_nodes_.contains(id)) surviving_hosts.insert(member.host);
  }
  return surviving_hosts.size() < 2 ? nodes : needed_nodes;
}

void CrashGuard::exclude_crashed_nodes() {
  if (membership_.list_placement_nodes([this](NodeId node) { return !rounds_.nodes.contains(node); }).empty())
    return;
  for (const NodeId node : rounds_.nodes) {
    const Member& member = *membership_.find_member(node);
    if (member.generation == generation_ && member.can_compute())
      membership_.quarantine_node({node, "its process ended in an attempt to compute the same tick"});
  }
}

void CrashGuard::record_crash(NodeId node, Generation generation, Tick tick_count, Time now) {
  if (rounds_.count == 0) rounds_.first_tick_count = tick_count;
  rounds_.last_tick_count = tick_count;
  if (std::exchange(rounds_.generation, generation) != generation || rounds_.round_nodes.contains(node)) {
    ++rounds_.count;
    rounds_.round_nodes.clear();
  }
  rounds_.round_nodes.insert(node);
  rounds_.nodes.insert(node);
  if (rounds_.count < kFirstPausedRound || rounds_.nodes.size() == 1 || is_paused(now)) return;
  if (rounds_.pause_count == kMaxPauseCount) {
    error_ = fmt::format(
        "a node's process ended in each of {} attempts to compute the next ticks, last that of node {}, and "
        "none ended between the attempts; the run may need more nodes or more memory",
        rounds_.count, node);
    return;
  }
  const Duration pause = std::max(kMinPause, rounds_.attempt_duration) * (1 << rounds_.pause_count++);
  spdlog::warn("nodes crashed in {} attempts in a row; pausing the run for {:.0f} s", rounds_.count,
               convert_to_seconds(pause));
  pause_end_ = now + pause;
  settle_time_ = now + kSettleTime;
}

uint64_t CrashGuard::count_crashes() const {
  uint64_t count = 0;
  for (const auto& [id, member] : membership_.get_members()) count += member.crash_count;
  return count;
}

}  // namespace throng
