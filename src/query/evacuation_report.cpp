#include "query/evacuation_report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "query/cached_result.h"

#include "base/units.h"
#include "query/run_outcome.h"

namespace throng {
namespace {

using Json = nlohmann::ordered_json;

void add_counts(std::vector<EventSeries>& series, Tick tick, const SparseCounts& counts) {
  for (const auto& [index, count] : counts.get_entries()) series.at(index).add_events(tick, count);
}

Json convert_series(const EventSeries& series) {
  const std::optional<double> flow = series.measure_flow();
  return {{"count", series.get_count()},
          {"first_time", convert_to_seconds(series.find_tick(1))},
          {"last_time", convert_to_seconds(series.find_tick(std::max<uint64_t>(series.get_count(), 1)))},
          {"flow", flow ? Json(std::round(*flow * 1000) / 1000) : Json()}};
}

Json convert_named_series(const std::vector<std::string>& ids, const std::vector<EventSeries>& series) {
  Json::object_t object;
  for (size_t index = 0; index < ids.size(); ++index)
    object.emplace_back(ids[index], convert_series(series[index]));
  return object;
}

Json convert_evacuation_times(const EventSeries& removals, uint64_t scheduled_count) {
  return {{"evacuation_time", convert_to_seconds(removals.find_tick(scheduled_count))},
          {"evacuation_time_50", convert_to_seconds(removals.find_percentile_tick(scheduled_count, 50))},
          {"evacuation_time_95", convert_to_seconds(removals.find_percentile_tick(scheduled_count, 95))}};
}

}  // namespace

void EventSeries::add_events(Tick tick, uint64_t count) {
  if (count > 0) steps_.push_back({tick, get_count() + count});
}

std::optional<Tick> EventSeries::find_tick(uint64_t count) const {
  if (count == 0) return 0;
  const auto step = std::ranges::lower_bound(steps_, count, {}, &Step::cumulative_count);
  return step == steps_.end() ? std::nullopt : std::optional(step->tick);
}

std::optional<Tick> EventSeries::find_percentile_tick(uint64_t total_count, uint32_t percent) const {
  return find_tick((total_count * percent + 99) / 100);
}

std::optional<double> EventSeries::measure_flow() const {
  if (steps_.size() < 2) return std::nullopt;
  return static_cast<double>(get_count() - 1) * kTicksPerSecond / (steps_.back().tick - steps_.front().tick);
}

uint64_t EventSeries::count_events(Tick tick) const {
  const auto next = std::ranges::upper_bound(steps_, tick, {}, &Step::tick);
  return next == steps_.begin() ? 0 : std::prev(next)->cumulative_count;
}

std::optional<double> EventSeries::compute_mean_seconds() const {
  if (steps_.empty()) return std::nullopt;
  double sum = 0;
  uint64_t previous_count = 0;
  for (const auto& [tick, count] : steps_)
    sum += convert_ticks_to_seconds(tick) * static_cast<double>(count - std::exchange(previous_count, count));
  return sum / static_cast<double>(get_count());
}

EvacuationReport::EvacuationReport(const Catalog& catalog)
    : exits(catalog.exit_ids.size()), doors(catalog.door_ids.size()), cohorts(catalog.cohorts.size()) {
  scheduled_count = catalog.count_agents();
}

void EvacuationReport::add_summary(const TickSummary& summary) {
  last_tick = summary.tick;
  birth_count += summary.tally.birth_count;
  remaining_count = summary.state.agent_count;
  trapped_count = summary.tally.trapped_count;
  active_count = summary.tally.active_count;
  removals.add_events(summary.tick, summary.tally.removal_count);
  add_counts(exits, summary.tick, summary.tally.exit_counts);
  add_counts(doors, summary.tick, summary.tally.door_counts);
  add_counts(cohorts, summary.tick, summary.tally.cohort_removal_counts);
}

std::optional<Tick> EvacuationReport::find_full_tick(const Catalog& catalog, uint32_t exit) const {
  const uint32_t capacity = catalog.get_exit_capacity(exit);
  return capacity == 0 ? std::nullopt : exits[exit].find_tick(capacity);
}

EvacuationReport build_evacuation_report(RunReader& reader, Tick max_tick) {
  const RunProgress progress = reader.get_progress();
  if (progress.committed_tick_count == 0) {
    // Throws InputError if the run has stopped before that tick.
    reader.get_layout(0);
    throw UnavailableError("the run has no committed tick yet");
  }
  EvacuationReport report(reader.get_catalog_header());
  const Tick last_tick = progress.committed_tick_count - 1;
  report.is_finished = progress.is_finished && last_tick <= max_tick;
  compute_cached_result(report.is_finished ? reader.find_cache() : nullptr, "evacuation.bin", report, [&] {
    visit_summaries(reader, std::min(last_tick, max_tick) + 1,
                    [&](const TickSummary& summary) { report.add_summary(summary); });
  });
  return report;
}

Json convert_to_seconds(std::optional<Tick> tick) {
  return tick ? Json(static_cast<double>(*tick) / kTicksPerSecond) : Json();
}

Json convert_report_to_json(const EvacuationReport& report, const Catalog& catalog,
                            const RunDefinition& definition) {
  Json document = {{"name", catalog.name},
                   {"seed", definition.seed},
                   {"closures", definition.added_closures},
                   {"openings", definition.added_openings}};
  if (definition.is_inferred()) document["seed"] = document["closures"] = document["openings"] = nullptr;
  document.update(convert_outcome_to_json(report, definition));
  document.update(convert_evacuation_times(report.removals, report.scheduled_count));
  document["exits"] = convert_named_series(catalog.exit_ids, report.exits);
  for (uint32_t exit = 0; exit < catalog.exit_capacities.size(); ++exit) {
    if (catalog.exit_capacities[exit] == 0) continue;
    document["exits"][catalog.exit_ids[exit]].update(
        Json{{"capacity", catalog.exit_capacities[exit]},
             {"full_time", convert_to_seconds(report.find_full_tick(catalog, exit))}});
  }
  document["doors"] = convert_named_series(catalog.door_ids, report.doors);
  Json::object_t groups;
  for (size_t index = 0; index < catalog.cohorts.size(); ++index) {
    const auto& [id, count] = catalog.cohorts[index];
    Json group = {{"agent_count", count},
                  {"removal_count", report.cohorts[index].get_count()},
                  {"not_evacuated_count", count - report.cohorts[index].get_count()}};
    group.update(convert_evacuation_times(report.cohorts[index], count));
    groups.emplace_back(id, std::move(group));
  }
  document["groups"] = std::move(groups);
  return document;
}

}  // namespace throng
