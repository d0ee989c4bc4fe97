#include "partition/speed_estimator.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace throng {
namespace {

constexpr size_t kMinSampleCount = 4;
constexpr size_t kMaxSampleCount = 16;
/// Below this cost per tick, the time is mostly fixed overhead.
constexpr uint64_t kMinSampleCost = 100'000;
/// A node that lost all of its work for being slow gets another trial after this many report intervals.
constexpr Tick kSampleLifetimeIntervals = 120;
/// Two consecutive samples this far from the estimate replace all earlier ones.
constexpr double kStepChangeRatio = 3;
constexpr double kMinRelativeChange = 0.02;

}  // namespace

void SpeedEstimator::add_report(const LoadReport& report) {
  if (report.completed_cost < kMinSampleCost * report.interval_ticks || report.busy_time_us == 0) return;
  if (report.tick > expiry_tick_) *this = {};
  expiry_tick_ = report.tick + kSampleLifetimeIntervals * report.interval_ticks;
  samples_.push_back(static_cast<double>(report.busy_time_us) / static_cast<double>(report.completed_cost));
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();

  if (time_per_cost_ > 0) {
    const auto [low, high] = std::minmax(samples_.end()[-1], samples_.end()[-2]);
    if (low > time_per_cost_ * kStepChangeRatio || high < time_per_cost_ / kStepChangeRatio) {
      time_per_cost_ = low > time_per_cost_ ? low : high;
      samples_.erase(samples_.begin(), samples_.end() - 2);
    }
  }
  if (samples_.size() < kMinSampleCount) return;

  std::vector<double> sorted(samples_.begin(), samples_.end());
  std::ranges::sort(sorted);
  const size_t trimmed_count = sorted.size() / 4;
  const auto middle = std::span(sorted).subspan(trimmed_count, sorted.size() - 2 * trimmed_count);
  const double mean = std::accumulate(middle.begin(), middle.end(), 0.0) / static_cast<double>(middle.size());
  // About two standard errors, from the interquartile range.
  const double noise = 2 * (middle.back() - middle.front()) / std::sqrt(static_cast<double>(sorted.size()));
  if (time_per_cost_ == 0 || std::abs(mean - time_per_cost_) > std::max(noise, kMinRelativeChange * mean)) {
    time_per_cost_ = mean;
  }
}

std::optional<double> SpeedEstimator::get_speed(Tick tick) const {
  if (time_per_cost_ == 0 || tick > expiry_tick_) return std::nullopt;
  return 1 / time_per_cost_;
}

bool SpeedEstimator::is_steadily_below(double speed) const {
  return samples_.size() >= kMinSampleCount &&
         *std::min_element(samples_.end() - kMinSampleCount, samples_.end()) * speed > 1;
}

}  // namespace throng
