// Finds the candidates of a part of a block and the lanes that see each; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_SIGHT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_SIGHT_INL_H
#undef THRONG_MODEL_KERNEL_SIGHT_INL_H
#else
#define THRONG_MODEL_KERNEL_SIGHT_INL_H
#endif

#include <bit>
#include <cmath>

#include "model/core/reach.h"
#include "model/pedestrian/simd/kernel_entity-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// The lanes of a block from `first_lane` on that one vector holds. A LaneSet of a part starts at that lane.
struct Part {
  size_t first_lane;
  size_t agent_count;
  Box2 box;
  Point2 center;
  /// Scaled pairs of x and y: each lane's offset from `center`, and that of the box's furthest corner.
  I16 positions;
  I16 half_size;

  bool has_any_lane(LaneSet block_lanes) const { return ((block_lanes >> first_lane) & kPartLanes) != 0; }
  bool is_affected_by(const BoxedBarrier& barrier) const { return has_any_lane(barrier.lanes); }
};

HWY_INLINE Part make_part(const Block& block, size_t first_lane) {
  const I32 x = load_integers(block.x, first_lane);
  const I32 y = load_integers(block.y, first_lane);
  const Box2 box = {{hn::GetLane(hn::MinOfLanes(kI32, x)), hn::GetLane(hn::MinOfLanes(kI32, y))},
                    {hn::GetLane(hn::MaxOfLanes(kI32, x)), hn::GetLane(hn::MaxOfLanes(kI32, y))}};
  const Point2 center = {(box.min.x + box.max.x) >> 1, (box.min.y + box.max.y) >> 1};
  static_assert(kPositionScale == 1 << 2);
  return {first_lane,
          std::min(block.agent_count - first_lane, kPartLaneCount),
          box,
          center,
          hn::ShiftLeft<2>(join_low_halves(x - set_i32(center.x), y - set_i32(center.y))),
          set_pair(wrap_position({box.max.x - center.x, box.max.y - center.y}))};
}

/// The squared scaled distance of `positions` from the box with `half_size` round their origin.
HWY_INLINE I32 compute_squared_gap(I16 positions, I16 half_size) {
  const I16 gap = subtract_to_zero(hn::Abs(positions), half_size);
  return multiply_pairs(gap, gap);
}

/// Exceeds the squared scaled length of every offset that compute_coarse_square puts below `range_mm`.
HWY_INLINE I32 set_squared_range(int32_t range_mm) {
  int32_t square = (range_mm * range_mm + 2 * 4096) * kPositionScale * kPositionScale;
  // GCC compiles a comparison with a known constant to two instructions.
  asm("" : "+r"(square));
  return set_i32(square);
}

/// Appends the pedestrians of `windows` that are in range of the part's box.
HWY_INLINE void append_candidates(BlockContext& context, const Part& part,
                                  std::span<const SlotRange> windows) {
  Candidates& candidates = context.candidates;
  uint32_t slot_count = 0;
  for (const SlotRange& window : windows) slot_count += window.end - window.begin;
  candidates.reserve_candidates(slot_count);
  const Int16Pair* const grid_positions = context.grid.get_wrapped_positions();
  const Int16Pair* const grid_motions = context.grid.get_motions();
  const Int16Pair* const grid_bodies = context.grid.get_bodies();
  Int16Pair* const positions = candidates.positions.data();
  Int16Pair* const motions = candidates.motions.data();
  Int16Pair* const bodies = candidates.bodies.data();
  int32_t* const slots = candidates.slots.data();
  const I16 center = set_pair(wrap_position(part.center));
  const I16 half_size = part.half_size;
  const I32 squared_range = set_squared_range(kInteractionRangeMm);
  size_t count = candidates.count;
  for (const SlotRange window : windows) {
    if (window.begin == window.end) continue;
    I32 first_slot = set_i32(static_cast<int32_t>(window.begin));
    size_t slot = window.begin;
    Mask32 is_kept;
    do {
      const I16 offsets = load_pairs(grid_positions + slot) - center;
      is_kept = compute_squared_gap(offsets, half_size) < squared_range;
      const LanePacker kept(is_kept);
      kept.store_packed(to_pairs(offsets), positions + count);
      kept.store_packed(hn::LoadU(kI32, grid_motions + slot), motions + count);
      kept.store_packed(hn::LoadU(kI32, grid_bodies + slot), bodies + count);
      kept.store_indices(first_slot, slots + count);
      count += kept.count_lanes();
      first_slot = first_slot + set_i32(kPartLaneCount);
      slot += kPartLaneCount;
    } while (slot < window.end);
    // Removes those past the end of the window.
    count -= hwy::PopCount(get_lane_set(kI32, is_kept) >> (window.end + kPartLaneCount - slot));
  }
  // The part's centre fills the last vector, which the sight tests read whole.
  hn::StoreU(hn::Zero(kI32), kI32, positions + count);
  candidates.count = count;
}

