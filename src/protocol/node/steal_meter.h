#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "protocol/common/scheduler.h"

namespace throng {

/// Measures the recent fraction of the time for which the hypervisor has withheld this machine's processors.
class StealMeter {
 public:
  double measure_fraction(Environment& environment) {
    const Time now = environment.get_time();
    if (sample_time_ && now < *sample_time_ + kMinSampleInterval) return fraction_;
    const Duration stolen_time = environment.get_stolen_time();
    if (sample_time_) {
      const double seconds = convert_to_seconds(now - *sample_time_);
      fraction_ = std::lerp(std::clamp(convert_to_seconds(stolen_time - stolen_time_) / seconds, 0.0, 1.0),
                            fraction_, std::exp(-seconds / kSmoothingSeconds));
    }
    sample_time_ = now;
    stolen_time_ = stolen_time;
    return fraction_;
  }

 private:
  static constexpr Duration kMinSampleInterval = std::chrono::milliseconds(250);
  static constexpr double kSmoothingSeconds = 2.5;

  std::optional<Time> sample_time_;
  Duration stolen_time_{};
  double fraction_ = 0;
};

}  // namespace throng
