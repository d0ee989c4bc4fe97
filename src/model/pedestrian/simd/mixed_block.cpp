#include "model/pedestrian/simd/mixed_block.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/pedestrian/simd/mixed_block.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <algorithm>

#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/pedestrian/simd/kernel_sight-inl.h"
#include "model/pedestrian/simd/mover_selector.h"
#include "model/vehicle/vehicle_subsystem.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

using Row = NeighborGrid::Row;
/// One bit per segment of a table of a CellRecord, or per neighbour.
using SegmentSet = uint64_t;

/// So many consecutive pedestrians of a row within kDenseSpanMm are cheaper in an ordinary block.
constexpr int32_t kDenseCount = 16;
constexpr int32_t kDenseSpanMm = 6000;
/// The record of a pedestrian is prefetched this many pedestrians earlier.
constexpr size_t kPrefetchDistance = 6;
constexpr size_t kCacheLineBytes = 64;

static_assert(kPartLaneCount <= CellRecord::kPaddingCount);

/// The first `count` bits; `count` is at most 64.
HWY_INLINE SegmentSet make_segment_set(size_t count) {
  return count == 0 ? 0 : ~SegmentSet{0} >> (64 - count);
}

/// A fixed `kLineCount` avoids a mispredicted loop exit.
template <size_t kLineCount>
HWY_INLINE void prefetch_lines(const void* address) {
  HWY_UNROLL(8)
  for (size_t line = 0; line < kLineCount; ++line)
    __builtin_prefetch(static_cast<const char*>(address) + line * kCacheLineBytes);
}

/// How the barriers of a record stand to a pedestrian. Each set may hold a barrier that is just out of range.
struct BarrierSets {
  SegmentSet obstacles = 0;
  SegmentSet visible = 0;
  /// Those of `visible` that have it on their right.
  SegmentSet averted = 0;
};

HWY_INLINE BarrierSets classify_barriers(const CellRecord& record, const Point2& position,
                                         F32 squared_obstacle_range) {
  const F32 x = set_f32(static_cast<float>(position.x));
  const F32 y = set_f32(static_cast<float>(position.y));
  BarrierSets sets;
  size_t index = 0;
  do {
    const auto load_field = [&](CellRecord::BarrierField field)
                                HWY_ATTR { return hn::LoadU(kF32, record.get_field(field) + index); };
    const PartVector offset = {x - load_field(CellRecord::kStartX), y - load_field(CellRecord::kStartY)};
    const PartVector edge = {load_field(CellRecord::kEdgeX), load_field(CellRecord::kEdgeY)};
    const F32 fraction =
        clamp_lanes(compute_dot_product(offset, edge) / hn::Max(compute_dot_product(edge, edge), set_f32(1)),
                    hn::Zero(kF32), set_f32(1));
    const PartVector gap = {offset.x - edge.x * fraction, offset.y - edge.y * fraction};
    const F32 square = compute_dot_product(gap, gap);
    const auto add_lanes = [&](SegmentSet& set, auto mask)
                               HWY_ATTR { set |= SegmentSet{get_lane_set(kF32, mask)} << index; };
    add_lanes(sets.obstacles, square < squared_obstacle_range);
    add_lanes(sets.visible, square < set_f32(CellSegments::kSightRangeMm * CellSegments::kSightRangeMm));
    // The bound exceeds the rounding error for a barrier of 32 m.
    add_lanes(sets.averted, edge.x * offset.y - edge.y * offset.x < set_f32(1024));
    index += kPartLaneCount;
  } while (index < record.barrier_count);
  sets.visible &= make_segment_set(record.barrier_count);
  sets.obstacles &= sets.visible;
  sets.averted &= sets.visible;
  return sets;
}

