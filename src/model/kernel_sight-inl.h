// Finds the candidates of a block and the lanes that see each; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_SIGHT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_SIGHT_INL_H
#undef THRONG_MODEL_KERNEL_SIGHT_INL_H
#else
#define THRONG_MODEL_KERNEL_SIGHT_INL_H
#endif

#include <bit>

#include "model/kernel_lanes-inl.h"
#include "model/model.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

static_assert(kPositionScale == 1 << 2);

HWY_INLINE I32 encode_coordinate(I32 offset_mm) {
  return hn::Or(hn::And(hn::ShiftLeft<2>(offset_mm), hn::Set(kI32, 0xFFFF)), hn::ShiftLeft<18>(offset_mm));
}

HWY_INLINE I32 decode_coordinate(I32 coordinate) {
  return hn::ShiftRight<18>(coordinate);
}

/// The first slot from `slot` on, and at most `end`, that is in or after the column of `x`.
HWY_INLINE uint32_t skip_columns(const NeighborGrid& grid, uint32_t slot, uint32_t end, int32_t x) {
  const I32 column_x = hn::Set(kI32, x & -NeighborGrid::kColumnWidthMm);
  while (slot < end) {
    const LaneSet lanes_before = get_lane_set(kI32, hn::LoadU(kI32, grid.get_x() + slot) < column_x);
    const auto skipped_count = static_cast<uint32_t>(std::countr_one(lanes_before));
    if (skipped_count < kPartLaneCount) return std::min(slot + skipped_count, end);
    slot += kPartLaneCount;
  }
  return end;
}

/// Appends the pedestrians of `rows`, from `first_slots` on, that are in range of the block's box.
inline void append_candidates(BlockContext& context, const Block& block,
                              std::span<const NeighborGrid::Row> rows,
                              const std::array<uint32_t, 3>& first_slots) {
  const NeighborGrid& grid = context.grid;
  const int32_t* const grid_x = grid.get_x();
  const int32_t* const grid_y = grid.get_y();
  Candidates& candidates = context.candidates;
  int32_t* const candidate_x = candidates.x.data();
  int32_t* const candidate_y = candidates.y.data();
  int32_t* const slots = candidates.slots.data();
  size_t count = candidates.count;
  const I32 center_x = hn::Set(kI32, block.center.x);
  const I32 center_y = hn::Set(kI32, block.center.y);
  const I32 half_width = hn::Set(kI32, block.box.max.x - block.center.x);
  const I32 half_height = hn::Set(kI32, block.box.max.y - block.center.y);
  const I32 range = hn::Set(kI32, kInteractionRangeMm);
  const int32_t max_x = NeighborGrid::get_column_max(block.box.max.x + kInteractionRangeMm);

  for (size_t row = 0; row < rows.size(); ++row) {
    const uint32_t end = rows[row].end;
    const I32 end_slot = hn::Set(kI32, static_cast<int32_t>(end));
    I32 slot_vector = hn::Iota(kI32, static_cast<int32_t>(first_slots[row]));
    for (uint32_t slot = first_slots[row]; slot < end && grid_x[slot] <= max_x; slot += kPartLaneCount) {
      const I32 x = hn::LoadU(kI32, grid_x + slot) - center_x;
      const I32 y = hn::LoadU(kI32, grid_y + slot) - center_y;
      const I32 gap_x = clamp_lanes(hn::Abs(x) - half_width, hn::Zero(kI32), range);
      const I32 gap_y = clamp_lanes(hn::Abs(y) - half_height, hn::Zero(kI32), range);
      const LanePacker kept(hn::And(slot_vector < end_slot, gap_x * gap_x + gap_y * gap_y < range * range));
      kept.store_packed(encode_coordinate(x), candidate_x + count);
      kept.store_packed(encode_coordinate(y), candidate_y + count);
      kept.store_packed(slot_vector, slots + count);
      count += kept.count_lanes();
      slot_vector = slot_vector + hn::Set(kI32, kPartLaneCount);
    }
  }
  candidates.count = count;
}

