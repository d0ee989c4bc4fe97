#include "cli/cluster_options.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "cli/number_options.h"
#include "cli/progress.h"
#include "runtime/local_cluster.h"

namespace throng {
namespace {

constexpr uint32_t kMaxNodeCount = 4096;
constexpr auto kStallReportInterval = std::chrono::seconds(10);
constexpr auto kPollInterval = std::chrono::milliseconds(100);
/// Long enough for an operator to restart the coordinators.
constexpr auto kUnavailableTimeout = std::chrono::seconds(120);

/// Shows the progress of a run, its recoveries, and the cause when it commits nothing for a while.
class StatusDisplay {
 public:
  void show_status(const RunStatus& status) {
    const bool is_running = status.state == RunState::kRunning;
    if (is_running && status.counters.recovery_count > recovery_count_) {
      spdlog::warn("recovering from a failure, with {} ticks committed", status.committed_tick_count);
      recovery_count_ = status.counters.recovery_count;
    }
    // Only a finished run, and one that has regions, is sure to have counts.
    if (status.committed_tick_count > 0 && (status.region_count > 0 || status.state == RunState::kFinished))
      progress_.update_progress(status.committed_tick_count - 1, status.agent_count, status.region_count);
    if (status.committed_tick_count != tick_count_) {
      tick_count_ = status.committed_tick_count;
      last_report_time_ = Clock::now();
    } else if (Clock::now() - last_report_time_ >= kStallReportInterval) {
      last_report_time_ = Clock::now();
      spdlog::warn("{} ticks committed; {}", tick_count_, describe_wait(status));
    }
  }

 private:
  ProgressLine progress_;
  Tick tick_count_ = 0;
  uint64_t recovery_count_ = 0;
  Clock::time_point last_report_time_ = Clock::now();
};

}  // namespace

void add_cluster_size_options(CLI::App& command, uint32_t& node_count, uint32_t& host_count,
                              uint32_t& thread_count) {
  command.add_option("--nodes", node_count, "Node processes")
      ->transform(kWholeNumber)
      ->check(CLI::Range(2U, kMaxNodeCount));
  command.add_option("--hosts", host_count, "Hosts that the nodes are labelled as (default: one per node)")
      ->transform(kWholeNumber)
      ->check(CLI::Range(2U, kMaxNodeCount));
  command.add_option("--threads", thread_count, "Compute threads per node (default: a share of the cores)")
      ->transform(kWholeNumber)
      ->check(CLI::Range(1U, kMaxThreadCount));
}

void add_cluster_run_options(CLI::App& command, RunOptions& options) {
  command.add_option("--rate", options.ticks_per_second, "Ticks per second of wall time (default: unpaced)")
      ->check(CLI::Range(1e-3, 1e9));
  command.add_option("--split-threshold", options.split_threshold, "A region with more agents splits")
      ->transform(kWholeNumber)
      ->check(CLI::Range(1U, kNoIndex));
  command
      .add_option("--merge-threshold", options.merge_threshold,
                  "Sibling regions with fewer agents merge (default: a third of the split threshold)")
      ->transform(kWholeNumber);
  // An empty group hides an option from --help.
  command.add_flag("--change-epoch-every-tick", options.changes_epoch_every_tick)->group("");
}

void add_retention_option(CLI::App& command, RunOptions& options) {
  command
      .add_option("--retain-ticks", options.retained_tick_count,
                  "Keep every tick's agents only for this many recent ticks, and one tick in 50 to 200 "
                  "before them (default: keep all)")
      ->transform(kWholeNumber)
      ->check(CLI::Range(1U, kNoTick));
}

void check_run_options(const RunOptions& options) {
  if (std::isnan(options.ticks_per_second)) throw InputError("--rate is not a number");
  if (options.split_threshold != 0 && options.merge_threshold >= options.split_threshold) {
    throw InputError("--merge-threshold {} must be below --split-threshold {}", options.merge_threshold,
                     options.split_threshold);
  }
}

void complete_local_run(const std::filesystem::path& directory, const LocalRunOptions& options) {
  StatusDisplay display;
  run_local_cluster(directory, options, [&](const RunStatus& status) { display.show_status(status); });
}

void check_local_run_options(const LocalRunOptions& options) {
  check_run_options(options.run);
  if (options.node_count != 0 && options.host_count != 0)
    check_host_count({options.node_count, options.host_count});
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
      display.show_status(status);
      if (has_run_finished(status)) return;
    } catch (const UnavailableError& error) {
      if (Clock::now() - last_response_time > kUnavailableTimeout) throw;
      spdlog::warn("{}", error.what());
    }
  }
}

std::string describe_wait(const RunStatus& status) {
  if (status.state == RunState::kQueued && status.waiting_reason.empty()) return "queued";
  if (status.waiting_node)
    return fmt::format("waiting for node {}: {}", *status.waiting_node, status.waiting_reason);
  return "waiting: " + status.waiting_reason;
}

}  // namespace throng
