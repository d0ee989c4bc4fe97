#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/neighbor_grid.h"
#include "model/surroundings.h"
#include "model/terrain.h"
#include "routing/gait.h"

// A block is a group of nearby pedestrians on one surface that the kernel steps together, one per 16-bit
// SIMD lane. No lane's result depends on the other lanes, on the block's centre or on the lane count.

namespace throng {

inline constexpr size_t kMaxLaneCount = 32;
/// The scale of block-relative positions, per millimetre.
inline constexpr int kPositionScale = 4;
/// With this extent along x, every neighbour's scaled position fits in 16 bits.
inline constexpr int32_t kMaxBlockWidthMm = 10000;
/// The scale of the steps in the contact test, per millimetre.
inline constexpr int kStepScale = 64;

template <typename T>
struct alignas(64) LaneArray : std::array<T, kMaxLaneCount> {};

/// One bit per lane.
using LaneSet = uint32_t;

constexpr bool has_lane(LaneSet lanes, size_t lane) {
  return ((lanes >> lane) & 1) != 0;
}

struct Block {
  size_t agent_count = 0;
  uint32_t surface = 0;
  Box2 box;
  Point2 center;
  /// Whether two points of the surface can be in range horizontally but not vertically.
  bool is_steep = false;
  bool is_escalator = false;
  Gait gait;

  /// Lanes from `agent_count` on are idle: they hold stale values, and their results are ignored.
  std::array<Entity, kMaxLaneCount> agents;
  std::array<uint32_t, kMaxLaneCount> slots;
  /// In the owned span.
  std::array<uint32_t, kMaxLaneCount> indices;

  /// In millimetres from `center`.
  LaneArray<int32_t> x;
  LaneArray<int32_t> y;
  LaneArray<int32_t> cells;
  LaneArray<int16_t> radius_mm;
  LaneArray<int16_t> rank;
  /// The unit walking direction; zero for a pedestrian that stands.
  LaneArray<float> direction_x;
  LaneArray<float> direction_y;
  LaneArray<int16_t> speed_mm_per_s;
  LaneArray<int16_t> last_step_x;
  LaneArray<int16_t> last_step_y;
  /// Read only in lanes with a rank.
  LaneArray<float> noise_x;
  LaneArray<float> noise_y;

  /// Results of BlockKernel::propose_steps.
  LaneSet walking_lanes = 0;
  LaneArray<float> free_step_mm;
  LaneArray<float> proposed_step_x;
  LaneArray<float> proposed_step_y;
  LaneArray<int16_t> neighbor_counts;
  /// The pedestrians that wait behind another or at a door's flow limit; only in a step that updates stalls.
  LaneSet queued_lanes = 0;
  /// The caller starts it with the lanes that back off.
  LaneSet retreating_lanes = 0;

  /// Results of BlockKernel::select_steps.
  LaneArray<int16_t> step_x;
  LaneArray<int16_t> step_y;
  /// Some of the lanes whose step ends in its own cell, and the lanes whose cell is in an exit.
  LaneSet staying_lanes = 0;
  LaneSet exit_lanes = 0;
  /// The lanes that make progress; only in a step that updates stalls.
  LaneSet advancing_lanes = 0;
};

/// The lanes that are not idle.
inline LaneSet get_agent_lanes(const Block& block) {
  return ~LaneSet{0} >> (kMaxLaneCount - block.agent_count);
}

/// Per lane, a half-plane that the step must stay in: (step * kStepScale) . normal / 2^15 <= limit.
struct StepConstraint {
  LaneArray<int16_t> normal_x;
  LaneArray<int16_t> normal_y;
  LaneArray<int16_t> limit;
};

/// The pedestrians that may be in range of some lane of a block. The arrays are longer than `count`.
struct Candidates {
  size_t count = 0;
  /// Whether any element of `hidden_lanes` may be non-zero; its content is unspecified otherwise.
  bool has_hidden_lanes = false;
  /// The scaled offset from the block's centre.
  std::vector<DoubledInt16> x;
  std::vector<DoubledInt16> y;
  std::vector<int32_t> slots;
  /// The lanes that do not see the candidate.
  std::vector<LaneSet> hidden_lanes;

  /// Lists of candidate indices.
  std::vector<int32_t> near_indices;
  std::vector<int32_t> ranked_indices;
  std::vector<int32_t> behind_indices;
};

/// The inputs and scratch memory of the kernel for the blocks of one call of Model::step_entities.
struct BlockContext {
  const Terrain* terrain = nullptr;
  NeighborGrid grid;
  Surroundings surroundings;
  /// The rows of the block's surface that are in range of the block's row.
  std::span<const NeighborGrid::Row> adjacent_rows;
  /// For each of them, a slot that is not after the first one in range of the block.
  std::array<uint32_t, 3> row_cursors{};
  /// Bodies further apart neither repel each other nor can touch within one step.
  int32_t near_range_mm = 0;
  Tick tick = 0;
  bool is_stall_due = false;

  Candidates candidates;
  size_t constraint_count = 0;
  std::vector<StepConstraint> constraints;
};

/// The pedestrian rules for one SIMD target.
struct BlockKernel {
  size_t lane_count;
  /// Computes the step that each pedestrian tries, and the constraints on it.
  void (*propose_steps)(BlockContext& context, Block& block);
  /// Selects the first of a fixed series of variations of each proposed step that meets the constraints.
  void (*select_steps)(BlockContext& context, Block& block);
};

/// The kernel of the selected SIMD target (simd_target.h).
BlockKernel get_block_kernel();

}  // namespace throng