/// Lists the candidates from index `first` on whose orientation to the segment is below `threshold`, and that
/// are in range of its bounding box.
HWY_INLINE size_t list_candidates_behind(Candidates& candidates, size_t first, const Point2& start,
                                         const Point2& end, int32_t threshold) {
  const I32 edge_x = hn::Set(kI32, end.x - start.x);
  const I32 edge_y = hn::Set(kI32, end.y - start.y);
  const I32 middle_x = hn::Set(kI32, (start.x + end.x) / 2);
  const I32 middle_y = hn::Set(kI32, (start.y + end.y) / 2);
  const I32 reach_x = hn::Set(kI32, std::abs(end.x - start.x) / 2 + kInteractionRangeMm + 1);
  const I32 reach_y = hn::Set(kI32, std::abs(end.y - start.y) / 2 + kInteractionRangeMm + 1);
  const I32 end_index = hn::Set(kI32, static_cast<int32_t>(candidates.count));
  const I32 limit = hn::Set(kI32, threshold - static_cast<int32_t>(compute_orientation(start, end, {})));
  int32_t* const behind_indices = candidates.behind_indices.data();
  size_t count = 0;
  for (size_t index = first; index < candidates.count; index += kPartLaneCount) {
    const I32 indices = hn::Iota(kI32, 0) + hn::Set(kI32, static_cast<int32_t>(index));
    const I32 x = decode_coordinate(hn::LoadU(kI32, candidates.x.data() + index));
    const I32 y = decode_coordinate(hn::LoadU(kI32, candidates.y.data() + index));
    const I32 margins = hn::Or(reach_x - hn::Abs(x - middle_x), reach_y - hn::Abs(y - middle_y));
    const auto is_behind =
        hn::AndNot(margins < hn::Zero(kI32), hn::And(edge_x * y - edge_y * x < limit, indices < end_index));
    const LanePacker behind(is_behind);
    behind.store_packed(indices, behind_indices + count);
    count += behind.count_lanes();
  }
  return count;
}

/// For each candidate from index `first` on, adds to its hidden lanes (or with kIsOpening, removes from them)
/// the lanes whose line to it crosses `barrier` from left to right. The tests are exact in 32 bits, because a
/// barrier is at most 32 m long and is near the block.
template <bool kIsOpening>
HWY_INLINE void apply_barrier(Candidates& candidates, size_t first, const Block& block,
                              const Barrier& barrier) {
  const Point2 start = {barrier.start.x - block.center.x, barrier.start.y - block.center.y};
  const Point2 end = {barrier.end.x - block.center.x, barrier.end.y - block.center.y};
  const size_t behind_count = list_candidates_behind(candidates, first, start, end, kIsOpening ? 1 : 0);
  if (behind_count == 0) return;
  if (!candidates.has_hidden_lanes) {
    std::fill_n(candidates.hidden_lanes.begin(), candidates.count, 0);
    candidates.has_hidden_lanes = true;
  }
  const DoubledInt16* const candidate_x = candidates.x.data();
  const DoubledInt16* const candidate_y = candidates.y.data();
  const int32_t* const behind_indices = candidates.behind_indices.data();
  LaneSet* const hidden_lanes = candidates.hidden_lanes.data();
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    const I32 x = hn::Load(kI32, block.x.data() + lane);
    const I32 y = hn::Load(kI32, block.y.data() + lane);
    const I32 start_x = hn::Set(kI32, start.x) - x;
    const I32 start_y = hn::Set(kI32, start.y) - y;
    const I32 end_x = hn::Set(kI32, end.x) - x;
    const I32 end_y = hn::Set(kI32, end.y) - y;
    const LaneSet facing_lanes = get_lane_set(kI32, start_x * end_y - start_y * end_x > hn::Set(kI32, -1));
    if (facing_lanes == 0) continue;
    for (size_t item = 0; item < behind_count; ++item) {
      const int32_t index = behind_indices[item];
      const I32 offset_x = decode_coordinate(hn::Set(kI32, candidate_x[index])) - x;
      const I32 offset_y = decode_coordinate(hn::Set(kI32, candidate_y[index])) - y;
      const auto is_missed =
          hn::Or(offset_x * start_y > offset_y * start_x, offset_x * end_y < offset_y * end_x);
      const LaneSet crossing_lanes = (facing_lanes & ~get_lane_set(kI32, is_missed)) << lane;
      hidden_lanes[index] =
          kIsOpening ? hidden_lanes[index] & ~crossing_lanes : hidden_lanes[index] | crossing_lanes;
    }
  }
}

