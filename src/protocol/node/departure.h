#pragma once

#include <spdlog/spdlog.h>

#include "protocol/common/scheduler.h"
#include "protocol/common/timing.h"

namespace throng {

/// Decides when the process of a leaving node ends.
class Departure {
 public:
  explicit Departure(Environment& environment) : scheduler_(environment) {}

  bool is_leaving() const { return deadline_.has_value(); }

  /// As NodeProcess::start_leaving.
  void start_leaving(Duration timeout, std::function<void()> end_process) {
    if (is_leaving()) return;
    spdlog::info("leaving within {} s", convert_to_seconds(timeout));
    deadline_ = scheduler_.get_time() + timeout;
    end_process_ = std::move(end_process);
    scheduler_.defer_call([this] { check_timeouts(); });
  }

  void record_leader_message() { leader_deadline_ = scheduler_.get_time() + kLeaderTimeout; }

  /// The leader needs nothing more of this node.
  void accept_release() { leave_cluster(spdlog::level::info, "the cluster needs nothing more of this node"); }

 private:
  /// Longer than a takeover.
  static constexpr Duration kLeaderTimeout = std::chrono::seconds(5);

  void check_timeouts() {
    if (scheduler_.get_time() >= deadline_)
      return leave_cluster(spdlog::level::warn,
                           "the timeout has passed, so some records may lack a second copy");
    if (scheduler_.get_time() >= leader_deadline_)
      return leave_cluster(spdlog::level::warn, "no leader answers");
    scheduler_.start_timer(timing::kCheckInterval, [this] { check_timeouts(); });
  }

  void leave_cluster(spdlog::level::level_enum level, std::string_view reason) {
    if (!end_process_) return;
    spdlog::log(level, "exiting: {}", reason);
    std::exchange(end_process_, nullptr)();
  }

  std::optional<Time> deadline_;
  Time leader_deadline_{};
  std::function<void()> end_process_;
  Scheduler scheduler_;
};

}  // namespace throng