/// Those of the first `count` `offsets` that one of `walls` hides: the test of apply_barrier, with one wall
/// per lane.
HWY_INLINE SegmentSet find_hidden_neighbors(const CellRecord& record, const Point2& position,
                                            SegmentSet walls, const Int16Pair* offsets, size_t count) {
  static_assert(kPositionScale == 1 << 2 && MixedLanes::kMaxNeighborCount <= 64);
  SegmentSet hidden = 0;
  for (size_t index = 0; walls != 0; index += kPartLaneCount, walls >>= kPartLaneCount) {
    // The products of a wall out of sight could overflow.
    const auto is_visible = make_mask(kF32, static_cast<LaneSet>(walls));
    const auto load_field = [&](CellRecord::BarrierField field, int32_t origin) HWY_ATTR {
      return round_to_integers(hn::IfThenElseZero(
          is_visible,
          hn::LoadU(kF32, record.get_field(field) + index) - set_f32(static_cast<float>(origin))));
    };
    const I32 start_x = load_field(CellRecord::kStartX, position.x);
    const I32 start_y = load_field(CellRecord::kStartY, position.y);
    const I32 edge_x = load_field(CellRecord::kEdgeX, 0);
    const I32 edge_y = load_field(CellRecord::kEdgeY, 0);
    const I32 own_side = start_x * edge_y - start_y * edge_x;
    for (size_t neighbor = 0; neighbor < count; ++neighbor) {
      const I32 x = set_i32(static_cast<int16_t>(offsets[neighbor]) >> 2);
      const I32 y = set_i32(offsets[neighbor] >> 18);
      const I32 start_side = start_x * y - start_y * x;
      const I32 end_side = (start_y + edge_y) * x - (start_x + edge_x) * y;
      const I32 crossings =
          hn::AndNot(hn::Or(own_side, hn::Or(start_side, end_side)), own_side - start_side - end_side);
      hidden |= SegmentSet{!hn::AllFalse(kI32, crossings < hn::Zero(kI32))} << neighbor;
    }
  }
  return hidden;
}

/// Fills the lanes of one mixed block.
class MixedLaneWriter {
 public:
  HWY_INLINE explicit MixedLaneWriter(const PedestrianCall& call)
      : call_(call),
        grid_(call.buffers.context.grid),
        movers_(call.buffers.thin_movers),
        lanes_(call.buffers.mixed_lanes),
        traffic_(call.get_buffers<VehicleSubsystem>()),
        has_exceptions_(!call.buffers.clearances.empty() || traffic_.has_any_retreat()) {}

  HWY_INLINE void fill_lanes() {
    lanes_.count = 0;
    lanes_.flanked_lanes = 0;
    lanes_.neighbor_counts.fill(0);
    // The margin covers the rounding of the distances.
    const F32 obstacle_range = set_f32(static_cast<float>(call_.pedestrians.obstacle_range_mm + 1));
    for (; movers_.index < movers_.count && lanes_.count < kMaxLaneCount; ++movers_.index) {
      if (const CellRecord* next = movers_.records[movers_.index + kPrefetchDistance])
        prefetch_lines<4>(next);
      const uint32_t slot = movers_.slots[movers_.index];
      if (movers_.row == nullptr || slot >= movers_.row->end) [[unlikely]] {
        enter_row(slot);
      }
      if (const CellRecord* record = movers_.records[movers_.index]; record != nullptr)
        try_add_pedestrian(slot, *record, obstacle_range * obstacle_range);
    }
    load_walls();
  }

 private:
  HWY_INLINE void enter_row(uint32_t slot) {
    if (movers_.row == nullptr) movers_.row = grid_.get_rows().data();
    while (slot >= movers_.row->end) ++movers_.row;
    movers_.windows = {};
    std::ranges::transform(grid_.get_adjacent_rows(*movers_.row), movers_.windows.begin(),
                           [](const Row& row) { return SlotRange{row.begin, row.end}; });
  }

  /// Whether a spawn point or a blocked vehicle may steer the pedestrian of `slot`.
  HWY_NOINLINE bool is_exception(uint32_t slot) const {
    const Point2 position = grid_.get_position(slot);
    return std::ranges::binary_search(call_.buffers.clearances, slot, {}, &SpawnClearance::slot) ||
           traffic_.has_retreat({position, position});
  }

