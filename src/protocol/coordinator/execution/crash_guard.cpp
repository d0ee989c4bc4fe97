#include "protocol/coordinator/execution/crash_guard.h"

#include <spdlog/spdlog.h>

namespace throng {
namespace {

using namespace std::chrono_literals;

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

void CrashGuard::check_nodes(Generation generation, Tick tick_count, Time now) {
  if (const Time previous_time = std::exchange(check_time_, now); rounds_.count > 0 && !crash_counts_.empty())
    rounds_.attempt_duration += now - previous_time;
  if (now < settle_time_) {
    settled_crash_count_ = count_crashes();
  } else if (is_paused(now) && count_crashes() != settled_crash_count_) {
    rounds_ = {};
    pause_end_ = now;
  }
  if (generation == 0) return crash_counts_.clear();
  std::erase_if(crash_counts_, [&](const auto& entry) {
    const Member& member = *membership_.find_member(entry.first);
    const bool has_crashed = member.crash_count != entry.second;
    if (has_crashed) record_crash(member.id, generation, tick_count, now);
    return has_crashed || member.generation != generation;
  });
  for (const auto& [id, member] : membership_.get_members()) {
    if (member.generation == generation && member.can_compute())
      crash_counts_.try_emplace(id, member.crash_count);
  }
}

void CrashGuard::record_crash(NodeId node, Generation generation, Tick tick_count, Time now) {
  if (tick_count >= rounds_.tick_count + kMinProgressTickCount) rounds_ = {};
  rounds_.tick_count = tick_count;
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
