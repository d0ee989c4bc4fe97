#include "partition/speed_estimator.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

namespace throng {
namespace {

constexpr size_t kMinSampleCount = 4;
constexpr size_t kMaxSampleCount = 30;
/// Below this cost per tick, the time is mostly fixed overhead.
constexpr uint64_t kMinSampleCost = 100'000;
/// A node that lost all of its work for being slow gets another trial after this many report intervals.
constexpr Tick kSampleLifetimeIntervals = 120;
/// Each count of consecutive samples that all differ from the estimate by its ratio replaces all earlier
/// ones.
constexpr std::array<std::pair<ptrdiff_t, double>, 3> kStepChanges = {{{2, 6}, {4, 2.5}, {10, 1.5}}};
/// A pause counts up to this multiple of the median sample.
constexpr double kMaxSampleRatio = 3;
/// The median of the last samples replaces the estimate while it is this much slower.
constexpr ptrdiff_t kRecentSampleCount = 3;
constexpr double kMinSlowdownRatio = 1.1;
constexpr double kMinRelativeChange = 0.02;

}  // namespace

std::optional<double> measure_speed(const LoadReport& report) {
  if (report.completed_cost < kMinSampleCost * report.interval_ticks || report.busy_time_us == 0)
    return std::nullopt;
  return static_cast<double>(report.completed_cost) / static_cast<double>(report.busy_time_us);
}

void SpeedEstimator::add_report(const LoadReport& report) {
  const std::optional<double> speed = measure_speed(report);
  if (!speed) return;
  if (report.tick > expiry_tick_) *this = {};
  expiry_tick_ = report.tick + kSampleLifetimeIntervals * report.interval_ticks;
  samples_.push_back(1 / *speed);
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();

  for (const auto& [count, ratio] : kStepChanges) {
    if (time_per_cost_ == 0 || std::ssize(samples_) <= count) break;
    const auto [low, high] =
        std::ranges::minmax(std::ranges::subrange(samples_.end() - count, samples_.end()));
    if (low <= time_per_cost_ * ratio && high >= time_per_cost_ / ratio) continue;
    time_per_cost_ = low > time_per_cost_ ? low : high;
    samples_.erase(samples_.begin(), samples_.end() - count);
  }
  if (samples_.size() < kMinSampleCount) return;

  // The mean counts recurring pauses. One alone is no property of the node.
  std::vector<double> sorted(samples_.begin(), samples_.end());
  std::ranges::sort(sorted);
  sorted.pop_back();
  const auto count = static_cast<double>(sorted.size());
  const double max_sample = kMaxSampleRatio * sorted[sorted.size() / 2];
  for (double& sample : sorted) sample = std::min(sample, max_sample);
  const double mean = std::accumulate(sorted.begin(), sorted.end(), 0.0) / count;
  // About two standard errors, from the interquartile range.
  const double noise = 1.5 * (sorted[3 * sorted.size() / 4] - sorted[sorted.size() / 4]) / std::sqrt(count);
  if (time_per_cost_ == 0 || std::abs(mean - time_per_cost_) > std::max(noise, kMinRelativeChange * mean)) {
    time_per_cost_ = mean;
  }
}

std::optional<double> SpeedEstimator::get_speed(Tick tick) const {
  if (time_per_cost_ == 0 || tick > expiry_tick_) return std::nullopt;
  // The slowest node sets the rate, so a slowdown counts sooner than a recovery.
  if (std::ssize(samples_) < kRecentSampleCount) return 1 / time_per_cost_;
  std::vector<double> recent(samples_.end() - kRecentSampleCount, samples_.end());
  std::ranges::sort(recent);
  const double recent_time = recent[recent.size() / 2];
  return 1 / (recent_time > kMinSlowdownRatio * time_per_cost_ ? recent_time : time_per_cost_);
}

bool SpeedEstimator::is_steadily_below(double speed) const {
  return samples_.size() >= kMinSampleCount &&
         *std::min_element(samples_.end() - kMinSampleCount, samples_.end()) * speed > 1;
}

}  // namespace throng
