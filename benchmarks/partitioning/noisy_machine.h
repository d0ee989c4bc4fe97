#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <random>
#include <utility>
#include <vector>

namespace throng {

/// A two-core virtual machine on a shared host, in virtual time. The constants are fitted to the traces of
/// journal/imbalance.md. Times are in seconds, and never decrease between the calls of one method.
class NoisyMachine {
 public:
  static constexpr uint32_t kThreadCount = 2;

  /// `noise` scales all differences and pauses; 1 is like the measured machines.
  NoisyMachine(uint64_t seed, double noise) : random_(seed), noise_(noise) {
    base_slowdown_ = std::exp(noise * kMachineDeviation * draw_normal());
    steal_ratio_ = noise * kStealRatio * std::exp(draw_normal() / 2);
    for (double& deviation : deviations_) deviation = draw_normal();
    for (double time = -kMaxTime; noise > 0 && time < kMaxTime;) {
      const double start_time = time + draw_exponential(kMeanQuietDuration);
      time = start_time + draw_exponential(kMeanContendedDuration);
      if (time > -kExclusionDuration) contended_periods_.emplace_back(start_time, time);
    }
  }

  double get_base_slowdown() const { return base_slowdown_; }

  /// Whether the leader would treat it as contended at `time`.
  bool is_excluded(double time) const {
    return std::ranges::any_of(contended_periods_, [&](const auto& period) {
      return time >= period.first + kDetectionDelay && period.second > period.first + kDetectionDelay &&
             time < std::max(period.second, period.first + kExclusionDuration);
    });
  }

  /// The wall time of work of `cost` that starts at `time`.
  double draw_work_time(double time, double cost) {
    const double elapsed_time = time - std::exchange(time_, time);
    double deviation = 0;
    for (size_t index = 0; index < deviations_.size(); ++index) {
      const double memory = std::exp(-elapsed_time / kSpeedMemories.at(index));
      deviations_.at(index) = memory * deviations_.at(index) + std::sqrt(1 - memory * memory) * draw_normal();
      deviation += kSpeedDeviation * deviations_.at(index);
    }
    const double run_time =
        kSecondsPerCost * cost / kThreadCount * base_slowdown_ * std::exp(noise_ * deviation);
    double work_time = run_time;
    for (double next = draw_exponential(kMeanPause); next < get_steal_ratio() * run_time;
         next += draw_exponential(kMeanPause))
      work_time += draw_exponential(kMeanPause);
    return work_time;
  }

  /// The time that the machine takes to run again when a message arrives.
  double draw_wake_time() {
    const double ratio = get_steal_ratio();
    return std::bernoulli_distribution(ratio / (1 + ratio))(random_) ? draw_exponential(kMeanPause) : 0;
  }

  double draw_exponential(double mean) { return std::exponential_distribution(1 / mean)(random_); }

 private:
  static constexpr double kSecondsPerCost = 0.9e-9;
  /// Of the logarithm: between machines, and of one machine over each of two time scales.
  static constexpr double kMachineDeviation = 0.11;
  static constexpr double kSpeedDeviation = 0.09;
  static constexpr std::array kSpeedMemories = {0.15, 3.0};
  /// Stolen and preempted time over run time.
  static constexpr double kStealRatio = 0.08;
  static constexpr double kContendedStealRatio = 0.4;
  static constexpr double kMeanPause = 0.012;
  static constexpr double kMeanQuietDuration = 150;
  static constexpr double kMeanContendedDuration = 12;
  static constexpr double kDetectionDelay = 2;
  static constexpr double kExclusionDuration = 24;
  static constexpr double kMaxTime = 3600;

  double draw_normal() { return std::normal_distribution()(random_); }

  double get_steal_ratio() const {
    const bool is_contended = std::ranges::any_of(contended_periods_, [&](const auto& period) {
      return time_ >= period.first && time_ < period.second;
    });
    return steal_ratio_ + (is_contended ? noise_ * kContendedStealRatio : 0);
  }

  std::mt19937_64 random_;
  double noise_;
  double base_slowdown_;
  double steal_ratio_;
  std::vector<std::pair<double, double>> contended_periods_;
  double time_ = 0;
  std::array<double, kSpeedMemories.size()> deviations_{};
};

}  // namespace throng