  /// Returns their count, or zero if they are too many or one has a rank that can affect the pedestrian.
  HWY_INLINE size_t find_neighbors(uint32_t slot, MixedLanes::Neighbors& neighbors) {
    const int32_t* const x = grid_.get_x();
    const Int16Pair* const positions = grid_.get_wrapped_positions();
    const Int16Pair* const motions = grid_.get_motions();
    const Int16Pair* const bodies = grid_.get_bodies();
    // From whole columns, because only those ascend.
    const I32 begin_x = set_i32(grid_.get_column_min(grid_.get_column_min(x[slot]) - kInteractionRangeMm));
    const int32_t end_x = grid_.get_column_max(x[slot] + kInteractionRangeMm) + 1;
    const I16 center = set_pair(positions[slot]);
    const I32 squared_range = set_squared_range(kInteractionRangeMm);
    const I32 squared_rank_range = set_squared_range(kRetreatRangeMm);
    I32 near_bodies = hn::Zero(kI32);
    size_t count = 0;
    HWY_UNROLL(3)
    for (SlotRange& window : movers_.windows) {
      for (size_t first = window.begin;; first += kPartLaneCount) {
        const I32 xs = hn::LoadU(kI32, x + first);
        const Mask32 is_in_row = hn::Iota(kI32, 0) < set_i32(static_cast<int32_t>(window.end - first));
        const Mask32 is_before = hn::And(is_in_row, xs < begin_x);
        const Mask32 is_reached = hn::And(is_in_row, xs < set_i32(end_x));
        window.begin += hn::CountTrue(kI32, is_before);
        const I16 offsets = load_pairs(positions + first) - center;
        const I32 square = multiply_pairs(offsets, offsets);
        const Mask32 is_kept = hn::And(hn::AndNot(is_before, is_reached), square < squared_range);
        const I32 other_bodies = hn::LoadU(kI32, bodies + first);
        near_bodies = hn::Or(near_bodies,
                             hn::IfThenElseZero(hn::And(is_kept, square < squared_rank_range), other_bodies));
        const LanePacker kept(is_kept);
        kept.store_packed(to_pairs(offsets), &neighbors.offsets[count]);
        kept.store_packed(hn::LoadU(kI32, motions + first), &neighbors.motions[count]);
        kept.store_packed(other_bodies, &neighbors.bodies[count]);
        count += kept.count_lanes();
        if (count > MixedLanes::kMaxNeighborCount) return 0;
        if (!hn::AllTrue(kI32, is_reached)) break;
      }
    }
    return hn::AllTrue(kI32, near_bodies < set_i32(1 << 16)) ? count : 0;
  }

  /// Moves the neighbours that `walls` hide out of range. Returns false if the pedestrian may touch one of
  /// them round the end of a wall.
  HWY_INLINE bool hide_neighbors(const CellRecord& record, const Point2& position, SegmentSet walls,
                                 Int16Pair* offsets, size_t count) const {
    const int32_t contact_range = kPositionScale * (call_.pedestrians.near_range_mm + kRangeMarginMm);
    for (SegmentSet hidden = find_hidden_neighbors(record, position, walls, offsets, count); hidden != 0;
         hidden &= hidden - 1) {
      Int16Pair& offset = offsets[std::countr_zero(hidden)];
      const int32_t x = static_cast<int16_t>(offset);
      const int32_t y = offset >> 16;
      if (x * x + y * y < contact_range * contact_range) return false;
      offset = MixedLanes::kOutOfRange;
    }
    return true;
  }

  HWY_INLINE void try_add_pedestrian(uint32_t slot, const CellRecord& record, F32 squared_obstacle_range) {
    if (record.side_count == 0 || (has_exceptions_ && is_exception(slot))) return;
    prefetch_lines<4>(record.get_field(CellRecord::kNormalX));
    const Point2 world_position = grid_.get_position(slot);
    const Point2 position = {world_position.x - record.origin.x, world_position.y - record.origin.y};
    const BarrierSets barriers = classify_barriers(record, position, squared_obstacle_range);
    const size_t lane = lanes_.count;
    MixedLanes::Neighbors& neighbors = lanes_.neighbors[lane];
    const size_t neighbor_count = find_neighbors(slot, neighbors);
    if (neighbor_count == 0 || (barriers.visible & ~make_segment_set(record.wall_count)) != 0 ||
        hwy::PopCount(barriers.obstacles) > MixedLanes::kMaxWallCount) {
      return;
    }
    // As in Surroundings, no wall hides anyone from a pedestrian that is behind no barrier.
    if (barriers.averted != 0 && neighbor_count > 1 &&
        !hide_neighbors(record, position, barriers.visible, neighbors.offsets.data(), neighbor_count)) {
      return;
    }
    lanes_.slots[lane] = slot;
    lanes_.records[lane] = &record;
    lanes_.neighbor_counts[lane] = static_cast<int32_t>(neighbor_count);
    lanes_.flanked_lanes |= LaneSet{(barriers.visible & (barriers.visible - 1)) != 0} << lane;
    obstacles_[lane] = barriers.obstacles;
    positions_[lane] = position;
    obstructed_lanes_ |= LaneSet{barriers.obstacles != 0} << lane;
    ++lanes_.count;
    grid_.get_activities()[slot] = kGhostActivity;
    call_.buffers.context.candidate_count += neighbor_count;
  }

