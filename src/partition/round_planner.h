#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>

#include "partition/load_report.h"
#include "partition/node_table.h"

namespace throng {

/// What the leader has measured recently.
struct RunTiming {
  /// Between typical nodes.
  std::chrono::microseconds round_trip_time{};
  /// Between the commits of consecutive ticks; zero while it is unknown.
  std::chrono::microseconds tick_duration{};
  /// The run has a rate limit, so `tick_duration` does not show what its nodes wait for.
  bool is_paced = false;
};

/// One tick under one placement. Times are in the unit of StepWork::get_cost, on a thread of typical speed.
struct WorkEstimate {
  /// As Placement::estimate_step_time.
  double step_time = 0;
  /// The same in a perfect balance of its owners, and without borders in one of all nodes that may be owners.
  double balanced_step_time = 0;
  double min_step_time = 0;
  /// Of all regions, without their borders.
  double own_cost = 0;
  uint32_t owner_count = 0;
  /// Of all owners together.
  double foreign_ratio = 0;
  /// The most owners that the bound on ghosts allows; may be infinite.
  double max_owner_count = 0;
};

/// Finds the best placement for a round length and a limit on the owners. It is expensive.
using WorkEstimator = std::function<WorkEstimate(Tick round_ticks, uint32_t max_owner_count)>;

/// Chooses the length of a round and the number of owners that make a run fastest, and the interval of the
/// load reports (docs/partitioning.md#choosing-the-round-and-the-owners).
class RoundPlanner {
 public:
  struct Options {
    /// One of kRoundTickCounts, or 0 to choose it.
    Tick round_ticks = 0;
    /// All nodes may own regions, and no range grows for the bound on ghosts.
    bool is_partition_fine = false;
  };

  explicit RoundPlanner(Options options);

  /// Before any report. Keeps a round of one tick for a fine partition, or without a round trip time in
  /// `timing`.
  void choose_first_round(const NodeTable& nodes, const RunTiming& timing,
                          const WorkEstimator& estimate_work);

  void add_report(const LoadReport& report);

  /// Revises the choices if that is due, and returns whether the round or the number of owners among `nodes`
  /// has changed. `work` describes the last planned map. The other arguments are those of
  /// Planner::plan_next_map.
  bool update_choices(const NodeTable& nodes, Tick tick, Tick delay_ticks, const RunTiming& timing,
                      const WorkEstimate& work, const WorkEstimator& estimate_work);

  /// Discards the reports, because a new generation may start at an earlier tick.
  void start_generation();

  const MapIntervals& get_intervals() const { return intervals_; }
  /// More owners would not make the run faster. It may exceed the node count.
  uint32_t get_max_owner_count() const { return max_owner_count_; }
  /// At most that, and also limited by the bound on ghosts; 0 before the first choice.
  uint32_t get_useful_node_count() const { return useful_node_count_; }

 private:
  /// Sums over the reports since the last revision.
  struct Totals {
    double busy_time_ns = 0;
    double completed_cost = 0;
    double tick_count = 0;
    /// The busy time counts for a report without it.
    double shared_cpu_time_ns = 0;
  };
  /// A change between one round length and the next longer one.
  struct RoundStep {
    /// It is not considered before this revision, which is the later the more often it was rejected or made.
    uint64_t next_revision = 0;
    int backoff_count = 0;
  };

  void measure_tick(const RunTiming& timing, const WorkEstimate& work);
  /// Per tick, for the current round length or an adjacent one.
  double estimate_wait(Tick round_ticks) const;
  /// The time of a tick without its steps; unless `has_all_waits`, only with those that round trips explain.
  double estimate_overhead(Tick round_ticks, bool has_all_waits = true) const;
  /// The most owners that each have enough work.
  uint32_t count_owners(Tick round_ticks, const WorkEstimate& work) const;
  /// Infinite if `work` is not allowed.
  double estimate_tick(Tick round_ticks, const WorkEstimate& work) const;
  /// Returns the work with the chosen round.
  WorkEstimate revise_round(const WorkEstimate& work, const WorkEstimator& estimate_work);
  void revise_owner_count(uint32_t node_count, const WorkEstimate& work);
  void update_report_interval(const RunTiming& timing);

  Options options_;
  MapIntervals intervals_;
  uint32_t max_owner_count_ = UINT32_MAX;
  uint32_t useful_node_count_ = 0;
  Totals totals_;
  /// Of a mean node.
  double thread_count_ = 1;
  double ns_per_cost_ = 1;
  double round_trip_ns_ = 0;
  /// The nodes compete for cores, so that one node's wait is another's work.
  bool is_oversubscribed_ = false;
  /// The smoothed wait per tick with the current round, and the number of its samples.
  double wait_ns_ = 0;
  int wait_sample_count_ = 0;
  /// The round and the wait before the last change, until its effect has been measured.
  std::optional<std::pair<Tick, double>> previous_wait_;
  /// Of the recent changes: the powers of the round length with which the wait per tick fell.
  double power_sum_ = 0;
  int power_count_ = 0;
  /// By the shorter length.
  std::map<Tick, RoundStep> steps_;
  uint64_t revision_count_ = 0;
  /// The next revision uses no report of an earlier tick.
  std::optional<Tick> first_valid_tick_;
};

}  // namespace throng
