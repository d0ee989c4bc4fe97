#pragma once

#include "model/pedestrian/simd/block.h"

// The rules for opposed pedestrians in a narrow passage (docs/model.md). They run in scalar code, for the few
// pedestrians with kPassingFlag.

namespace throng {

/// The width in mm of the space that the pedestrian in `slot` comes from, up to one in which any two bodies
/// pass.
int32_t measure_passage_width(const BlockContext& context, uint32_t slot);

/// Before BlockKernel::propose_steps: fills Block::passing_step_x and Block::passing_step_y for
/// Block::passing_lanes, and adds those that give way to Block::retreating_lanes.
void steer_passing_pedestrians(const BlockContext& context, Block& block);

/// In a step that updates stalls, before the pedestrians move: sets and clears kPassingFlag.
void update_passing_flags(const BlockContext& context, Block& block);

}  // namespace throng
