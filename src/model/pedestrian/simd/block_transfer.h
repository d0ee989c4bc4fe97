#pragma once

#include <span>

#include "model/pedestrian/simd/block.h"

namespace throng {

/// Copies between the entities and the lanes of a block, for one SIMD target.
struct BlockTransfer {
  /// Fills the inputs of the block, from Block::agents to Block::noise_y, with the pedestrians of the
  /// first Block::agent_count of `slots`, and prefetches those of the next block. `steered` is by source.
  void (*load_agents)(const BlockContext& context, Entity* steered, std::span<const uint32_t> slots,
                      Block& block);
  /// Moves each pedestrian horizontally by its selected step.
  void (*store_steps)(const Block& block);
};

BlockTransfer get_block_transfer();

}  // namespace throng
