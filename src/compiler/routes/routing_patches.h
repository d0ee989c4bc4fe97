#pragma once

#include <cstdint>
#include <vector>

#include "base/thread_pool.h"
#include "world/world.h"

namespace throng {

/// The partition of a mesh that routing/route_graph.h describes. Patches and rooms are numbered in the order
/// of their first cells.
struct MeshPartition {
  /// By edge: whether it is a gate, even where both of its cells are in one patch.
  std::vector<uint8_t> is_barrier;
  /// By edge: whether it is a barrier only because it is the cross-section of a street.
  std::vector<uint8_t> is_cross_section;
  /// By edge: Anchor::gap_mm, apart from escalators.
  std::vector<uint16_t> gaps_mm;
  /// By cell: whether it is on a carriageway that has no sidewalk. It is equal for the cells of a patch.
  std::vector<uint8_t> is_carriageway;
  std::vector<uint32_t> cell_patches;
  std::vector<uint32_t> cell_rooms;
  uint32_t patch_count = 0;
  uint32_t room_count = 0;
};

MeshPartition partition_mesh(const World& world, ThreadPool& pool);

}  // namespace throng
