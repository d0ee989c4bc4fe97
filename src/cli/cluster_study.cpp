#include "cli/cluster_study.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <map>
#include <thread>

#include "base/stop_signals.h"
#include "cli/cluster_progress.h"
#include "runtime/http/cluster_client.h"
#include "runtime/open_run.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

/// Enough to occupy a large cluster, and a small part of the runs that it can list.
constexpr size_t kMaxListedRunCount = 128;
/// A study reads only the ticks that retention keeps.
constexpr Tick kRetainedTickCount = 100;
constexpr auto kPollInterval = std::chrono::milliseconds(100);
constexpr auto kWaitReportInterval = std::chrono::seconds(10);
/// Long enough for an operator to restart the coordinators.
constexpr auto kUnavailableTimeout = std::chrono::minutes(10);
constexpr auto kCleanupTimeout = std::chrono::seconds(30);

/// The last tick up to which both have the same states.
Tick find_last_shared_tick(const RunDefinition& baseline, const RunDefinition& variant) {
  const auto [baseline_event, variant_event] = std::ranges::mismatch(baseline.events, variant.events);
  return std::min({baseline_event == baseline.events.end() ? kNoTick : baseline_event->tick,
                   variant_event == variant.events.end() ? kNoTick : variant_event->tick,
                   baseline.last_tick});
}

/// Every step may be repeated after an UnavailableError, because the runs' IDs are chosen here.
class ClusterStudy {
 public:
  ClusterStudy(PairedStudy& study, const std::string& url) : study_(study), client_(url) {}
  ~ClusterStudy() { delete_remaining_runs(); }

