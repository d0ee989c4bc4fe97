#include "query/run_forecast.h"

#include <algorithm>

namespace throng {
namespace {

/// The first agents leave more slowly than the rest.
constexpr double kMinForecastShare = 0.1;
/// The rate is that of this share of the elapsed time.
constexpr double kRateWindowShare = 0.1;
/// A last tick within this multiple of the present one is taken as the end, even without a rate.
constexpr uint64_t kNearLastTickFactor = 10;

}  // namespace

void RunForecast::add_summary(const TickSummary& summary) {
  removal_count_ += summary.tally.removal_count;
  trapped_count_ = summary.tally.trapped_count;
  if (tick_count_++ % kTicksPerSecond == 0) removal_counts_.push_back(removal_count_);
}

std::optional<RunForecast::End> RunForecast::predict_end() const {
  if (removal_counts_.size() < 2) return std::nullopt;
  const Tick tick = tick_count_ - 1;
  const size_t window_seconds =
      1 + static_cast<size_t>(kRateWindowShare * static_cast<double>(removal_counts_.size() - 2));
  const double removals_per_tick =
      static_cast<double>(removal_counts_.back() -
                          removal_counts_[removal_counts_.size() - 1 - window_seconds]) /
      static_cast<double>(window_seconds * kTicksPerSecond);
  const bool has_rate =
      removals_per_tick > 0 &&
      static_cast<double>(removal_count_) >= kMinForecastShare * static_cast<double>(scheduled_count_);
  if (!has_rate && last_tick_ > kNearLastTickFactor * tick) return std::nullopt;
  const auto remaining_count = static_cast<double>(scheduled_count_ - removal_count_ - trapped_count_);
  const double possible_count = removals_per_tick * (last_tick_ - tick);
  if (possible_count < remaining_count) return End{last_tick_, possible_count / remaining_count};
  return End{tick + static_cast<Tick>(remaining_count > 0 ? remaining_count / removals_per_tick : 0), 1};
}

std::optional<Tick> RunForecast::predict_full_disk(double bytes_per_tick, double available_bytes) const {
  const std::optional<End> end = predict_end();
  if (!end) return std::nullopt;
  const Tick tick = tick_count_ - 1;
  if (bytes_per_tick * (end->tick - tick) * end->get_mean_load_share() <= available_bytes)
    return std::nullopt;
  return tick + static_cast<Tick>(available_bytes / bytes_per_tick);
}

}  // namespace throng
