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

/// How the loads of a location's ranges have differed from the geometry of their borders; see LoadModel.
struct BorderCorrection {
  double cost_scale = 1;
  /// The geometry alone counts an entity for each region that needs it.
  double count_scale = 0.85;
  /// PlacementRegion::unexplained_size for a band of 1 mm: by the latest report, and by the recent ones that
  /// were near the bound on ghosts.
  double unexplained_size = 0;
  double remembered_size = 0;
};

/// The time that a location's counted cost takes on a typical machine, relative to other locations.
struct TimeFactor {
  double value = 1;
  uint32_t sample_count = 0;
};

/// The ticks in which a planned map is expected to be in effect.
struct MapLifetime {
  Tick first_tick = 0;
  Tick last_tick = 0;
};

/// A region with its latest load: reported, or inherited through a split or merge.
struct Leaf {
  Region region;
  uint32_t weight = 0;
  double cost = 0;
  /// The smoothed change of the cost per tick, as far as the weight changes with it.
  double cost_trend = 0;
  /// The tick that the cost describes; kNoTick before the first report.
  Tick cost_tick = kNoTick;
  /// Whether the cost is a part of that of the region from which this one was split.
  bool is_cost_inherited = false;
  /// False from RegionTree::restore_leaves until the region's first report.
  bool has_load = true;
  std::vector<CellCount> proposed_cells;
  double entity_count = 0;
  SideFractions side_fractions{};
  BorderCorrection correction;
  TimeFactor time_factor;

  /// The greatest cost within `ticks`, because the slowest node sets the rate.
  double forecast_cost(MapLifetime ticks) const;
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

  /// Those within the cell `key`; none if a leaf is larger.
  std::span<Leaf> find_leaves(CellKey key);

  /// Ignores a region that has been merged.
  void set_load(const RegionLoad& load, Tick tick);

  /// A cell is cut between its floors only if a column of this weight in it would be narrow; always with
  /// zero.
  void set_node_weight(uint64_t weight) { node_weight_ = weight; }

  /// Splits and merges; returns whether anything changed. Every leaf must have a load.
  bool update_leaves(const TreeUpdate& update);

 private:
  struct CellHistory {
    /// The last tick at which the cell was split or reached the merge threshold.
    Tick busy_tick = 0;
    Tick merge_delay_ticks = kMinMergeDelayTicks;
    bool is_merged = false;
  };

  /// Until its map takes effect, a split region still reports.
  void set_parent_load(const RegionLoad& load, Tick tick);
  Leaf* find_leaf(CellKey key);
  bool should_halve(const OctreeCell& cell, uint32_t weight) const;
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
  uint64_t node_weight_ = 0;
  bool has_changed_ = false;
};

}  // namespace throng
