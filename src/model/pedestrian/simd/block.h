#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "entity/simd_lanes.h"
#include "model/pedestrian/simd/mixed_block.h"
#include "model/pedestrian/simd/neighbor_grid.h"
#include "model/pedestrian/surface_rules.h"
#include "model/pedestrian/surroundings.h"
#include "model/pedestrian/terrain.h"
#include "world/gait.h"

// A block is a group of pedestrians, one per lane: in an ordinary block they are close together on one
// surface, and mixed_block.h has the other kind. The kernel steps it in parts of one SIMD vector of 32-bit
// lanes. No lane's result depends on the other lanes or on the size of a part.

namespace throng {

/// With this extent along x, every candidate's scaled offset from the centre of a part fits in 16 bits.
inline constexpr int32_t kMaxBlockWidthMm = 9000;
/// Covers the rounding of the kernel's test of BlockContext::near_range_mm.
inline constexpr int32_t kRangeMarginMm = 20;
/// The scale of the steps in the contact test, per millimetre.
inline constexpr int kStepScale = 64;

struct Block {
  size_t agent_count = 0;
  /// These three are only of an ordinary block. `box` contains the pedestrians.
  uint32_t surface = 0;
  Box2 box;
  /// Whether two points of the surface can be in range horizontally but not vertically.
  bool is_steep = false;
  SurfaceRules rules;
  Gait gait;

  /// Lanes from `agent_count` on are idle: they hold stale values, and their results are ignored.
  /// The pedestrians are elements of StepOutput::next that are steered but not yet moved.
  std::array<Entity*, kMaxLaneCount> agents;
  std::span<const uint32_t> slots;
  /// The lanes with Entity::kWideFlag, and those whose flags of pedestrian.h or DoorState a step may change.
  LaneSet wide_lanes = 0;
  LaneSet flagged_lanes = 0;
  /// The lanes that are under way with kPassingFlag.
  LaneSet passing_lanes = 0;
  /// Some of them, which take no forward step.
  LaneSet yielding_lanes = 0;
  /// The lanes that queue for a stated flow limit, and keep their distance.
  LaneSet metered_lanes = 0;

  /// An idle lane in the last part has the position of the last pedestrian.
  LaneArray<int32_t> x;
  LaneArray<int32_t> y;
  LaneArray<int32_t> z;
  LaneArray<int32_t> cells;
  LaneArray<int16_t> radius_mm;
  LaneArray<int16_t> rank;
  /// The part of a rank that depends on the heading, for those without a rank too.
  LaneArray<int32_t> heading_ranks;
  /// The unit walking direction; zero for a pedestrian that stands.
  LaneArray<float> direction_x;
  LaneArray<float> direction_y;
  LaneArray<int32_t> speed_mm_per_s;
  LaneArray<int32_t> last_step_x;
  LaneArray<int32_t> last_step_y;
  /// Read only in lanes with a rank.
  LaneArray<float> noise_x;
  LaneArray<float> noise_y;
  /// Read only in `passing_lanes`, where it replaces the sidestep and the repulsion of walls.
  LaneArray<float> passing_step_x;
  LaneArray<float> passing_step_y;

  /// Results of BlockKernel::propose_steps.
  LaneSet walking_lanes = 0;
  LaneArray<float> free_step_mm;
  LaneArray<float> proposed_step_x;
  LaneArray<float> proposed_step_y;
  /// Only in a step that counts neighbours.
  LaneArray<int32_t> neighbor_counts;
  /// The pedestrians that wait behind another or at a door's flow limit; only in a step that updates stalls.
  LaneSet queued_lanes = 0;
  /// The pedestrians that meet an oncoming one, or follow one that retreats; only in such a step too.
  LaneSet meeting_lanes = 0;
  /// BlockTransfer::load_agents starts it with the lanes that back off.
  LaneSet retreating_lanes = 0;

  /// Results of BlockKernel::select_steps.
  LaneArray<int32_t> step_x;
  LaneArray<int32_t> step_y;
  /// The lanes that make progress; only in a step that updates stalls.
  LaneSet advancing_lanes = 0;

