#include "cli/console/run_tracker.h"

#include "query/closure_intervals.h"
#include "query/run_outcome.h"
#include "runtime/open_run.h"

namespace throng {
namespace {

/// Opening a long run's directory reads its whole history, so updates pause for this multiple of their time.
constexpr int kUpdatePauseFactor = 5;

nlohmann::json describe_progress(const EvacuationReport& report, const RunDefinition& definition) {
  nlohmann::json progress = convert_outcome_to_json(report, definition);
  progress["description"] = describe_outcome(report, definition);
  progress["committed_tick_count"] = report.last_tick + 1;
  return progress;
}

}  // namespace

nlohmann::json RunTracker::read_progress() {
  const std::lock_guard lock(mutex_);
  if (is_finished_) return progress_;
  const bool is_live = is_run_live(location_);
  if (const Clock::time_point start_time = Clock::now(); is_live != is_live_ || start_time >= update_time_) {
    update_progress(is_live);
    update_time_ = Clock::now() + kUpdatePauseFactor * (Clock::now() - start_time);
    is_live_ = is_live;
  }
  return progress_;
}

void RunTracker::update_progress(bool is_live) {
  const std::unique_ptr<RunReader> reader = open_run(location_);
  const RunDefinition& definition = reader->get_definition();
  const RunProgress stored = reader->get_progress();
  // A cluster that has lost both copies of a region counts its ticks again.
  if (totals_ &&
      (!is_live || stored.is_finished || stored.committed_tick_count < totals_->forecast.get_tick_count()))
    totals_.reset();
  if (stored.committed_tick_count == 0) {
    progress_ = {{"committed_tick_count", 0}};
  } else if (!is_live || stored.is_finished) {
    progress_ = describe_progress(build_evacuation_report(*reader), definition);
  } else {
    if (!totals_) {
      const Catalog& catalog = reader->get_catalog_header();
      totals_.emplace(
          Totals{EvacuationReport(catalog), RunForecast(catalog.count_agents(), definition.last_tick)});
      totals_->report.is_live = true;
    }
    auto& [report, forecast, estimator] = *totals_;
    const auto add_summary = [this](const TickSummary& summary) {
      totals_->report.add_summary(summary);
      totals_->forecast.add_summary(summary);
    };
    visit_summaries(*reader, stored.committed_tick_count, add_summary, forecast.get_tick_count());
    progress_ = describe_progress(report, definition);
    estimator.add_sample(Clock::now(), report.last_tick);
    if (const std::optional<RemainingTimeEstimator::Estimate> estimate = estimator.estimate_end(forecast))
      progress_["expected_end"] = {{"tick", estimate->tick},
                                   {"remaining_seconds", estimate->remaining_seconds}};
  }
  progress_["changes"] = describe_added_events(definition);
  progress_["seed"] = definition.is_inferred() ? "unknown" : std::to_string(definition.seed);
  is_finished_ = stored.is_finished;
}

}  // namespace throng
