#include "cli/served_run.h"

#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "query/closure_intervals.h"
#include "query/run_outcome.h"
#include "query/tick_replayer.h"
#include "report/density_accumulator.h"
#include "runtime/open_run.h"
#include "storage/run_directory.h"

namespace throng {
namespace {

constexpr std::chrono::milliseconds kReopenInterval{500};
/// A larger thinned tick would keep the picture waiting for many seconds.
constexpr uint64_t kMaxViewedReplayEntityCount = 500'000;

/// Zeros if the file is absent.
std::array<int64_t, 3> read_file_key(const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return {};
  return {static_cast<int64_t>(status.st_ino), status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

}  // namespace

ServedRun::ServedRun(std::string location) : location_(std::move(location)) {
  get_reader();
}

void ServedRun::refresh_reader(bool is_forced) {
  const bool is_directory = !is_run_url(location_);
  const std::array file_key = is_directory ? read_file_key(get_catalog_path(location_)) : file_key_;
  const bool is_new_run = !reader_ || file_key != file_key_;
  const bool is_due = is_directory && (is_forced || std::chrono::steady_clock::now() > reopen_time_);
  if (!is_new_run && (!is_due || is_reader_final_)) return;
  const bool may_be_final = is_directory && read_run_activity(location_).may_be_finished;
  reader_ = open_run(location_);
  is_reader_final_ = may_be_final && reader_->get_progress().is_finished;
  reopen_time_ = std::chrono::steady_clock::now() + kReopenInterval;
  if (!is_new_run) return;
  file_key_ = file_key;
  const std::lock_guard lock(identity_mutex_);
  identity_ =
      format_hash(hash_bytes(view_as_bytes(location_ + serialize_run_definition(reader_->get_definition()))));
  report_.reset();
  coverage_.reset();
  report_tick_count_ = 0;
}

void ServedRun::extend_report(Tick tick_count) {
  if (!report_) report_.emplace(reader_->get_catalog_header());
  visit_summaries(
      *reader_, tick_count,
      [&](const TickSummary& summary) {
        report_->add_summary(summary);
        ++report_tick_count_;
      },
      report_tick_count_);
}

std::shared_ptr<RunReader> ServedRun::get_reader() {
  const std::lock_guard lock(mutex_);
  refresh_reader(false);
  return reader_;
}

std::string ServedRun::get_identity() {
  const std::lock_guard lock(identity_mutex_);
  return identity_;
}

nlohmann::json ServedRun::read_state() {
  const auto [is_live, may_be_finished] = read_run_activity(location_);
  const std::lock_guard lock(mutex_);
  // A reader from before the run ended would make it look stopped, or lack the refilled ticks.
  refresh_reader(may_be_finished);
  const RunProgress progress = reader_->get_progress();
  extend_report(progress.committed_tick_count);
  report_->is_finished = progress.is_finished && may_be_finished;
  report_->is_live = is_live;
  nlohmann::json state = convert_outcome_to_json(*report_, reader_->get_definition());
  state["committed_tick_count"] = report_tick_count_;
  state["description"] = describe_outcome(*report_, reader_->get_definition());
  return state;
}

nlohmann::json ServedRun::read_closures() {
  const std::lock_guard lock(mutex_);
  refresh_reader(false);
  extend_report(reader_->get_progress().committed_tick_count);
  nlohmann::json closures = nlohmann::json::array();
  for (const auto& [shape, first_tick, end_tick, is_full] :
       list_closure_intervals(reader_->get_catalog(), reader_->get_definition(), *report_)) {
    closures.push_back({{"shape", shape},
                        {"first_tick", first_tick},
                        {"end_tick", end_tick == kNoTick ? nlohmann::json() : nlohmann::json(end_tick)},
                        {"is_full", is_full}});
  }
  return closures;
}

nlohmann::json ServedRun::read_counts(Tick tick) {
  const std::lock_guard lock(mutex_);
  refresh_reader(false);
  // Throws for a tick that is not committed, and for a run without states.
  reader_->get_layout(tick);
  if (!reader_->get_progress().get_retention().has_state(tick)) {
    const ReplayCost cost = estimate_replay_cost(*reader_, tick);
    if (reader_->get_definition().model_version != kModelVersion ||
        cost.entity_count > kMaxViewedReplayEntityCount)
      tick -= cost.step_count;
  }
  extend_report(tick + 1);
  const TickSummary summary = reader_->get_summaries(tick, 1).at(0);
  const uint64_t removal_count = report_->removals.count_events(tick);
  return {{"tick", tick},
          {"agent_count", summary.state.agent_count},
          {"trapped_count", summary.tally.trapped_count},
          {"removal_count", removal_count},
          {"unborn_count", report_->scheduled_count - removal_count - summary.state.agent_count}};
}

DensitySummary ServedRun::measure_density(Tick tick) {
  std::unique_lock lock(mutex_);
  refresh_reader(false);
  const DensityGrid grid = choose_density_grid(reader_->get_catalog_header());
  if (!coverage_) coverage_ = std::make_shared<const WalkableCoverage>(reader_->get_catalog(), grid);
  const std::shared_ptr<RunReader> reader = reader_;
  const std::shared_ptr<const WalkableCoverage> coverage = coverage_;
  lock.unlock();
  return summarize_sample(*coverage, grid, tick, reader->read_density(tick));
}

}  // namespace throng
