#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <unordered_map>
#include <vector>

#include "partition/domain.h"
#include "partition/load_report.h"
#include "partition/region_map.h"

namespace throng {

/// Siblings merge once they have stayed under the merge threshold for at least this long.
inline constexpr Tick kMinMergeDelayTicks = 120;

/// A region with its latest load: reported, or inherited through a split or merge.
struct Leaf {
  Region region;
  uint32_t weight = 0;
  double cost = 0;
  /// The smoothed change of the cost per tick.
  double cost_trend = 0;
  /// The tick of the last report that measured the cost; kNoTick before the first.
  Tick cost_tick = kNoTick;
  /// False from RegionTree::restore_leaves until the region's first report.
  bool has_load = true;
  std::vector<CellCount> proposed_cells;
  /// The greatest recent estimate of its PlacementProblem::min_range_costs.
  double min_range_cost = 0;

  double forecast_cost(Tick tick_count) const { return std::max(cost / 2, cost + cost_trend * tick_count); }
};

/// What one RegionTree::update_leaves does.
struct TreeUpdate {
  Tick tick = 0;
  SplitRule split_rule;
  uint32_t merge_threshold = 0;
  /// Cells to split or merge whatever their load; 0 for none.
  CellKey forced_split_key = 0;
  CellKey forced_merge_key = 0;
};

/// The shape of the octree, and the hysteresis of its splits and merges. Children inherit the owner of their
/// parent, and a parent that of its costliest descendant.
class RegionTree {
 public:
  explicit RegionTree(std::shared_ptr<const Domain> domain);

  /// Sorted by key.
  std::vector<Leaf>& get_leaves() { return leaves_; }

  /// Starts from `blocks`, with kNoIndex as every owner. Cells with more than `max_spawn_point_count` split
  /// whatever their weight.
  void create_leaves(std::span<const InitialBlock> blocks, const SplitRule& rule,
                     uint64_t max_spawn_point_count);

  /// Starts from `map`, and keeps the loads already known. Returns false, and changes nothing, if the regions
  /// are not leaves of this octree, as in a reference run.
  bool restore_leaves(const RegionMap& map);

  /// Ignores a region that is no longer a leaf.
  void set_load(const RegionLoad& load, Tick tick, double min_range_cost);

  /// For another round length, with which ranges have other halos.
  void clear_min_range_costs() {
    for (Leaf& leaf : leaves_) leaf.min_range_cost = 0;
  }

  /// Splits and merges; returns whether anything changed. Every leaf must have a load.
  bool update_leaves(const TreeUpdate& update);

 private:
  struct CellHistory {
    /// The last tick at which the cell was split or reached the merge threshold.
    Tick busy_tick = 0;
    Tick merge_delay_ticks = kMinMergeDelayTicks;
    bool is_merged = false;
  };

  Leaf* find_leaf(CellKey key);
  bool should_halve(const OctreeCell& cell) const;
  void append_leaf(const OctreeCell& cell, Leaf leaf);
  void append_initial_leaves(const OctreeCell& cell, std::span<const InitialBlock> blocks,
                             const SplitRule& rule, uint64_t max_spawn_point_count);
  void append_updated_leaves(const OctreeCell& cell, std::span<Leaf> leaves, const TreeUpdate& update);
  void append_split_leaves(const OctreeCell& cell, const Leaf& parent, std::span<const CellCount> counts,
                           const TreeUpdate& update);
  void append_merged_leaf(const OctreeCell& cell, std::span<const Leaf> leaves);
  void record_split(CellKey key, Tick tick);

  std::shared_ptr<const Domain> domain_;
  OctreeCell root_;
  std::vector<Leaf> leaves_;
  /// Of the cells that are or recently were divided.
  std::unordered_map<CellKey, CellHistory> histories_;
  bool has_changed_ = false;
};

}  // namespace throng
