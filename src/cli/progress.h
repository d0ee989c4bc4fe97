#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "query/run_forecast.h"

namespace throng {

/// Text on standard error: one rewritten line on a terminal, otherwise a line every few seconds.
class StatusLine {
 public:
  StatusLine();

  /// Whether the text is old enough to be replaced.
  bool is_due() const;
  void print_text(const std::string& text, bool is_last);

 private:
  bool is_terminal_;
  std::chrono::steady_clock::time_point print_time_ = std::chrono::steady_clock::now();
};

/// Shows a run's progress in a StatusLine.
class ProgressLine {
 public:
  /// Prints the last state that update_progress received.
  ~ProgressLine();

  /// Cheap enough to call for every tick. A `region_count` of zero is not shown.
  void update_progress(Tick tick, uint64_t agent_count, size_t region_count,
                       const std::optional<RunForecast>& forecast);

 private:
  using Clock = std::chrono::steady_clock;
  struct Sample {
    Clock::time_point time;
    Tick tick = 0;
    uint64_t agent_count = 0;
    size_t region_count = 0;
  };

  /// In ticks per second, from `start` to the latest sample.
  double measure_rate(const Sample& start) const;
  /// The latest sample, with the rate since `start`.
  std::string format_sample(const Sample& start, const std::string& forecast_text) const;
  std::string format_forecast(const RunForecast& forecast) const;

  StatusLine line_;
  std::optional<Sample> first_;
  Sample printed_;
  Sample latest_;
  /// The printed samples whose rate the forecast uses.
  std::deque<Sample> recent_samples_;
};

class ReferenceSimulation;

/// Shows the progress of each tick that it is called with, and keeps the run in `directory` locked, so that
/// it is known to be live.
std::function<void(const ReferenceSimulation&)> make_progress_observer(
    const std::filesystem::path& directory);

}  // namespace throng
