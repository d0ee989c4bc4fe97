#pragma once

#include <algorithm>

#include "protocol/common/scheduler.h"

namespace throng {

/// Detects a task of one executor that is blocked or does not end, while the event loop still answers.
/// Each timeout doubles after it has expired, so that work which is only slow finishes eventually.
class ComputeWatchdog {
 public:
  explicit ComputeWatchdog(Environment& environment, Executor executor = Executor::kCompute)
      : environment_(environment),
        executor_(executor),
        blocked_timeout_(executor == Executor::kCompute ? kComputeTimeout : kBackgroundTimeout),
        cpu_timeout_(executor == Executor::kTables ? kTableCpuTimeout : Duration::max()),
        scheduler_(environment) {
    scheduler_.defer_call([this] { check_task(); });
  }

  bool is_hung() const {
    return blocked_time_ >= blocked_timeout_ || task_time_ >= task_timeout_ || cpu_time_ >= cpu_timeout_;
  }
  /// For how long the hung task has run; zero unless is_hung.
  Duration get_hang_time() const { return is_hung() ? task_time_ : Duration(); }

 private:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(500);
  static constexpr Duration kComputeTimeout = std::chrono::seconds(3);
  /// The other executors wait for the disk or have a low priority, so they get no processor time for longer.
  static constexpr Duration kBackgroundTimeout = std::chrono::seconds(30);
  /// A table takes milliseconds, and its run stops without it.
  static constexpr Duration kTableCpuTimeout = std::chrono::seconds(20);

  /// Counts checks instead of reading the clock, so that a pause of the whole process does not count.
  void check_task() {
    const std::optional<ComputeTask> previous =
        std::exchange(task_, environment_.get_compute_task(executor_));
    const bool is_same_task = previous && task_ && previous->number == task_->number;
    const bool is_blocked = is_same_task && previous->cpu_time == task_->cpu_time;
    if (!is_blocked && blocked_time_ >= blocked_timeout_) blocked_timeout_ *= 2;
    if (!is_same_task && task_time_ >= task_timeout_) task_timeout_ *= 2;
    if (!is_same_task && cpu_time_ >= cpu_timeout_) cpu_timeout_ *= 2;
    cpu_time_ = is_same_task ? cpu_time_ + std::min(task_->cpu_time - previous->cpu_time, kCheckInterval)
                             : Duration();
    blocked_time_ = is_blocked ? blocked_time_ + kCheckInterval : Duration();
    task_time_ = is_same_task ? task_time_ + kCheckInterval : Duration();
    scheduler_.start_timer(kCheckInterval, [this] { check_task(); });
  }

  Environment& environment_;
  const Executor executor_;
  std::optional<ComputeTask> task_;
  /// For how long the task has used no processor time, and for how long it has run.
  Duration blocked_time_{};
  Duration task_time_{};
  /// Its processor time, of which several threads count as one.
  Duration cpu_time_{};
  Duration blocked_timeout_;
  Duration cpu_timeout_;
  Duration task_timeout_ = std::chrono::minutes(10);
  Scheduler scheduler_;
};

/// A ComputeWatchdog for each executor.
class ProcessWatchdog {
 public:
  explicit ProcessWatchdog(Environment& environment)
      : compute_(environment),
        tables_(environment, Executor::kTables),
        searches_(environment, Executor::kSearches),
        disk_(environment, Executor::kDisk),
        read_(environment, Executor::kRead),
        small_read_(environment, Executor::kSmallRead),
        large_read_(environment, Executor::kLargeRead) {}

  bool is_compute_hung() const { return compute_.is_hung() || tables_.is_hung() || searches_.is_hung(); }
  /// For how long a hung task of an executor that uses the disk has run; zero without one.
  Duration get_disk_stall() const {
    return std::max({disk_.get_hang_time(), read_.get_hang_time(), small_read_.get_hang_time(),
                     large_read_.get_hang_time()});
  }
  bool is_hung() const { return is_compute_hung() || get_disk_stall() > Duration(); }

 private:
  ComputeWatchdog compute_;
  ComputeWatchdog tables_;
  ComputeWatchdog searches_;
  ComputeWatchdog disk_;
  ComputeWatchdog read_;
  ComputeWatchdog small_read_;
  ComputeWatchdog large_read_;
};

}  // namespace throng