/// Makes Candidates::hidden_lanes valid for the first `count` candidates.
HWY_INLINE void enable_hidden_lanes(Candidates& candidates, size_t count) {
  if (!std::exchange(candidates.has_hidden_lanes, true))
    std::fill_n(candidates.hidden_lanes.begin(), count, 0);
}

/// The line of a barrier: a position is on its right if its product with `normal` is below `limit`.
struct BarrierLine {
  I16 normal;
  I32 limit;

  HWY_INLINE auto find_lanes_behind(I16 positions) const { return multiply_pairs(positions, normal) < limit; }
};

/// Lists the candidates from index `first` on that are behind `line`, and at most `range_mm` from `box`,
/// which is relative to the part's centre.
HWY_INLINE std::span<const int32_t> list_candidates_behind(Candidates& candidates, size_t first,
                                                           const BarrierLine& line, const Box2& box,
                                                           int32_t range_mm) {
  const Int16Pair* const positions = candidates.positions.data();
  const size_t count = candidates.count;
  const auto set_corner = [](const Point2& corner) HWY_ATTR {
    constexpr int32_t kMaxOffsetMm = INT16_MAX / kPositionScale;
    return set_pair(wrap_position({std::clamp(corner.x, -kMaxOffsetMm, kMaxOffsetMm),
                                   std::clamp(corner.y, -kMaxOffsetMm, kMaxOffsetMm)}));
  };
  const I16 min = set_corner(box.min);
  const I16 max = set_corner(box.max);
  const I32 squared_range = set_squared_range(range_mm);
  IndexListWriter behind(candidates.behind_indices);
  I32 first_index = set_i32(static_cast<int32_t>(first));
  for (size_t index = first; index < count; index += kPartLaneCount) {
    const I16 position = load_pairs(positions + index);
    const I16 gap = hn::SaturatedSub(position, clamp_lanes(position, min, max));
    behind.append_lanes(first_index,
                        hn::And(line.find_lanes_behind(position), multiply_pairs(gap, gap) < squared_range));
    first_index = first_index + set_i32(kPartLaneCount);
  }
  return behind.get_indices();
}

/// Per lane, a normal of the ray to `point`, which is relative to the part's centre, on the side that `sign`
/// selects. Zero for a point so far away that no line to a neighbour in range passes beyond it.
HWY_INLINE I16 compute_ray_normals(const Part& part, const Point2& point, int16_t sign) {
  constexpr int32_t kMaxOffsetMm = 24000;
  if (std::max(std::abs(point.x), std::abs(point.y)) > kMaxOffsetMm) return hn::Zero(kI16);
  const I16 ray = set_pair(make_int16_pair(point.x, point.y)) - hn::ShiftRight<2>(part.positions);
  return swap_halves(ray) * set_pair(make_int16_pair(-sign, sign));
}

