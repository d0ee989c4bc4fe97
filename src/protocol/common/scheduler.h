#pragma once

#include <exception>
#include <memory>
#include <string>
#include <utility>

#include "protocol/environment.h"

namespace throng {

template <typename Value>
struct TaskResult {
  Value value{};
  /// The message of the task's exception; empty on success.
  std::string error;
  Duration duration{};
};

/// Whether the error of a task shows that this process lacks memory.
inline bool is_allocation_failure(const std::string& error) {
  return error == std::bad_alloc().what();
}

/// Timers and tasks whose callbacks are dropped once the scheduler is destroyed. An object that holds one as
/// a member may therefore capture `this` in callbacks, but not in tasks, which may outlive it.
class Scheduler {
 public:
  explicit Scheduler(Environment& environment) : environment_(environment) {}
  Scheduler(const Scheduler&) = delete;

  Time get_time() const { return environment_.get_time(); }

  template <typename Function>
  auto guard_callback(Function function) const {
    return [token = std::weak_ptr(token_), function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

  void start_timer(Duration delay, std::function<void()> callback) const {
    environment_.start_timer(delay, guard_callback(std::move(callback)));
  }

  /// Calls `callback` outside the current call stack, so that it may destroy the caller.
  void defer_call(std::function<void()> callback) const { start_timer(Duration(0), std::move(callback)); }

  /// Calls `completion` with the TaskResult of `task`.
  template <typename Task, typename Completion>
  void run_task(Executor executor, Task task, Completion completion) const {
    auto result = std::make_shared<TaskResult<decltype(task())>>();
    environment_.post_task(
        executor,
        [result, task = std::move(task)]() mutable {
          try {
            result->value = task();
          } catch (const std::exception& error) {
            result->error = error.what();
          }
        },
        guard_callback([result, completion = std::move(completion)](Duration duration) mutable {
          result->duration = duration;
          completion(*result);
        }));
  }

 private:
  Environment& environment_;
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

/// Merges requests for a call into calls that are at least `interval` apart.
class Throttle {
 public:
  Throttle(Environment& environment, Duration interval, std::function<void()> callback)
      : scheduler_(environment), interval_(interval), callback_(std::move(callback)) {}

  void request_call() {
    if (std::exchange(is_pending_, true)) return;
    scheduler_.start_timer(std::max(Duration(0), next_time_ - scheduler_.get_time()), [this] {
      is_pending_ = false;
      next_time_ = scheduler_.get_time() + interval_;
      callback_();
    });
  }

  void set_interval(Duration interval) { interval_ = interval; }

 private:
  Scheduler scheduler_;
  Duration interval_;
  std::function<void()> callback_;
  Time next_time_{};
  bool is_pending_ = false;
};

/// Calls a function once all operations have finished. Starting them counts as the first operation.
class CompletionBarrier {
 public:
  explicit CompletionBarrier(std::function<void()> callback) : callback_(std::move(callback)) {}

  void add_operation() { ++pending_count_; }
  void finish_operation() {
    if (--pending_count_ == 0) callback_();
  }

 private:
  std::function<void()> callback_;
  size_t pending_count_ = 1;
};

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration convert_to_duration(double seconds) {
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace throng
