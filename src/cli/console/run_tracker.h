#pragma once

#include <mutex>
#include <nlohmann/json.hpp>

#include "query/evacuation_report.h"
#include "query/run_forecast.h"
#include "runtime/process.h"

namespace throng {

/// The progress, expected end and outcome of one run, for its row in the console. It reads each tick's
/// summary once, and keeps no reader. Thread-safe.
class RunTracker {
 public:
  explicit RunTracker(std::string location) : location_(std::move(location)) {}

  /// The response of /console/runs/ID (docs/console.md).
  nlohmann::json read_progress();

 private:
  /// Of a live run.
  struct Totals {
    EvacuationReport report;
    RunForecast forecast;
    RemainingTimeEstimator estimator;
  };

  void update_progress(bool is_live);

  const std::string location_;
  std::mutex mutex_;
  std::optional<Totals> totals_;
  nlohmann::json progress_;
  bool is_live_ = false;
  bool is_finished_ = false;
  Clock::time_point update_time_;
};

}  // namespace throng
