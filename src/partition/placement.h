#pragma once

#include <cmath>

#include "partition/placement_problem.h"

namespace throng {

/// Foreign entities per own one: what a range is planned to have at most, and the most that it may keep.
inline constexpr double kPlannedForeignRatio = 0.87;
inline constexpr double kMaxForeignRatio = 0.96;

/// One node's regions, per tick.
struct RangeLoad {
  /// With the border's.
  double cost = 0;
  double entity_count = 0;
  double linked_foreign_count = 0;
  /// The square of the other foreign entities; see PlacementRegion::unexplained_size.
  double squared_unexplained_count = 0;
  int32_t region_count = 0;

  double count_foreign_entities() const {
    return linked_foreign_count + std::sqrt(std::max(0.0, squared_unexplained_count));
  }
  double get_foreign_ratio() const { return count_foreign_entities() / std::max(entity_count, 1.0); }
};

/// Owners for the regions of a problem, with the loads that follow from them, and the operations that change
/// them (docs/partitioning.md#placement). Deterministic.
class Placement {
 public:
  /// `owners` has a node for each region, or kNoIndex for an orphan. `problem` must outlive the placement.
  Placement(const PlacementProblem& problem, std::span<const uint32_t> owners);

  /// These have no orphans.
  const std::vector<uint32_t>& get_owners() const { return owners_; }
  /// By node.
  std::span<const RangeLoad> get_loads() const { return std::span(loads_).first(orphan_node_); }
  double get_step_time(uint32_t node) const { return loads_[node].cost / problem_->speeds[node]; }
  uint32_t count_owners() const;
  /// Those with more than about half of their share.
  uint32_t count_filled_owners() const;
  bool has_orphans() const { return loads_.back().region_count > 0; }
  /// The step time of all owners in a perfect balance.
  double compute_balanced_time() const;
  /// The time of a tick's steps: a little more than the longest one, because the others vary too.
  double estimate_step_time() const;
  /// The same in a perfect balance.
  double estimate_balanced_step_time() const;
  /// Of all owners together.
  double compute_foreign_ratio() const;
  /// The node that exceeds kMaxForeignRatio most, or kNoIndex.
  uint32_t find_ghost_heavy_node() const;
  /// Of the cost, the part whose owner is not the problem's.
  double compute_moved_fraction() const;

  /// Makes the regions of `node` orphans.
  void remove_owner(uint32_t node);
  /// Gives `node`, which has no regions, about its share of the orphans, or else a part of the range that
  /// gains most from that.
  void add_owner(uint32_t node);
  /// Gives each orphan to a neighbour. There must be an owner.
  void assign_orphans();
  void swap_owners(uint32_t first_node, uint32_t second_node);
  /// Moves regions between the neighbours of one zone, for a shorter step time, shorter borders and the bound
  /// on ghosts, and few regions away from the problem's owners.
  void refine_borders();

  /// The other owners that have a region linked to one of each node's.
  std::vector<std::vector<uint32_t>> list_peers() const;

 private:
  /// The effect of moving one region.
  struct Move {
    RangeLoad source;
    RangeLoad target;
    int cut_link_change = 0;
  };

  /// Gives all but the costliest connected part of each range to a neighbour.
  void merge_fragments();
  Move describe_move(uint32_t region, uint32_t target) const;
  void apply_move(uint32_t region, uint32_t target, const Move& move);
  void move_region(uint32_t region, uint32_t target) {
    apply_move(region, target, describe_move(region, target));
  }
  std::vector<uint32_t> list_regions(uint32_t node) const;

  const PlacementProblem* problem_;
  /// The index that stands for the owner of the orphans; the last of `loads_`.
  uint32_t orphan_node_;
  std::vector<uint32_t> owners_;
  std::vector<RangeLoad> loads_;
};

}  // namespace throng