  /// One wall of each lane at a time, which mispredicts fewer loop exits than one lane at a time.
  HWY_INLINE void load_walls() {
    for (lanes_.wall_count = 0; obstructed_lanes_ != 0; ++lanes_.wall_count) {
      MixedLanes::Walls& walls = lanes_.walls[lanes_.wall_count];
      walls.lanes = obstructed_lanes_;
      for (LaneSet remaining = walls.lanes; remaining != 0; remaining &= remaining - 1) {
        const size_t lane = std::countr_zero(remaining);
        const CellRecord& record = *lanes_.records[lane];
        const size_t wall = std::countr_zero(obstacles_[lane]);
        walls.start_x[lane] =
            record.get_field(CellRecord::kStartX)[wall] - static_cast<float>(positions_[lane].x);
        walls.start_y[lane] =
            record.get_field(CellRecord::kStartY)[wall] - static_cast<float>(positions_[lane].y);
        walls.edge_x[lane] = record.get_field(CellRecord::kEdgeX)[wall];
        walls.edge_y[lane] = record.get_field(CellRecord::kEdgeY)[wall];
        obstacles_[lane] &= obstacles_[lane] - 1;
        obstructed_lanes_ ^= LaneSet{obstacles_[lane] == 0} << lane;
      }
    }
  }

  const PedestrianCall& call_;
  NeighborGrid& grid_;
  ThinMovers& movers_;
  MixedLanes& lanes_;
  const VehicleStep& traffic_;
  const bool has_exceptions_;
  /// By lane: the walls that load_walls has not yet loaded, and the position relative to the record.
  std::array<SegmentSet, kMaxLaneCount> obstacles_;
  std::array<Point2, kMaxLaneCount> positions_;
  LaneSet obstructed_lanes_ = 0;
};

/// Appends the slots of `row` that may move, have no rank and are in no dense part of it.
HWY_INLINE void append_thin_slots(NeighborGrid& grid, const Row& row, I32 max_skipped_activity,
                                  IndexListWriter& writer) {
  static_assert(kDenseCount + kPartLaneCount <= NeighborGrid::kPaddingCount);
  static_assert(std::has_single_bit<uint32_t>(kDenseCount) && kDenseCount + kPartLaneCount <= 32);
  LaneSet dense_lanes = 0;
  for (size_t slot = row.begin; slot < row.end; slot += kPartLaneCount, dense_lanes >>= kPartLaneCount) {
    const I32 remaining_counts = set_i32(static_cast<int32_t>(row.end - slot)) - hn::Iota(kI32, 0);
    const I32 spans =
        hn::LoadU(kI32, grid.get_x() + slot + kDenseCount - 1) - hn::LoadU(kI32, grid.get_x() + slot);
    LaneSet starts = get_lane_set(
        kI32, hn::And(remaining_counts > set_i32(kDenseCount - 1), spans < set_i32(kDenseSpanMm)));
    for (int shift = 1; shift < kDenseCount; shift *= 2) starts |= starts << shift;
    dense_lanes |= starts;
    if ((dense_lanes & kPartLanes) == kPartLanes) continue;
    const Mask32 is_mover = hn::And(hn::LoadU(kI32, grid.get_activities() + slot) > max_skipped_activity,
                                    hn::LoadU(kI32, grid.get_bodies() + slot) < set_i32(1 << 16));
    writer.append_lanes(
        set_i32(static_cast<int32_t>(slot)),
        hn::AndNot(make_mask(kI32, dense_lanes), hn::And(remaining_counts > hn::Zero(kI32), is_mover)));
  }
}

}  // namespace

