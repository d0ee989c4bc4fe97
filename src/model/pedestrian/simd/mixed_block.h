#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "entity/simd_lanes.h"
#include "model/pedestrian/cell_segments.h"
#include "model/pedestrian/simd/neighbor_grid.h"

// In a thin crowd, a block of nearby pedestrians would be almost empty. A mixed block holds pedestrians from
// anywhere on any level, each with its own neighbours and walls. It gives the same results. A pedestrian near
// a door, a connector or a ranked neighbour is left to the ordinary blocks.

namespace throng {

struct PedestrianCall;

/// What a mixed block has in addition to its Block.
struct MixedLanes {
  static constexpr size_t kMaxNeighborCount = 48;
  static constexpr size_t kMaxWallCount = 12;
  /// The offset of a neighbour that contributes to no term.
  static constexpr Int16Pair kOutOfRange = make_int16_pair(20000, 20000);

  /// The neighbours of one lane, itself among them, as in Candidates. Each array has room for the
  /// vectors that are stored before the count is tested.
  struct alignas(64) Neighbors {
    using Values = std::array<Int16Pair, kMaxNeighborCount + 2 * kMaxLaneCount>;
    /// From the lane. An odd number of cache lines keeps the lanes in different sets of the cache.
    alignas(64) Values offsets;
    alignas(64) Values motions;
    alignas(64) Values bodies;
  };

  /// One wall for each of `lanes`, relative to the lane.
  struct Walls {
    LaneArray<float> start_x;
    LaneArray<float> start_y;
    LaneArray<float> edge_x;
    LaneArray<float> edge_y;
    LaneSet lanes;
  };

  size_t count = 0;
  std::array<uint32_t, kMaxLaneCount> slots{};
  std::array<const CellRecord*, kMaxLaneCount> records{};
  /// Zero from `count` on.
  LaneArray<int32_t> neighbor_counts{};
  std::array<Neighbors, kMaxLaneCount> neighbors{};
  /// The elements of `walls` in use. A lane has its walls in the order of the barrier index.
  size_t wall_count = 0;
  std::array<Walls, kMaxWallCount> walls{};
  /// See Surroundings::get_flanked_lanes.
  LaneSet flanked_lanes = 0;
};

/// The pedestrians that may enter a mixed block.
struct ThinMovers {
  /// Ascending, and padded for prefetches.
  AlignedVector<int32_t> slots;
  /// By element of `slots`; valid up to the distance of the prefetches past `index`.
  std::vector<const CellRecord*> records;
  size_t count = 0;
  /// The next element of `slots`.
  size_t index = 0;
  /// By slot of the grid: a number for its row in the high bits, plus its column, modulo 2^32. The numbers of
  /// adjacent rows differ by 1, and those of other consecutive rows by 2.
  AlignedVector<int32_t> keys;
  /// The slot of the last mover whose neighbours were found. For the row before its own, its own row and the
  /// next: the first slot that may be in range of later movers.
  size_t last_slot = 0;
  std::array<size_t, 3> first_slots{};
};

/// Fills the ThinMovers of `call`, whose idle pedestrians have been woken.
void list_thin_movers(const PedestrianCall& call);

/// Fills the MixedLanes of `call` with the next thin movers, and gives them kGhostActivity, so that the
/// ordinary blocks skip them. Returns false if none is left.
bool fill_mixed_lanes(const PedestrianCall& call);

/// Sets Block::staying_lanes, Block::exit_lanes and Block::road_lanes of a mixed block with selected steps.
void classify_mixed_steps(const PedestrianCall& call);

}  // namespace throng
