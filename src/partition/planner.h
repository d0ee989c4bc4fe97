#pragma once

#include <memory>
#include <span>

#include "partition/domain.h"
#include "partition/load_report.h"
#include "partition/node_table.h"
#include "partition/region_map.h"
#include "partition/round_planner.h"

namespace throng {

/// For tests: each map has a pseudo-random round length, and forced changes follow at such intervals.
inline constexpr Tick kDrawnRoundTicks = kNoTick;

struct PlannerOptions {
  /// Agents per region; 0 adapts to the population and the cluster.
  uint32_t split_threshold = 0;
  /// Agents per set of siblings; 0 is a third of the split threshold.
  uint32_t merge_threshold = 0;
  /// For tests: every plan_next_map splits, merges or moves pseudo-random regions, whatever the load.
  bool is_change_forced = false;
  /// One of kRoundTickCounts, or kDrawnRoundTicks; 0 adapts to the load and the network.
  Tick round_ticks = 0;
};

/// Whether PlannerOptions::split_threshold asks for regions on all nodes, whatever that costs.
bool is_fine_partition(uint32_t split_threshold);

/// Throws InputError unless `round_ticks` is valid in PlannerOptions.
void check_round_ticks(Tick round_ticks);

/// Decides the region maps of one run. Any map is correct, so its state may be lost at any time: a new
/// planner continues from a stored map. Deterministic, and not thread-safe.
///
/// Every returned map uses only the given `nodes`, which must be on at least two hosts (else
/// UnavailableError). To add or drain a node, include or omit it.
class Planner {
 public:
  /// Throws InputError unless the merge threshold is below the split threshold, and the round length is
  /// valid.
  Planner(std::shared_ptr<const Domain> domain, PlannerOptions options);
  ~Planner();

  /// The round trip time of `timing` determines the first round length.
  RegionMapPointer plan_initial_map(std::span<const PlannerNode> nodes, const RunTiming& timing = {});

  /// The first map of a generation that resumes from a tick stored under `stored_map`. No region
  /// moves if all owners are in `nodes`, and for a new planner are at least half of them; the next map then
  /// restores the balance.
  RegionMapPointer plan_recovery_map(const RegionMap& stored_map, std::span<const PlannerNode> nodes);

  /// Makes plan_next_map return soon, with a poor map, until the first map of another generation is planned.
  /// Unlike the other methods, it may be called from any thread.
  void cancel_searches();

  /// Accepts reports made under any earlier map of the generation.
  void add_load_report(const LoadReport& report);

  /// As of the last call of plan_next_map that considered a change.
  LoadBalance get_balance() const;

  /// For the log: the size of the map that plan_next_map has just returned, what it changes, and why.
  const std::string& describe_last_map() const;

  /// The successor of the map that this planner returned last, or null when no change is due. `tick` is the
  /// latest committed tick, and the map will take effect about `delay_ticks` later. It may be called at any
  /// rate, also before the previous map has taken effect. Without `timing`, the round length and the number
  /// of owners stay.
  RegionMapPointer plan_next_map(std::span<const PlannerNode> nodes, Tick tick, Tick delay_ticks,
                                 const RunTiming& timing = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace throng