void list_target_thin_movers(const PedestrianCall& call) {
  NeighborGrid& grid = call.buffers.context.grid;
  ThinMovers& movers = call.buffers.thin_movers;
  if (const size_t capacity = grid.get_slot_count() + kMaxLaneCount; movers.slots.size() < capacity)
    movers.slots.resize(capacity);
  const std::span<const Surface> surfaces = call.rules.world->get_mesh().surfaces;
  IndexListWriter writer(movers.slots);
  for (const Row& row : grid.get_rows()) {
    if (surfaces[row.surface].kind == Surface::Kind::kLevel)
      append_thin_slots(grid, row, set_i32(get_max_skipped_activity(call)), writer);
  }
  movers.count = writer.get_indices().size();
  movers.index = 0;
  movers.row = nullptr;
  if (movers.records.size() < movers.count + kPrefetchDistance)
    movers.records.resize(movers.count + kPrefetchDistance);
  // A loop of its own overlaps the cache misses.
  for (size_t index = 0; index < movers.count; ++index) {
    const Entity& agent = call.output.next[grid.get_sources()[movers.slots[index]]];
    movers.records[index] = (agent.flags & kDoorStateFlag) == 0
                                ? &call.pedestrians.get_cell_segments().ensure_record(agent.location)
                                : nullptr;
  }
}

void fill_target_lanes(const PedestrianCall& call) {
  MixedLaneWriter(call).fill_lanes();
}

void classify_target_steps(const PedestrianCall& call) {
  Block& block = call.buffers.block;
  LaneSet staying_lanes = 0;
  LaneSet exit_lanes = 0;
  LaneSet road_lanes = 0;
  for (size_t lane = 0; lane < block.agent_count; ++lane) {
    const CellRecord& record = *call.buffers.mixed_lanes.records[lane];
    const PartVector end = {
        set_f32(static_cast<float>(block.x[lane] + block.step_x[lane] - record.origin.x)),
        set_f32(static_cast<float>(block.y[lane] + block.step_y[lane] - record.origin.y))};
    size_t index = 0;
    const auto load_field = [&](auto field)
                                HWY_ATTR { return hn::LoadU(kF32, record.get_field(field) + index); };
    SegmentSet crossed_sides = 0;
    do {
      const PartVector normal = {load_field(CellRecord::kNormalX), load_field(CellRecord::kNormalY)};
      const auto is_outside = compute_dot_product(end, normal) < load_field(CellRecord::kLimit);
      crossed_sides |= SegmentSet{get_lane_set(kF32, is_outside)} << index;
      index += kPartLaneCount;
    } while (index < record.side_count);
    SegmentSet capsules = 0;
    index = 0;
    do {
      const auto is_inside =
          test_capsules({end.x - load_field(CellRecord::kAxisX), end.y - load_field(CellRecord::kAxisY)},
                        {load_field(CellRecord::kDirectionX), load_field(CellRecord::kDirectionY)},
                        load_field(CellRecord::kLength), load_field(CellRecord::kRadius));
      capsules |= SegmentSet{get_lane_set(kF32, is_inside)} << index;
      index += kPartLaneCount;
    } while (index < record.capsule_count);
    staying_lanes |= LaneSet{(crossed_sides & make_segment_set(record.side_count)) == 0} << lane;
    road_lanes |= LaneSet{(capsules & make_segment_set(record.capsule_count)) != 0} << lane;
    exit_lanes |= LaneSet{record.is_in_exit} << lane;
  }
  block.staying_lanes = staying_lanes;
  block.exit_lanes = exit_lanes;
  block.road_lanes = road_lanes;
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(list_target_thin_movers);
HWY_EXPORT(fill_target_lanes);
HWY_EXPORT(classify_target_steps);

void list_thin_movers(const PedestrianCall& call) {
  HWY_DYNAMIC_DISPATCH(list_target_thin_movers)(call);
}

bool fill_mixed_lanes(const PedestrianCall& call) {
  HWY_DYNAMIC_DISPATCH(fill_target_lanes)(call);
  return call.buffers.mixed_lanes.count != 0;
}

void classify_mixed_steps(const PedestrianCall& call) {
  HWY_DYNAMIC_DISPATCH(classify_target_steps)(call);
}

}  // namespace throng
#endif
