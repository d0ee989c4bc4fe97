#pragma once

#include <chrono>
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
};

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

  void add_report(const LoadReport& report);

  /// Revises the choices if that is due, and returns whether the round or the number of owners among `nodes`
  /// has changed. The arguments are those of Planner::plan_next_map.
  bool update_choices(const NodeTable& nodes, Tick tick, Tick delay_ticks, const RunTiming& timing);

  /// Discards the reports, because a new generation may start at an earlier tick.
  void start_generation();

  const MapIntervals& get_intervals() const { return intervals_; }
  /// More owners would not make the run faster. It may exceed the node count.
  uint32_t get_max_owner_count() const { return max_owner_count_; }
  /// At most that, and also limited by the bound on ghosts; 0 before the first choice.
  uint32_t get_useful_node_count() const { return useful_node_count_; }

 private:
  struct NodeLoad {
    /// Without its regions.
    LoadReport report;
    /// Per tick, of those regions.
    uint64_t cost = 0;
  };
  /// Sums over one node's reports since the last revision.
  struct Totals {
    double busy_time_ns = 0;
    double completed_cost = 0;
    double tick_count = 0;
  };
  /// What was last measured with one round length. The other lengths predict it badly if the nodes wait for
  /// other reasons too, or if their halos include other floors.
  struct RoundSample {
    /// What the busiest nodes waited per exchange.
    double latency_ns = 0;
    double border_factor = 0;
    /// The number of owners if the bound on ghosts left further nodes idle, and else infinite.
    double owner_limit = 0;
    uint64_t revision = 0;
  };
  class Estimator;

  std::optional<Estimator> make_estimator(const NodeTable& nodes, Tick tick, const RunTiming& timing);
  /// Records a sample, and completes `estimator`, which has its ranges.
  void calibrate_estimator(size_t node_count, const RunTiming& timing, Estimator& estimator);
  void update_report_interval(const RunTiming& timing);

  Options options_;
  MapIntervals intervals_;
  uint32_t max_owner_count_ = UINT32_MAX;
  uint32_t useful_node_count_ = 0;
  std::map<NodeId, NodeLoad> loads_;
  std::map<NodeId, Totals> totals_;
  std::map<Tick, RoundSample> samples_;
  uint64_t revision_count_ = 0;
  /// The next revision uses no report of an earlier tick.
  std::optional<Tick> first_valid_tick_;
  /// The entities within one step of the halo of a range, over the square root of its own. A single owner
  /// cannot measure it.
  double border_factor_;
};

}  // namespace throng
