#pragma once

#include <optional>

#include "protocol/environment.h"

namespace throng {

/// Calls for slices that start together and take about equally long, unless a solver's machine pauses.
class CallBatch {
 public:
  explicit CallBatch(Time start_time) : start_time_(start_time) {}

  void add_call() { ++call_count_; }

  void add_answer(Time now) {
    ++answer_count_;
    if (!median_duration_ && answer_count_ >= kMinAnswerCount && 2 * answer_count_ >= call_count_)
      median_duration_ = now - start_time_;
  }

  /// From when a call that has no answer is late; absent while too few have one to tell.
  std::optional<Time> find_late_time() const {
    if (!median_duration_) return std::nullopt;
    return start_time_ + kMinLateDuration + kLateDurationRatio * *median_duration_;
  }

 private:
  static constexpr size_t kMinAnswerCount = 4;
  static constexpr Duration kMinLateDuration = std::chrono::milliseconds(10);
  static constexpr int kLateDurationRatio = 3;

  Time start_time_;
  size_t call_count_ = 0;
  size_t answer_count_ = 0;
  std::optional<Duration> median_duration_;
};

}  // namespace throng
