#pragma once

#include <deque>
#include <optional>

#include "partition/load_report.h"

namespace throng {

/// Cost per microsecond; absent if `report` has too little work to measure.
std::optional<double> measure_speed(const LoadReport& report);

/// Estimates one node's speed from its reports. The estimate counts recurring pauses, ignores a single one
/// and changes within the noise, and follows a sixfold lasting change within two reports, and any lasting
/// slowdown too.
class SpeedEstimator {
 public:
  void add_report(const LoadReport& report);

  /// Cost per microsecond; absent when no recent report had enough work to measure.
  std::optional<double> get_speed(Tick tick) const;

  /// Whether each of the last few reports measured less than `speed`.
  bool is_steadily_below(double speed) const;

 private:
  /// Microseconds per cost, oldest first.
  std::deque<double> samples_;
  double time_per_cost_ = 0;
  /// The last tick for which the samples are valid.
  Tick expiry_tick_ = 0;
};

}  // namespace throng
