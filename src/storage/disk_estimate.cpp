#include "storage/disk_estimate.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>

#include "storage/density.h"

namespace throng {
namespace {

/// A snapshot is as large as 15 deltas, so a shorter interval would save little or nothing.
constexpr Tick kMinRetentionIntervalTicks = 50;
/// Of one copy. Large runs store 0.5 to 1.0 bytes per agent-step, and 11 to 15 per agent in a snapshot with
/// its density.
constexpr double kBytesPerAgentStep = 1.2;
constexpr double kSnapshotBytesPerAgent = 15;
/// Small runs have small regions, whose directory entries add up to this much for their first agents.
constexpr double kSmallRunBytesPerAgentStep = 1.5;
constexpr double kSmallRunAgentCount = 20'000;
/// The history and the headers of frames.
constexpr double kBytesPerTick = 500;
/// How long the average agent of a city is on its way; the benchmark metro has 25 to 35.
constexpr Tick kTypicalMinutes = 30;
constexpr Tick kTypicalTickCount = kTypicalMinutes * 60 * kTicksPerSecond;

std::string format_size(double bytes) {
  if (bytes >= 1e12) return fmt::format("{:.1f} TB", bytes / 1e12);
  return bytes >= 1e9 ? fmt::format("{:.1f} GB", bytes / 1e9) : fmt::format("{:.1f} MB", bytes / 1e6);
}

}  // namespace

Retention choose_retention(const Catalog& catalog, Tick recent_tick_count) {
  if (recent_tick_count == 0) return {};
  return {recent_tick_count,
          std::max(choose_density_grid(catalog).interval_ticks, kMinRetentionIntervalTicks)};
}

DiskEstimate::DiskEstimate(const Catalog& catalog, Tick recent_tick_count, int copy_count)
    : retention_(choose_retention(catalog, recent_tick_count)),
      agent_count_(static_cast<double>(catalog.count_agents())),
      copy_count_(copy_count) {}

double DiskEstimate::estimate_bytes(Tick tick_count) const {
  double whole_tick_count = tick_count;
  double snapshot_count = 1;
  if (const double interval = retention_.interval_ticks; interval != 0) {
    // Whole segments are removed, an interval at a time, so up to twice the recent ticks remain.
    whole_tick_count = std::min(whole_tick_count, 2 * (retention_.recent_tick_count + interval));
    snapshot_count += tick_count / interval;
  }
  const double bytes_per_agent =
      whole_tick_count * kBytesPerAgentStep + snapshot_count * kSnapshotBytesPerAgent;
  const double small_run_bytes =
      whole_tick_count * std::min(agent_count_, kSmallRunAgentCount) * kSmallRunBytesPerAgentStep;
  return copy_count_ * (agent_count_ * bytes_per_agent + small_run_bytes + tick_count * kBytesPerTick);
}

void DiskEstimate::log_estimate(Tick last_tick, std::optional<double> available_bytes) const {
  // The records grow with the agent-steps, and hardly with the ticks in which few agents are left.
  const double bytes = estimate_bytes(std::min(last_tick, kTypicalTickCount));
  const std::string typical_text = last_tick <= kTypicalTickCount
                                       ? ""
                                       : fmt::format(", and about {} if the average agent takes {} minutes",
                                                     format_size(bytes), kTypicalMinutes);
  const std::string text = fmt::format("disk: up to {} for {} ticks{}; {} is free",
                                       format_size(estimate_bytes(last_tick)), last_tick, typical_text,
                                       available_bytes ? format_size(*available_bytes) : "an unknown amount");
  if (!available_bytes || bytes <= *available_bytes) return spdlog::info("{}", text);
  Tick fitting_tick_count = 0;
  for (Tick step = std::bit_floor(last_tick); step > 0; step /= 2) {
    if (estimate_bytes(fitting_tick_count + step) <= *available_bytes) fitting_tick_count += step;
  }
  spdlog::warn("{}, enough for at least {} ticks. {}", text, fitting_tick_count,
               copy_count_ == 1
                   ? "--digests-only stores no states"
                   : "On a full disk the run halts until there is space; --retain-ticks stores less");
}

}  // namespace throng
