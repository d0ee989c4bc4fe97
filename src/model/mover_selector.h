#pragma once

#include <cstdint>
#include <span>

#include "model/rules.h"

namespace throng {

/// Separates the owned pedestrians that the kernel must step from those at rest, whose step provably changes
/// nothing: they stand still on a level, and nobody makes them give way. Nobody is at rest in a step that counts
/// neighbours.
class MoverSelector {
 public:
  /// `call.output.next` holds the steered pedestrians.
  explicit MoverSelector(const StepCall& call);

  /// The slots of the pedestrians of `row` to step, ascending; valid until the next call. Tallies the
  /// others.
  std::span<const uint32_t> select_slots(const NeighborGrid::Row& row);

 private:
  void flag_neighbors(uint32_t dominant_slot, std::span<const NeighborGrid::Row> rows);
  void flag_neighbors_of_dominants(const NeighborGrid::Row& row);
  void flag_disturbed_pedestrians();
  bool is_at_rest(const Entity& pedestrian, uint32_t slot);

  const StepCall& call_;
  const NeighborGrid& grid_;
  /// Whether the workspace's `disturbed_flags` are computed, which the first pedestrian that stands needs.
  bool has_disturbed_flags_ = false;
  uint32_t last_exitless_cell_ = kNoIndex;
};

}  // namespace throng