  /// Some of the lanes whose step ends in its own cell, and the lanes whose cell is in an exit.
  LaneSet staying_lanes = 0;
  LaneSet exit_lanes = 0;
  /// Only on a level: the lanes whose step ends in the road footprint.
  LaneSet road_lanes = 0;
};

/// The lanes that are not idle.
inline LaneSet get_agent_lanes(const Block& block) {
  return ~LaneSet{0} >> (kMaxLaneCount - block.agent_count);
}

/// Two half-planes per lane of a part, which the step must stay in:
/// (step * kStepScale) . normal / 2^16 <= limit, with both products rounded up.
struct StepConstraint {
  LaneArray<int16_t> normal_x;
  LaneArray<int16_t> normal_y;
  LaneArray<int16_t> limit;
};

/// The pedestrians that may be in range of some lane of a part. The arrays are longer than `count`.
struct Candidates {
  size_t count = 0;
  /// Whether any element of `hidden_lanes` may be non-zero; its content is unspecified otherwise.
  bool has_hidden_lanes = false;
  /// The scaled offset from the part's centre.
  AlignedVector<Int16Pair> positions;
  /// As in NeighborGrid.
  AlignedVector<Int16Pair> motions;
  AlignedVector<Int16Pair> bodies;
  AlignedVector<int32_t> slots;
  /// The lanes of the part that do not see the candidate.
  AlignedVector<int32_t> hidden_lanes;

  /// For each two candidates, the low halves of both and then the high halves.
  AlignedVector<Int16Pair> paired_positions;
  AlignedVector<Int16Pair> paired_hidden_lanes;

  /// Lists of candidate indices.
  AlignedVector<int32_t> front_indices;
  AlignedVector<int32_t> near_indices;
  AlignedVector<int32_t> ranked_indices;
  AlignedVector<int32_t> behind_indices;

  /// Makes room for `added_count` more candidates and for a vector after them.
  void reserve_candidates(size_t added_count) {
    const size_t capacity = count + added_count + NeighborGrid::kPaddingCount;
    if (slots.size() >= capacity) [[likely]] {
      return;
    }
    for (AlignedVector<int32_t>* array :
         {&positions, &motions, &bodies, &slots, &hidden_lanes, &paired_positions, &paired_hidden_lanes,
          &front_indices, &near_indices, &ranked_indices, &behind_indices}) {
      array->resize(2 * capacity);
    }
  }
};

/// The inputs and scratch memory of the kernel for the blocks of one call of Model::step_entities.
struct BlockContext {
  const Terrain* terrain = nullptr;
  NeighborGrid grid;
  Surroundings surroundings;
  /// The rows of the block's surface that are in range of the block's row.
  std::span<const NeighborGrid::Row> adjacent_rows;
  /// For each of them, the columns in range of the last part. They only advance.
  std::array<SlotRange, 3> row_windows{};
  /// Bodies further apart neither repel each other nor can touch within one step.
  int32_t near_range_mm = 0;
  Tick tick = 0;
  bool is_stall_due = false;
  /// Select the random streams of the tick.
  uint64_t noise_key = 0;
  uint64_t back_off_key = 0;

  Candidates candidates;
  /// Those of a block's parts follow each other; `constraint_offsets` has the start of each, and the end.
  std::vector<StepConstraint> constraints;
  std::array<size_t, kMaxLaneCount + 1> constraint_offsets{};
  /// Sums StepOutput::candidate_count.
  uint64_t candidate_count = 0;
};

/// The pedestrian rules for one SIMD target.
struct BlockKernel {
  /// Computes the step that each pedestrian tries, and the constraints on it.
  void (*propose_steps)(BlockContext& context, Block& block);
  /// The same for a mixed block.
  void (*propose_mixed_steps)(BlockContext& context, Block& block, const MixedLanes& lanes);
  /// Selects the first of a fixed series of variations of each proposed step that meets the constraints.
  void (*select_steps)(BlockContext& context, Block& block);
  /// Sets Block::staying_lanes and Block::exit_lanes of an ordinary block.
  void (*classify_cells)(const Terrain& terrain, Block& block);
};

/// The kernel of the selected SIMD target (simd_target.h).
BlockKernel get_block_kernel();

}  // namespace throng
