#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"
#include "partition/border.h"

namespace throng {

/// The counted work of one step of a region.
struct StepWork {
  uint64_t agent_count = 0;
  uint64_t spawn_point_count = 0;
  uint64_t ghost_count = 0;
  uint64_t candidate_count = 0;
  /// Parts of the first two counts; see StepCounts.
  uint64_t skipped_agent_count = 0;
  uint64_t skipped_spawn_point_count = 0;
  uint64_t thin_agent_count = 0;

  /// Approximate nanoseconds of one core, fitted to measured step times (journal/placement.md,
  /// journal/thin-crowds.md).
  constexpr uint64_t get_cost() const {
    return 3000 + 140 * (agent_count - skipped_agent_count) + 40 * skipped_agent_count +
           100 * thin_agent_count + 450 * (spawn_point_count - skipped_spawn_point_count) +
           15 * skipped_spawn_point_count + 50 * ghost_count + 2 * candidate_count / 5;
  }
};

struct CellCount {
  CellKey key = kRootKey;
  uint32_t weight = 0;

  bool operator==(const CellCount&) const = default;
};

struct RegionLoad {
  CellKey key = kRootKey;
  /// See SplitRule::compute_weight.
  uint32_t weight = 0;
  /// The region's part of the ghosts that its last step read.
  uint32_t ghost_count = 0;
  /// Counted work of one step; 0 before the region's first step.
  uint64_t cost = 0;
  /// Above the split threshold: the non-empty cells into which the region should split, sorted by key.
  std::vector<CellCount> proposed_cells;
  uint32_t entity_count = 0;
  SideFractions side_fractions{};

  bool operator==(const RegionLoad&) const = default;
};

/// One node's load at `tick`. Reports may be lost, and a later one replaces an earlier one.
struct LoadReport {
  NodeId node{};
  Tick tick = 0;
  /// The cost of all steps since the previous report, and the wall time for which they occupied the node.
  uint64_t completed_cost = 0;
  uint64_t busy_time_us = 0;
  /// Sorted by key.
  std::vector<RegionLoad> regions;
  uint64_t entity_count = 0;
  /// MapIntervals::report_ticks at `tick`.
  Tick interval_ticks = kMinReportIntervalTicks;
  /// The length of the rounds that the remaining fields describe. All are zero until the node has completed
  /// a round under the current map.
  Tick round_ticks = 0;
  /// Per tick: the counted work for the halo and the received entities.
  uint64_t border_cost = 0;
  /// Per tick: the entities that the node received, and those of its halo that it stepped.
  uint64_t received_ghost_count = 0;
  uint64_t halo_pedestrian_count = 0;
  uint64_t halo_traffic_count = 0;
  /// The most senders of an exchange.
  uint32_t peer_count = 0;
  /// The processor time within `busy_time_us`. Zero unless the node has fewer workers than its machine has
  /// cores, as the nodes of a local cluster do.
  uint64_t shared_cpu_time_us = 0;

  uint64_t get_halo_count() const { return halo_pedestrian_count + halo_traffic_count; }
  /// The bound on ghosts limits this to `entity_count`.
  uint64_t get_foreign_count() const { return std::max(received_ghost_count, get_halo_count()); }
  bool is_ghost_heavy() const { return get_foreign_count() > entity_count; }
  bool operator==(const LoadReport&) const = default;
};

/// How evenly the nodes that have regions are loaded, by the latest report of each.
struct LoadBalance {
  /// A node's cost divided by its speed, relative to a perfect balance.
  double p95_load = 0;
  double max_load = 0;
  /// Nodes that received or stepped, per tick, more entities of others than they own.
  uint32_t ghost_heavy_node_count = 0;
  /// The longest time for which one of them has done so; measure_balance leaves it zero.
  Tick ghost_heavy_ticks = 0;
  double mean_peer_count = 0;
  uint32_t max_peer_count = 0;
  /// The other nodes; measure_balance leaves it zero.
  uint32_t idle_node_count = 0;
  /// Of the last planned map; measure_balance leaves it zero, like the next.
  Tick round_ticks = 0;
  /// The number of owners with which the run would be fastest, even if it has fewer nodes; 0 while unknown.
  uint32_t useful_node_count = 0;
};

/// `speeds` has the speed of the node of each report.
LoadBalance measure_balance(std::span<const LoadReport> reports, std::span<const double> speeds);

/// RegionLoad::proposed_cells for a weight of one at each of `positions` in `cell`; reorders `positions`.
std::vector<CellCount> propose_split(const OctreeCell& cell, const SplitRule& rule,
                                     std::span<Point3> positions);

Bytes encode_load_report(const LoadReport& report);

/// Throws CorruptDataError.
LoadReport decode_load_report(ByteSpan bytes);

}  // namespace throng
