#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/neighbor_grid.h"

namespace throng {

struct StepCall;

/// Separates the owned pedestrians that the kernel must step from those at rest, whose step provably changes
/// nothing: they stand still on a level, and nobody makes them give way. Nobody is at rest in a step that
/// counts neighbours. A thread reuses one instance.
class MoverSelector {
 public:
  /// The evictions of `call` are complete, and `call.output.next` holds the steered pedestrians.
  void flag_movers(const StepCall& call);

  /// The slots of the pedestrians of `row` to step, ascending; valid until the next call. Tallies the others.
  std::span<const uint32_t> select_slots(const StepCall& call, const NeighborGrid::Row& row);

 private:
  bool has_unflagged_slot(const NeighborGrid::Row& row) const;
  void flag_neighbors(const StepCall& call, uint32_t dominant_slot, std::span<const NeighborGrid::Row> rows);
  void flag_neighbors_of_dominants(const StepCall& call, const NeighborGrid::Row& row);

  /// By slot: 1 for a pedestrian that is certainly stepped, and 0 for one that may be at rest.
  std::vector<uint8_t> flags_;
  std::vector<uint32_t> mover_slots_;
  std::vector<uint32_t> unflagged_slots_;
  std::vector<uint32_t> surfaces_;
};

}  // namespace throng