  void compute_runs() {
    // A mistyped URL fails at once.
    client_.get_status();
    Clock::time_point success_time = Clock::now();
    while (!DeferredSignals::has_received_signal() &&
           (next_run_ < study_.get_run_count() || !runs_.empty())) {
      try {
        advance_runs();
        success_time = Clock::now();
      } catch (const UnavailableError& error) {
        if (Clock::now() - success_time > kUnavailableTimeout) throw;
        needs_world_ = true;
        report_wait(error.what());
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

 private:
  enum class Stage : uint8_t { kNew, kRequested, kSubmitted, kFinished, kRead };

  struct ListedRun {
    RunRequest request;
    Stage stage = Stage::kNew;
    Tick committed_tick_count = 0;
  };

  void advance_runs() {
    for (; next_run_ < study_.get_run_count() && runs_.size() < kMaxListedRunCount; ++next_run_)
      runs_[next_run_].request = {
          .run = generate_run_id(),
          .definition = study_.make_definition(next_run_),
          .labels = {.name = fmt::format("study run {} of {}", next_run_ + 1, study_.get_run_count())}};
    update_stages();
    for (auto& [index, run] : runs_) {
      if (DeferredSignals::has_received_signal()) return;
      if (run.stage == Stage::kNew && choose_origin(index, run.request)) run.stage = Stage::kRequested;
      if (run.stage == Stage::kRequested) submit_run(run);
    }
    for (auto entry = runs_.begin(); entry != runs_.end() && !DeferredSignals::has_received_signal();) {
      auto& [index, run] = *entry;
      if (run.stage == Stage::kFinished) read_result(index, run);
      const bool is_obsolete = run.stage == Stage::kRead && !has_unsubmitted_variants(index);
      if (is_obsolete) delete_run(run);
      entry = is_obsolete ? runs_.erase(entry) : std::next(entry);
    }
    // A cluster drops the world file with its last run.
    needs_world_ |= runs_.empty();
  }

  void update_stages() {
    const std::vector<RunStatus> statuses = client_.get_status().runs;
    std::optional<std::string> wait;
    for (auto& [index, run] : runs_) {
      if (run.stage != Stage::kSubmitted) continue;
      const auto listed = std::ranges::find(statuses, run.request.run, &RunStatus::run);
      // A new leader may not list it yet; the request throws InputError if somebody has deleted it.
      const RunStatus status = listed != statuses.end() ? *listed : client_.get_run_status(run.request.run);
      if (status.committed_tick_count > run.committed_tick_count) {
        study_.add_computed_ticks(status.committed_tick_count - run.committed_tick_count);
        run.committed_tick_count = status.committed_tick_count;
        report_time_ = Clock::now();
      }
      if (has_run_finished(status)) run.stage = Stage::kFinished;
      if (!wait || status.state == RunState::kRunning) wait = describe_wait(status);
    }
    if (wait) report_wait(*wait);
  }

  void report_wait(const std::string& reason) {
    if (Clock::now() - report_time_ < kWaitReportInterval) return;
    report_time_ = Clock::now();
    spdlog::warn("the study commits no ticks: {}", reason);
  }

  /// Makes `request` a fork of its baseline if they share ticks. False while that has not committed them.
  bool choose_origin(size_t index, RunRequest& request) const {
    if (const size_t baseline_index = study_.get_baseline_run(index); baseline_index != index) {
      const ListedRun& baseline = runs_.at(baseline_index);
      Tick tick = find_last_shared_tick(baseline.request.definition, request.definition);
      // Whether a run ends at its last tick depends on the later events, so that tick is not shared.
      if (baseline.stage >= Stage::kFinished)
        tick = std::min(tick, std::max<Tick>(baseline.committed_tick_count, 2) - 2);
      tick -= tick % study_.get_grid().interval_ticks;
      if (tick > 0) {
        if (tick + 1 >= baseline.committed_tick_count) return false;
        request.fork = ForkOrigin{{baseline.request.run}, tick};
        return true;
      }
    }
    request.options.retained_tick_count = kRetainedTickCount;
    return true;
  }

  bool has_unsubmitted_variants(size_t index) const {
    if (study_.get_baseline_run(index) != index) return false;
    const size_t end_index = index + study_.get_plan().cases.size();
    return next_run_ < end_index ||
           std::any_of(
               runs_.find(index), runs_.lower_bound(end_index),
               [](const auto& entry) { return entry.second.stage < Stage::kSubmitted; });
  }

  void submit_run(ListedRun& run) {
    client_.submit_run(run.request,
                       needs_world_ ? study_.get_plan().world->get_file().get_bytes() : ByteSpan());
    needs_world_ = false;
    run.stage = Stage::kSubmitted;
    if (run.request.fork) run.committed_tick_count = run.request.fork->tick + 1;
  }

  void read_result(size_t index, ListedRun& run) {
    const std::unique_ptr<RunReader> reader = open_run(client_.get_run_url(run.request.run));
    const EvacuationReport report = build_evacuation_report(*reader);
    if (!report.is_finished) throw UnavailableError("the leader has not loaded the end of a finished run");
    study_.add_result(
        index, report,
        summarize_density(*reader, study_.get_coverage(), report.last_tick, study_.get_grid().interval_ticks),
        [&] { return reader->read_entities(report.last_tick, kEverywhere); });
    run.committed_tick_count = report.last_tick + 1;
    run.stage = Stage::kRead;
  }

  void delete_run(const ListedRun& run) {
    try {
      client_.delete_run(run.request.run);
    } catch (const InputError&) {
      spdlog::debug("run {} is already deleted, or was never listed", format_run_id(run.request.run));
    }
  }

  /// The last first, so that the cluster does not start a queued run only to cancel it.
  void delete_remaining_runs() {
    std::erase_if(runs_, [](const auto& entry) { return entry.second.stage == Stage::kNew; });
    for (Clock::time_point success_time = Clock::now();
         !runs_.empty() && Clock::now() - success_time < kCleanupTimeout;) {
      try {
        delete_run(runs_.rbegin()->second);
        runs_.erase(std::prev(runs_.end()));
        success_time = Clock::now();
      } catch (const std::exception&) {
        std::this_thread::sleep_for(kPollInterval);
      }
    }
    for (const auto& [index, run] : runs_)
      spdlog::warn("cannot delete {}; use `throng cluster delete`", client_.get_run_url(run.request.run));
  }

  PairedStudy& study_;
  ClusterClient client_;
  /// By the study's run number. A baseline stays until all its variants are submitted.
  std::map<size_t, ListedRun> runs_;
  size_t next_run_ = 0;
  bool needs_world_ = true;
  Clock::time_point report_time_ = Clock::now();
};

}  // namespace

void run_study_on_cluster(PairedStudy& study, const std::string& url) {
  // Ctrl-C also ends the reader of a pipe, and a line of progress must not end the cleanup.
  std::signal(SIGPIPE, SIG_IGN);
  const DeferredSignals signals;
  ClusterStudy(study, url).compute_runs();
}

}  // namespace throng
