#pragma once

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>
#include <vector>

#include "query/evacuation_report.h"
#include "report/density_summary.h"
#include "report/measures.h"
#include "world/world.h"

namespace throng {

struct StudyPlan {
  std::shared_ptr<const World> world;
  /// The baseline, then the variants. Pair i runs each with its seed + i.
  std::vector<RunDefinition> cases;
  uint32_t seed_count = 0;
};

/// Orders the paired differences of variants or groups: the mean of the agents that are not evacuated, and
/// then of the time to leave.
std::pair<double, double> measure_harm(const nlohmann::ordered_json& difference);

/// The runs of a plan, numbered by seed and then by case, and what is kept of those that have finished. The
/// result depends neither on where they ran nor on their order.
class PairedStudy {
 public:
  explicit PairedStudy(StudyPlan plan);

  const StudyPlan& get_plan() const { return plan_; }
  const Catalog& get_catalog() const { return catalog_; }
  /// Its interval is that of a run's retention, so that a cluster need not keep other ticks.
  const DensityGrid& get_grid() const { return grid_; }
  const WalkableCoverage& get_coverage() const { return coverage_; }

  size_t get_run_count() const { return plan_.cases.size() * plan_.seed_count; }
  size_t get_baseline_run(size_t run) const { return run - run % plan_.cases.size(); }
  RunDefinition make_definition(size_t run) const;

  /// These are thread-safe. `report` is of a finished run, and `density` is on get_grid.
  /// `read_last_entities` is called only if a crowd may remain at the run's end.
  void add_result(size_t run, const EvacuationReport& report, const DensitySummary& density,
                  const std::function<std::vector<Entity>()>& read_last_entities);
  void add_computed_ticks(uint64_t tick_count) { computed_tick_count_ += tick_count; }
  size_t get_finished_run_count() const { return finished_run_count_; }
  uint64_t get_computed_tick_count() const { return computed_tick_count_; }

  /// The contents of study.json, once every run has its result.
  nlohmann::ordered_json convert_to_json() const;

 private:
  /// Indexed like kStudyMeasures; NaN for a time that is not reached.
  using MeasureValues = std::array<double, kStudyMeasures.size()>;

  struct RunResult {
    /// Its row of study.csv.
    nlohmann::ordered_json row;
    /// Of each cohort, and then of all agents.
    std::vector<MeasureValues> values;
  };
  /// Integers that are summed over the seeds.
  struct CaseTotals {
    /// Of the exits, and then the doors.
    std::vector<double> passage_counts;
    /// CellHistory::crowded_person_ticks up to the sample of index N is `crowding` + N *
    /// `remaining_crowding`, for any N from `last_sample_index` on: a crowd that remains at the end of a run
    /// stays.
    std::vector<MapValue> crowding;
    std::vector<MapValue> remaining_crowding;
    /// The greatest of the runs.
    Tick last_sample_index = 0;
  };

  static MeasureValues measure_removals(const EventSeries& removals, uint64_t agent_count,
                                        double remaining_count);
  /// Whether `run` leaves as many agents behind as its baseline: of `cohort`, or of each one if that is all
  /// agents.
  bool has_same_counts(size_t run, size_t cohort) const;
  /// The statistics of each measure of `values[cohort]`, or of its differences from the baseline.
  nlohmann::ordered_json summarize_case(size_t case_index, size_t cohort, bool is_paired) const;
  void add_effects(size_t case_index, nlohmann::ordered_json& variant) const;

  const StudyPlan plan_;
  const Catalog catalog_;
  const DensityGrid grid_;
  const WalkableCoverage coverage_;
  std::vector<RunResult> results_;
  std::mutex totals_mutex_;
  std::vector<CaseTotals> totals_;
  std::atomic<size_t> finished_run_count_ = 0;
  std::atomic<uint64_t> computed_tick_count_ = 0;
};

}  // namespace throng
