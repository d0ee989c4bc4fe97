#pragma once

#include <spdlog/spdlog.h>

#include "protocol/common/scheduler.h"
#include "protocol/common/timing.h"

namespace throng {

/// Decides when the process of a leaving node ends.
class Departure {
 public:
  /// `has_runs` blocks on the disk, and returns whether the node has files of any run.
  Departure(Environment& environment, std::function<bool()> has_runs)
      : has_runs_(std::move(has_runs)), scheduler_(environment) {}

  bool is_leaving() const { return deadline_.has_value(); }

  /// As NodeProcess::start_leaving.
  void start_leaving(Duration timeout, std::function<void(bool)> end_process) {
    if (is_leaving()) return;
    spdlog::info("leaving within {} s", convert_to_seconds(timeout));
    deadline_ = scheduler_.get_time() + timeout;
    end_process_ = std::move(end_process);
    scheduler_.defer_call([this] { check_timeouts(); });
  }

  void record_leader_message() { leader_deadline_ = scheduler_.get_time() + kLeaderTimeout; }

  /// The leader needs nothing more of this node.
  void accept_release() { leave_cluster(true, "the cluster needs nothing more of this node"); }

 private:
  /// Longer than a takeover.
  static constexpr Duration kLeaderTimeout = std::chrono::seconds(5);
  /// For `has_runs_`, because the disk may hang.
  static constexpr Duration kListingTimeout = std::chrono::seconds(3);

  void check_timeouts() {
    if (scheduler_.get_time() >= deadline_) return abandon_handover("--drain-timeout has passed");
    if (scheduler_.get_time() >= leader_deadline_) return abandon_handover("no leader answers");
    scheduler_.start_timer(timing::kCheckInterval, [this] { check_timeouts(); });
  }

  void abandon_handover(std::string_view reason) {
    scheduler_.run_task(Executor::kSmallRead, has_runs_, [this, reason](const TaskResult<bool>& has_runs) {
      leave_cluster(has_runs.error.empty() && !has_runs.value, reason);
    });
    scheduler_.start_timer(kListingTimeout, [this, reason] { leave_cluster(false, reason); });
  }

  void leave_cluster(bool is_dispensable, std::string_view reason) {
    if (!end_process_) return;
    if (is_dispensable) {
      spdlog::info("exiting: {}", reason);
    } else {
      spdlog::warn(
          "exiting without a complete handover: {}; this node may have the only copies of committed ticks, "
          "so "
          "keep its data directory and start it again",
          reason);
    }
    std::exchange(end_process_, nullptr)(is_dispensable);
  }

  const std::function<bool()> has_runs_;
  std::optional<Time> deadline_;
  Time leader_deadline_{};
  std::function<void(bool)> end_process_;
  Scheduler scheduler_;
};

}  // namespace throng
