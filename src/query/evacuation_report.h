#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <tuple>
#include <vector>

#include "query/run_reader.h"

namespace throng {

/// Occurrences over time: removals at an exit, crossings of a door, or removals of a group.
class EventSeries {
 public:
  struct Step {
    Tick tick = 0;
    /// Up to and including `tick`.
    uint64_t cumulative_count = 0;
  };

  /// `tick` ascends from call to call.
  void add_events(Tick tick, uint64_t count);

  const std::vector<Step>& get_steps() const { return steps_; }
  uint64_t get_count() const { return steps_.empty() ? 0 : steps_.back().cumulative_count; }
  /// The first tick by which `count` events had occurred; absent if fewer occurred.
  std::optional<Tick> find_tick(uint64_t count) const;
  /// The first tick by which `percent` of `total_count` events had occurred.
  std::optional<Tick> find_percentile_tick(uint64_t total_count, uint32_t percent) const;
  /// Events per second between the first event and the last; absent when they are in one tick.
  std::optional<double> measure_flow() const;
  /// The events up to and including `tick`.
  uint64_t count_events(Tick tick) const;
  /// The mean time of the events; absent without any.
  std::optional<double> compute_mean_seconds() const;
  /// For compute_cached_result.
  auto get_fields() { return std::tie(steps_); }

 private:
  std::vector<Step> steps_;
};

/// The outcome of a run up to its last committed tick, from its history alone.
struct EvacuationReport {
  explicit EvacuationReport(const Catalog& catalog);

  /// Adds the next tick.
  void add_summary(const TickSummary& summary);

  uint64_t count_not_evacuated() const { return scheduled_count - removals.get_count(); }

  /// The first tick by which `exit` had admitted its capacity; absent if it has none, or still has room.
  std::optional<Tick> find_full_tick(const Catalog& catalog, uint32_t exit) const;

  Tick last_tick = 0;
  bool is_finished = false;
  /// Whether something still computes the run.
  bool is_live = false;
  /// All agents of the scenario, born or not.
  uint64_t scheduled_count = 0;
  uint64_t birth_count = 0;
  uint64_t remaining_count = 0;
  uint64_t trapped_count = 0;
  /// StepTally::active_count.
  uint64_t active_count = 0;
  EventSeries removals;
  /// Indexed like the catalog's lists.
  std::vector<EventSeries> exits;
  std::vector<EventSeries> doors;
  std::vector<EventSeries> cohorts;

  /// For compute_cached_result. The binding does not compile unless it has every member.
  auto get_fields() {
    auto& [last, finished, live, scheduled, births, remaining, trapped, active, removal_series, exit_series,
           door_series, cohort_series] = *this;
    return std::tie(last, finished, live, scheduled, births, remaining, trapped, active, removal_series,
                    exit_series, door_series, cohort_series);
  }
};

/// Of the committed ticks up to `max_tick`. Throws UnavailableError when there is none.
EvacuationReport build_evacuation_report(RunReader& reader, Tick max_tick = kNoTick);

/// Seconds, or null.
nlohmann::ordered_json convert_to_seconds(std::optional<Tick> tick);

/// The part of `report --json` that the history alone determines.
nlohmann::ordered_json convert_report_to_json(const EvacuationReport& report, const Catalog& catalog,
                                              const RunDefinition& definition);

}  // namespace throng