/// For each candidate from index `first` on, adds to its hidden lanes (or with kIsOpening, removes from them)
/// the lanes whose line to it crosses `barrier` from left to right. The tests are exact for the pairs in
/// range, because a barrier is at most 32 m long and its line is near the block.
template <bool kIsOpening>
HWY_INLINE void apply_barrier(Candidates& candidates, size_t first, const Part& part,
                              const BoxedBarrier& barrier) {
  if (!part.is_affected_by(barrier)) return;
  // Exceeds every distance that the rounding of the pair terms puts in range.
  constexpr int32_t kSightRangeMm = kInteractionRangeMm + 2;
  const Box2 box = {{barrier.box.min.x - part.center.x, barrier.box.min.y - part.center.y},
                    {barrier.box.max.x - part.center.x, barrier.box.max.y - part.center.y}};
  const int32_t gap_x = std::max({barrier.box.min.x - part.box.max.x, part.box.min.x - barrier.box.max.x, 0});
  const int32_t gap_y = std::max({barrier.box.min.y - part.box.max.y, part.box.min.y - barrier.box.max.y, 0});
  const int32_t squared_gap = gap_x * gap_x + gap_y * gap_y;
  if (squared_gap > kSightRangeMm * kSightRangeMm) return;
  const auto gap_mm = static_cast<int32_t>(std::sqrt(static_cast<float>(squared_gap)));

  const Point2 start = {barrier.start.x - part.center.x, barrier.start.y - part.center.y};
  const Point2 end = {barrier.end.x - part.center.x, barrier.end.y - part.center.y};
  BarrierLine line = {set_pair(make_int16_pair(start.y - end.y, end.x - start.x)),
                      set_i32(static_cast<int32_t>(-kPositionScale * compute_orientation(start, end, {})))};
  const LaneSet facing_lanes = get_lane_set(kI32, line.find_lanes_behind(part.positions)) ^ kPartLanes;
  if (facing_lanes == 0) return;
  if constexpr (kIsOpening) line.limit = line.limit + set_i32(1);
  const std::span<const int32_t> behind_indices =
      list_candidates_behind(candidates, first, line, box, kSightRangeMm - gap_mm);
  if (behind_indices.empty()) return;

  const bool had_hidden_lanes = candidates.has_hidden_lanes;
  enable_hidden_lanes(candidates, candidates.count);
  int32_t all_crossing_lanes = 0;
  const Int16Pair* const positions = candidates.positions.data();
  int32_t* const hidden_lanes = candidates.hidden_lanes.data();
  const I16 lane_positions = part.positions;
  const I16 start_normals = compute_ray_normals(part, start, 1);
  const I16 end_normals = compute_ray_normals(part, end, -1);
  for (const int32_t index : behind_indices) {
    const I16 offsets = hn::SaturatedSub(set_pair(positions[index]), lane_positions);
    const I32 sides = hn::Or(multiply_pairs(offsets, start_normals), multiply_pairs(offsets, end_normals));
    const auto crossing_lanes =
        static_cast<int32_t>(facing_lanes & ~get_lane_set(kI32, sides < hn::Zero(kI32)));
    hidden_lanes[index] =
        kIsOpening ? hidden_lanes[index] & ~crossing_lanes : hidden_lanes[index] | crossing_lanes;
    all_crossing_lanes |= crossing_lanes;
  }
  candidates.has_hidden_lanes = had_hidden_lanes || all_crossing_lanes != 0;
}

HWY_NOINLINE inline void apply_occluders(Candidates& candidates, size_t first, const Part& part,
                                         std::span<const BoxedBarrier> occluders) {
  for (const BoxedBarrier& occluder : occluders) apply_barrier<false>(candidates, first, part, occluder);
}

