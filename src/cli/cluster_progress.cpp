#include "cli/cluster_progress.h"

#include <spdlog/spdlog.h>

#include <set>
#include <thread>

#include "cli/progress.h"
#include "cli/run_options.h"
#include "runtime/transport/network.h"

namespace throng {
namespace {

constexpr auto kStallReportInterval = std::chrono::seconds(10);
constexpr auto kPollInterval = std::chrono::milliseconds(100);
/// Long enough for an operator to restart the coordinators.
constexpr auto kUnavailableTimeout = std::chrono::seconds(120);

constexpr auto kForecastInterval = std::chrono::seconds(2);
constexpr auto kDiskCheckInterval = std::chrono::seconds(60);

/// Keeps a RunForecast up to date with the summaries of a run on a cluster, and warns of a disk that will be
/// full.
class ForecastPoller {
 public:
  /// Absent while it lags behind the run.
  const std::optional<RunForecast>& poll_forecast(ClusterClient& client, const RunStatus& status) {
    static const std::optional<RunForecast> kNoForecast;
    if (status.state != RunState::kRunning || Clock::now() < poll_time_)
      return is_current_ ? forecast_ : kNoForecast;
    poll_time_ = Clock::now() + kForecastInterval;
    try {
      read_next_summaries(client, status);
      if (!is_current_) poll_time_ = Clock::now();
      if (is_current_ && (!disk_sample_ || Clock::now() - disk_sample_->time >= kDiskCheckInterval))
        check_disk(client.get_status(), status.committed_tick_count);
    } catch (const std::runtime_error& error) {
      spdlog::debug("cannot update the forecast: {}", error.what());
    }
    return is_current_ ? forecast_ : kNoForecast;
  }

 private:
  struct DiskSample {
    Clock::time_point time;
    Tick tick_count = 0;
    double available_bytes = 0;
  };

  /// One request's worth, so that the caller goes on supervising the run.
  void read_next_summaries(ClusterClient& client, const RunStatus& status) {
    const auto fetch_resource = [&](const std::string& suffix) {
      return client.send_request("GET", fmt::format("/runs/{:016x}{}", status.run, suffix));
    };
    if (!forecast_) {
      forecast_.emplace(parse_catalog(view_as_bytes(fetch_resource("/catalog.bin?header=1"))).count_agents(),
                        parse_run_definition(fetch_resource("/definition")).last_tick);
    }
    const std::string page =
        fetch_resource(fmt::format("/summaries.bin?tables=0&first={}", forecast_->get_tick_count()));
    for (const TickSummary& summary : decode_history_batch(view_as_bytes(page)).ticks)
      forecast_->add_summary(summary);
    is_current_ = forecast_->get_tick_count() >= status.committed_tick_count;
  }

  void check_disk(const ClusterStatus& cluster, Tick tick_count) {
    const std::optional<double> bytes = sum_available_bytes(cluster);
    if (!bytes) return;
    const std::optional<DiskSample> previous =
        std::exchange(disk_sample_, DiskSample{Clock::now(), tick_count, *bytes});
    if (!previous || tick_count <= previous->tick_count) return;
    const double bytes_per_tick = (previous->available_bytes - *bytes) / (tick_count - previous->tick_count);
    if (const std::optional<Tick> tick = forecast_->predict_full_disk(bytes_per_tick, *bytes)) {
      spdlog::warn(
          "at the rate of the last minute, the free {:.1f} GB are used up near tick {}, before the run ends; "
          "it then halts until there is space",
          *bytes / 1e9, *tick);
    }
  }

  std::optional<RunForecast> forecast_;
  bool is_current_ = false;
  /// A short run needs no forecast.
  Clock::time_point poll_time_ = Clock::now() + kForecastInterval;
  std::optional<DiskSample> disk_sample_;
};

/// Shows the progress of a run, its recoveries, and the cause when it commits nothing for a while.
class StatusDisplay {
 public:
  void show_status(ClusterClient& client, const RunStatus& status) {
    const bool is_running = status.state == RunState::kRunning;
    if (is_running && status.counters.recovery_count > recovery_count_) {
      spdlog::warn("recovering from a failure, with {} ticks committed", status.committed_tick_count);
      recovery_count_ = status.counters.recovery_count;
    }
    // Only a finished run, and one that has regions, is sure to have counts.
    if (status.committed_tick_count > 0 && (status.region_count > 0 || status.state == RunState::kFinished))
      progress_.update_progress(status.committed_tick_count - 1, status.agent_count, status.region_count,
                                forecasts_.poll_forecast(client, status));
    if (status.committed_tick_count != tick_count_) {
      tick_count_ = status.committed_tick_count;
      last_report_time_ = Clock::now();
    } else if (Clock::now() - last_report_time_ >= kStallReportInterval) {
      last_report_time_ = Clock::now();
      spdlog::warn("{} ticks committed; {}", tick_count_, describe_wait(status));
    }
  }

 private:
  ForecastPoller forecasts_;
  ProgressLine progress_;
  Tick tick_count_ = 0;
  uint64_t recovery_count_ = 0;
  Clock::time_point last_report_time_ = Clock::now();
};

}  // namespace

void complete_local_run(const std::filesystem::path& directory, const LocalRunOptions& options) {
  {
    StatusDisplay display;
    run_local_cluster(directory, options, std::bind_front(&StatusDisplay::show_status, &display));
  }
  warn_of_late_events(directory.string());
}

void announce_run(ClusterClient& client, RunId run, bool is_waiting) {
  fmt::print("{}\n", client.get_run_url(run));
  std::fflush(stdout);
  if (!is_waiting) return;
  StatusDisplay display;
  for (Clock::time_point last_response_time = Clock::now();; std::this_thread::sleep_for(kPollInterval)) {
    try {
      const RunStatus status = client.get_run_status(run);
      last_response_time = Clock::now();
      display.show_status(client, status);
      if (has_run_finished(status)) return warn_of_late_events(client.get_run_url(run));
    } catch (const UnavailableError& error) {
      if (Clock::now() - last_response_time > kUnavailableTimeout) throw;
      spdlog::warn("{}", error.what());
    }
  }
}

std::optional<double> sum_available_bytes(const ClusterStatus& status) {
  std::set<std::string> machines;
  std::optional<double> bytes;
  for (const NodeStatus& node : status.nodes) {
    if (node.state == NodeState::kLive && machines.insert(parse_endpoint(node.address).host).second)
      bytes = bytes.value_or(0) + static_cast<double>(node.available_disk_bytes);
  }
  return bytes;
}

std::string describe_wait(const RunStatus& status) {
  if (status.state == RunState::kQueued && status.waiting_reason.empty()) return "queued";
  if (status.waiting_node)
    return fmt::format("waiting for node {}: {}", *status.waiting_node, status.waiting_reason);
  return "waiting: " + status.waiting_reason;
}

}  // namespace throng
