#pragma once

#include "protocol/common/scheduler.h"

namespace throng {

/// Detects a task of Executor::kCompute that is blocked or does not end, while the event loop still answers.
/// Each timeout doubles after it has expired, so that work which is only slow finishes eventually.
class ComputeWatchdog {
 public:
  explicit ComputeWatchdog(Environment& environment) : environment_(environment), scheduler_(environment) {
    scheduler_.defer_call([this] { check_task(); });
  }

  bool is_hung() const { return blocked_time_ >= blocked_timeout_ || task_time_ >= task_timeout_; }

 private:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(500);

  /// Counts checks instead of reading the clock, so that a pause of the whole process does not count.
  void check_task() {
    const std::optional<ComputeTask> previous = std::exchange(task_, environment_.get_compute_task());
    const bool is_same_task = previous && task_ && previous->number == task_->number;
    const bool is_blocked = is_same_task && previous->cpu_time == task_->cpu_time;
    if (!is_blocked && blocked_time_ >= blocked_timeout_) blocked_timeout_ *= 2;
    if (!is_same_task && task_time_ >= task_timeout_) task_timeout_ *= 2;
    blocked_time_ = is_blocked ? blocked_time_ + kCheckInterval : Duration();
    task_time_ = is_same_task ? task_time_ + kCheckInterval : Duration();
    scheduler_.start_timer(kCheckInterval, [this] { check_task(); });
  }

  Environment& environment_;
  std::optional<ComputeTask> task_;
  /// For how long the task has used no processor time, and for how long it has run.
  Duration blocked_time_{};
  Duration task_time_{};
  Duration blocked_timeout_ = std::chrono::seconds(3);
  Duration task_timeout_ = std::chrono::minutes(10);
  Scheduler scheduler_;
};

}  // namespace throng
