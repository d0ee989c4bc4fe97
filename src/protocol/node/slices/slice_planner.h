#pragma once

#include <deque>
#include <map>
#include <set>

#include "partition/read_boxes.h"
#include "protocol/node/slices/sliced_table.h"

namespace throng {

using PatchListPointer = std::shared_ptr<const PatchList>;

/// Some patches of one field of a table.
struct SliceItem {
  /// An index into SlicedTable::fields.
  uint32_t field = 0;
  PatchListPointer patches;
  /// Those and the other patches around the node, which earlier items have.
  PatchListPointer covered_patches;
  /// FieldArea::is_unbounded.
  bool is_unbounded = false;
  /// The step from this tick is the first that reads it.
  Tick first_tick = 0;
};

/// Decides which cost slices one node lacks: for each table, the patches around its regions in the fields of
/// the destinations whose areas contain any of them. It has no clock and sends nothing.
class SlicePlanner {
 public:
  /// `patch_index` outlives the planner.
  SlicePlanner(const PatchIndex& patch_index, const Reach& reach, NodeId node)
      : patch_index_(patch_index), reach_(reach), node_(node) {}

  /// The steps from `first_tick` on have `map`, instead of those of earlier calls.
  void add_map(Tick first_tick, const RegionMap& map);

  /// Forgets what only the steps before `tick` need.
  void drop_earlier_shares(Tick tick);

  /// Forgets the tables and fields that no longer exist.
  void drop_expired_entries();

  /// What the steps under `table` read and no earlier call has returned.
  std::vector<SliceItem> take_missing_items(const SlicedTablePointer& table);

  /// Makes the fields of `items`, which take_missing_items has returned for `table`, count as missing again.
  void restore_items(const SlicedTable& table, std::span<const SliceItem> items);

 private:
  /// How a share extends the patches that a field has.
  struct Extension {
    PatchListPointer missing_patches;
    Box2 missing_bounds;
    PatchListPointer merged_patches;
  };

  /// The patches that the node requests from a tick on. Their margin lets several maps have one share.
  struct Share {
    Tick first_tick = 0;
    PatchListPointer patches;
    /// The number of patches that its first map needs.
    size_t read_count = 0;
    /// By the patches that a field has, which may be null.
    std::map<PatchListPointer, Extension> extensions;
    /// The tables for which nothing is missing.
    std::set<std::weak_ptr<const SlicedTable>, std::owner_less<>> planned_tables;
  };

  /// What has been requested of one field.
  struct Coverage {
    PatchListPointer patches;
    bool is_unbounded = false;
  };

  const Extension& ensure_extension(Share& share, const PatchListPointer& patches) const;
  void add_share_items(Share& share, const SlicedTable& table, std::vector<SliceItem>& items);

  const PatchIndex& patch_index_;
  const Reach reach_;
  const NodeId node_;
  /// Ordered by first tick.
  std::deque<Share> shares_;
  std::map<std::weak_ptr<const CostField>, Coverage, std::owner_less<>> coverages_;
};

}  // namespace throng