/// Hides the candidates from index `first` on from the lanes that are out of range vertically. With
/// `is_level`, there is at least one, and all have the same elevation.
inline void apply_vertical_range(BlockContext& context, size_t first, const Block& block, const Part& part,
                                 bool is_level) {
  Candidates& candidates = context.candidates;
  const I32 lane_z = load_integers(block.z, part.first_lane);
  const auto find_distant_lanes = [&](size_t index) HWY_ATTR {
    const I32 z = set_i32(context.grid.get_entity(candidates.slots[index]).position.z);
    return static_cast<int32_t>(get_lane_set(kI32, hn::Abs(lane_z - z) > set_i32(kInteractionRangeMm)));
  };
  if (is_level && find_distant_lanes(first) == 0) return;
  const bool had_hidden_lanes = candidates.has_hidden_lanes;
  enable_hidden_lanes(candidates, candidates.count);
  int32_t* const hidden_lanes = candidates.hidden_lanes.data();
  int32_t all_distant_lanes = 0;
  for (size_t index = first, count = candidates.count; index < count; ++index) {
    if (hidden_lanes[index] == kPartLanes) continue;
    const int32_t distant_lanes = find_distant_lanes(index);
    hidden_lanes[index] |= distant_lanes;
    all_distant_lanes |= distant_lanes;
  }
  candidates.has_hidden_lanes = had_hidden_lanes || all_distant_lanes != 0;
}

/// Appends the candidates of another surface. A lane sees one only through an opening to that surface.
HWY_NOINLINE inline void append_joined_candidates(BlockContext& context, const Block& block, const Part& part,
                                                  uint32_t surface) {
  const NeighborGrid& grid = context.grid;
  Candidates& candidates = context.candidates;
  const size_t first = candidates.count;
  const Box2 sight_box = part.box.get_grown(kInteractionRangeMm);
  const std::span<const NeighborGrid::Row> rows = grid.find_rows(surface, sight_box);
  std::array<SlotRange, 3> windows{};
  for (size_t row = 0; row < rows.size(); ++row) {
    windows[row] = {grid.find_first_slot(rows[row], sight_box.min.x),
                    grid.find_first_slot(rows[row], grid.get_column_max(sight_box.max.x) + 1)};
  }
  append_candidates(context, part, windows);
  if (candidates.count == first) return;
  enable_hidden_lanes(candidates, first);
  std::fill_n(candidates.hidden_lanes.data() + first, candidates.count - first, kPartLanes);
  for (const Surroundings::Opening& opening : context.surroundings.get_openings()) {
    if (opening.surface == surface) apply_barrier<true>(candidates, first, part, opening.barrier);
  }
  apply_vertical_range(context, first, block, part,
                       context.terrain->get_mesh().surfaces[surface].kind == Surface::Kind::kLevel);
  apply_occluders(candidates, first, part,
                  context.surroundings.find_joined_occluders(*context.terrain, surface));
}

HWY_INLINE void find_candidates(BlockContext& context, const Block& block, const Part& part) {
  const NeighborGrid& grid = context.grid;
  Candidates& candidates = context.candidates;
  candidates.count = 0;
  candidates.has_hidden_lanes = false;
  // From whole columns, because only those ascend from part to part.
  const int32_t begin_x = grid.get_column_min(grid.get_column_min(part.box.min.x) - kInteractionRangeMm);
  const int32_t end_x = grid.get_column_max(part.box.max.x + kInteractionRangeMm) + 1;
  const std::span<SlotRange> windows = std::span(context.row_windows).first(context.adjacent_rows.size());
  for (size_t row = 0; row < windows.size(); ++row) {
    const uint32_t row_end = context.adjacent_rows[row].end;
    const uint32_t begin = skip_columns(grid.get_x(), windows[row].begin, row_end, begin_x);
    windows[row] = {begin, skip_columns(grid.get_x(), std::max(windows[row].end, begin), row_end, end_x)};
  }
  const Surroundings& surroundings = context.surroundings;
  append_candidates(context, part, windows);
  if (block.is_steep || !surroundings.get_other_surfaces().empty() ||
      part.has_any_lane(surroundings.get_occluded_lanes())) {
    if (block.is_steep) apply_vertical_range(context, 0, block, part, false);
    for (const uint32_t surface : surroundings.get_other_surfaces()) {
      append_joined_candidates(context, block, part, surface);
    }
    apply_occluders(candidates, 0, part, surroundings.get_occluders());
  }
  context.candidate_count += candidates.count * part.agent_count;
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