inline void apply_occluders(Candidates& candidates, size_t first, const Block& block,
                            std::span<const Barrier> occluders) {
  for (const Barrier& occluder : occluders) apply_barrier<false>(candidates, first, block, occluder);
}

/// Hides the candidates from index `first` on from the lanes that are out of range vertically.
inline void apply_vertical_range(BlockContext& context, size_t first, const Block& block) {
  Candidates& candidates = context.candidates;
  LaneArray<int32_t> elevations{};
  for (size_t lane = 0; lane < block.agent_count; ++lane) elevations[lane] = block.agents[lane].position.z;
  for (size_t index = first; index < candidates.count; ++index) {
    const I32 z = hn::Set(kI32, context.grid.get_traits()[candidates.slots[index]].z);
    for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
      const I32 height = hn::Abs(hn::Load(kI32, elevations.data() + lane) - z);
      candidates.hidden_lanes[index] |= get_lane_set(kI32, height > hn::Set(kI32, kInteractionRangeMm))
                                        << lane;
    }
  }
}

/// Appends the candidates of another surface. A lane sees one only through an opening to that surface.
inline void append_joined_candidates(BlockContext& context, const Block& block, uint32_t surface) {
  Candidates& candidates = context.candidates;
  const size_t first = candidates.count;
  const Box2 sight_box = block.box.get_grown(kInteractionRangeMm);
  const std::span<const NeighborGrid::Row> rows = context.grid.find_rows(surface, sight_box);
  std::array<uint32_t, 3> first_slots{};
  for (size_t row = 0; row < rows.size(); ++row)
    first_slots[row] = context.grid.find_first_slot(rows[row], sight_box.min.x);
  append_candidates(context, block, rows, first_slots);
  if (candidates.count == first) return;
  LaneSet* const hidden_lanes = candidates.hidden_lanes.data();
  if (!candidates.has_hidden_lanes) std::fill_n(hidden_lanes, first, 0);
  candidates.has_hidden_lanes = true;
  std::fill(hidden_lanes + first, hidden_lanes + candidates.count, kAllLanes);
  for (const Surroundings::Opening& opening : context.surroundings.get_openings()) {
    if (opening.surface == surface) apply_barrier<true>(candidates, first, block, opening.barrier);
  }
  apply_vertical_range(context, first, block);
  apply_occluders(candidates, first, block,
                  context.surroundings.find_joined_occluders(*context.terrain, surface));
}

inline void find_candidates(BlockContext& context, const Block& block) {
  Candidates& candidates = context.candidates;
  candidates.count = 0;
  for (size_t row = 0; row < context.adjacent_rows.size(); ++row) {
    // The next block may start up to one column before this one.
    const int32_t min_x = block.box.min.x - kInteractionRangeMm - NeighborGrid::kColumnWidthMm;
    context.row_cursors[row] =
        skip_columns(context.grid, context.row_cursors[row], context.adjacent_rows[row].end, min_x);
  }
  append_candidates(context, block, context.adjacent_rows, context.row_cursors);
  candidates.has_hidden_lanes = block.is_steep;
  if (block.is_steep) {
    std::fill_n(candidates.hidden_lanes.begin(), candidates.count, 0);
    apply_vertical_range(context, 0, block);
  }
  for (const uint32_t surface : context.surroundings.get_other_surfaces()) {
    append_joined_candidates(context, block, surface);
  }
  apply_occluders(candidates, 0, block, context.surroundings.get_occluders());
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
