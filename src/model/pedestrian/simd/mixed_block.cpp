#include "model/pedestrian/simd/mixed_block.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/pedestrian/simd/mixed_block.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <algorithm>
#include <numeric>

#include "model/pedestrian/parameters.h"
#include "model/pedestrian/pedestrian_subsystem.h"
#include "model/pedestrian/simd/kernel_sight-inl.h"
#include "model/pedestrian/simd/mover_selector.h"
#include "model/vehicle/vehicle_subsystem.h"
#include "spatial/plane.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

using Row = NeighborGrid::Row;
/// One bit per segment of a table of a CellRecord, or per neighbour.
using SegmentSet = uint64_t;

/// So many consecutive pedestrians of a row within kDenseSpanMm are cheaper in an ordinary block.
constexpr int32_t kDenseCount = 16;
constexpr int32_t kDenseSpanMm = 6000;
/// The record of a pedestrian is prefetched this many pedestrians earlier, the pointer to it twice, and
/// its entity three times as many.
constexpr size_t kPrefetchDistance = 16;

/// The units of ThinMovers::keys.
constexpr int kKeyColumnBits = 8;
constexpr uint32_t kKeyRowUnit = 1 << 23;
static_assert(NeighborGrid::kColumnWidthMm == 1 << kKeyColumnBits &&
              (kMaxCoordinateMm + 2 * kInteractionRangeMm) >> kKeyColumnBits < kKeyRowUnit / 2);
/// The differences of the keys of slots that are at most four times this far apart do not overflow.
constexpr size_t kMaxSlotGap = 32;

/// The vectors of the segments of a CellRecord::Group, or of a part of them.
constexpr hn::CappedTag<float, CellRecord::kGroupSize> kGroupF32;
constexpr hn::RebindToSigned<decltype(kGroupF32)> kGroupI32;
constexpr size_t kGroupLaneCount = hn::MaxLanes(kGroupF32);
using GroupFloats = hn::Vec<decltype(kGroupF32)>;
using GroupIntegers = hn::Vec<decltype(kGroupI32)>;
using GroupVector = LaneVector<GroupFloats>;

HWY_INLINE GroupFloats set_group(float value) {
  return hn::Set(kGroupF32, value);
}

/// The point (`x`, `y`) relative to `record`, in all lanes.
HWY_INLINE GroupVector set_record_position(const CellRecord& record, int32_t x, int32_t y) {
  return {hn::ConvertTo(kGroupF32, hn::Set(kGroupI32, x) - hn::Set(kGroupI32, record.origin.x)),
          hn::ConvertTo(kGroupF32, hn::Set(kGroupI32, y) - hn::Set(kGroupI32, record.origin.y))};
}

/// Calls `visit(first_segment, load_field)` for each vector of the segments of a table. Most have one group.
template <typename Group, typename Visitor>
HWY_INLINE void visit_segments(const Group* groups, uint8_t group_count, const Visitor& visit) {
  const auto visit_group = [&](size_t group) HWY_ATTR __attribute__((always_inline)) {
    for (size_t lane = 0; lane < CellRecord::kGroupSize; lane += kGroupLaneCount) {
      visit(group * CellRecord::kGroupSize + lane,
            [&](size_t field) HWY_ATTR { return hn::Load(kGroupF32, &groups[group][field][lane]); });
    }
  };
  visit_group(0);
  for (size_t group = 1; HWY_UNLIKELY(group < group_count); ++group) visit_group(group);
}

/// The record of `pedestrian`, or an excluded one if it has a DoorState.
HWY_INLINE const CellRecord* find_record(const CellSegments& segments, const Entity& pedestrian) {
  return HWY_LIKELY(!has_door_state(pedestrian)) ? &segments.ensure_record(pedestrian.location)
                                                 : &segments.get_excluded_record();
}

/// A fixed `kLineCount` avoids a mispredicted loop exit.
template <size_t kLineCount>
HWY_INLINE void prefetch_lines(const void* address) {
  HWY_UNROLL(8)
  for (size_t line = 0; line < kLineCount; ++line)
    __builtin_prefetch(static_cast<const char*>(address) + line * sizeof(CacheLine));
}

/// How the barriers of a record stand to a pedestrian. Each set may hold a barrier that is just out of range.
struct BarrierSets {
  SegmentSet obstacles = 0;
  SegmentSet visible = 0;
  /// Those that have it on their right; only those of `visible` count.
  SegmentSet averted = 0;
};

HWY_INLINE BarrierSets classify_barriers(const CellRecord& record, const GroupVector& position,
                                         GroupFloats squared_obstacle_range) {
  BarrierSets sets;
  visit_segments(record.get_barriers(), record.barrier_group_count, [&](size_t first, auto load) HWY_ATTR {
    const GroupVector offset = {position.x - load(CellRecord::kStartX),
                                position.y - load(CellRecord::kStartY)};
    const GroupVector edge = {load(CellRecord::kEdgeX), load(CellRecord::kEdgeY)};
    const GroupFloats fraction = clamp_lanes(
        compute_dot_product(offset, edge) / hn::Max(compute_dot_product(edge, edge), set_group(1)),
        set_group(0), set_group(1));
    const GroupVector gap = {hn::NegMulAdd(edge.x, fraction, offset.x),
                             hn::NegMulAdd(edge.y, fraction, offset.y)};
    const GroupFloats square = hn::MulAdd(gap.x, gap.x, gap.y * gap.y);
    const auto add_lanes = [&](SegmentSet& set, auto mask)
                               HWY_ATTR { set |= SegmentSet{get_lane_set(kGroupF32, mask)} << first; };
    add_lanes(sets.obstacles, square < squared_obstacle_range);
    add_lanes(sets.visible, square < set_group(CellSegments::kSightRangeMm * CellSegments::kSightRangeMm));
    // The bound exceeds the rounding error for a barrier of 32 m.
    add_lanes(sets.averted, hn::MulSub(edge.x, offset.y, edge.y * offset.x) < set_group(1024));
  });
  return sets;
}

/// Those of the first `count` `offsets` that one of `walls` hides: the test of apply_barrier, with one wall
/// per lane.
HWY_INLINE SegmentSet find_hidden_neighbors(const CellRecord& record, const GroupVector& position,
                                            SegmentSet walls, const Int16Pair* offsets, size_t count) {
  static_assert(kPositionScale == 1 << 2 && MixedLanes::kMaxNeighborCount <= 64);
  SegmentSet hidden = 0;
  visit_segments(record.get_barriers(), record.barrier_group_count, [&](size_t first, auto load) HWY_ATTR {
    const auto visible_lanes = static_cast<LaneSet>(walls >> first) & ((1U << kGroupLaneCount) - 1);
    if (visible_lanes == 0) return;
    // The products of a wall out of sight could overflow.
    const auto convert_field = [&](GroupFloats values) HWY_ATTR {
      return hn::ConvertTo(kGroupI32, hn::IfThenElseZero(make_mask(kGroupF32, visible_lanes), values));
    };
    const GroupIntegers start_x = convert_field(load(CellRecord::kStartX) - position.x);
    const GroupIntegers start_y = convert_field(load(CellRecord::kStartY) - position.y);
    const GroupIntegers edge_x = convert_field(load(CellRecord::kEdgeX));
    const GroupIntegers edge_y = convert_field(load(CellRecord::kEdgeY));
    const GroupIntegers own_side = start_x * edge_y - start_y * edge_x;
    for (size_t neighbor = 0; neighbor < count; ++neighbor) {
      const GroupIntegers x = hn::Set(kGroupI32, static_cast<int16_t>(offsets[neighbor]) >> 2);
      const GroupIntegers y = hn::Set(kGroupI32, offsets[neighbor] >> 18);
      const GroupIntegers start_side = start_x * y - start_y * x;
      const GroupIntegers end_side = (start_y + edge_y) * x - (start_x + edge_x) * y;
      const GroupIntegers crossings =
          hn::AndNot(hn::Or(own_side, hn::Or(start_side, end_side)), own_side - start_side - end_side);
      hidden |= SegmentSet{!hn::AllFalse(kGroupI32, crossings < hn::Zero(kGroupI32))} << neighbor;
    }
  });
  return hidden;
}

/// Finds the neighbours of pedestrians in ascending slots.
class NeighborFinder {
 public:
  HWY_INLINE NeighborFinder(const NeighborGrid& grid, const ThinMovers& movers)
      : grid_(grid),
        keys_(movers.keys.data()),
        positions_(grid.get_wrapped_positions()),
        motions_(grid.get_motions()),
        bodies_(grid.get_bodies()),
        squared_range_(set_squared_range(kInteractionRangeMm)),
        last_slot_(movers.last_slot),
        first_slots_(movers.first_slots) {}

  HWY_INLINE void store_cursor(ThinMovers& movers) const {
    movers.last_slot = last_slot_;
    movers.first_slots = first_slots_;
  }

  /// Returns their count, or zero if they are too many or one has a rank that can affect the pedestrian.
  HWY_INLINE size_t find_neighbors(size_t slot, MixedLanes::Neighbors& neighbors) {
    if (HWY_UNLIKELY(slot - last_slot_ > kMaxSlotGap)) skip_rows(slot);
    last_slot_ = slot;
    constexpr int32_t kRangeColumnCount = kInteractionRangeMm / NeighborGrid::kColumnWidthMm + 1;
    const I32 own_key = set_i32(keys_[slot]);
    const I16 center = set_pair(positions_[slot]);
    I32 all_bodies = hn::Zero(kI32);
    size_t count = 0;
    const auto scan_row = [&](size_t& first_slot, int32_t key_offset) HWY_ATTR
        __attribute__((always_inline)) {
          const I32 min_key = own_key + set_i32(key_offset - kRangeColumnCount);
          for (size_t first = first_slot;; first += kPartLaneCount) {
            const I32 columns = hn::LoadU(kI32, keys_ + first) - min_key;
            const Mask32 is_before = columns < hn::Zero(kI32);
            const Mask32 is_reached = columns < set_i32(2 * kRangeColumnCount + 1);
            first_slot += hn::CountTrue(kI32, is_before);
            const I16 offsets = load_pairs(positions_ + first) - center;
            const Mask32 is_kept =
                hn::And(hn::AndNot(is_before, is_reached), multiply_pairs(offsets, offsets) < squared_range_);
            const I32 bodies = hn::LoadU(kI32, bodies_ + first);
            all_bodies = hn::IfThenElse(is_kept, hn::Or(all_bodies, bodies), all_bodies);
            const LanePacker kept(is_kept);
            kept.store_packed(to_pairs(offsets), &neighbors.offsets[count]);
            kept.store_packed(hn::LoadU(kI32, motions_ + first), &neighbors.motions[count]);
            kept.store_packed(bodies, &neighbors.bodies[count]);
            count += kept.count_lanes();
            if (HWY_LIKELY(!hn::AllTrue(kI32, is_reached))) break;
            count = std::min(count, MixedLanes::kMaxNeighborCount + 1);
          }
        };
    scan_row(first_slots_[0], -int32_t{kKeyRowUnit});
    scan_row(first_slots_[1], 0);
    scan_row(first_slots_[2], kKeyRowUnit);
    if (HWY_UNLIKELY(
            count > MixedLanes::kMaxNeighborCount ||
            (!hn::AllTrue(kI32, all_bodies < set_i32(1 << 16)) && has_ranked_neighbor(neighbors, count)))) {
      return 0;
    }
    return count;
  }

 private:
  /// Advances the first slots to the rows round `slot`.
  HWY_INLINE void skip_rows(size_t slot) {
    const Row& row = *std::ranges::upper_bound(grid_.get_rows(), slot, {}, &Row::end);
    first_slots_ = {std::max<size_t>(first_slots_[0], grid_.get_adjacent_rows(row).front().begin),
                    std::max<size_t>(first_slots_[1], row.begin), std::max<size_t>(first_slots_[2], row.end)};
  }

  HWY_INLINE static bool has_ranked_neighbor(const MixedLanes::Neighbors& neighbors, size_t count) {
    for (size_t first = 0; first < count; first += kPartLaneCount) {
      const I16 offsets = load_pairs(&neighbors.offsets[first]);
      const Mask32 is_ranked = hn::And(hn::FirstN(kI32, count - first),
                                       hn::LoadU(kI32, &neighbors.bodies[first]) > set_i32((1 << 16) - 1));
      if (!hn::AllFalse(kI32, hn::And(is_ranked,
                                      multiply_pairs(offsets, offsets) < set_squared_range(kRetreatRangeMm))))
        return true;
    }
    return false;
  }

  const NeighborGrid& grid_;
  const int32_t* keys_;
  const Int16Pair* positions_;
  const Int16Pair* motions_;
  const Int16Pair* bodies_;
  I32 squared_range_;
  /// As in ThinMovers.
  size_t last_slot_;
  std::array<size_t, 3> first_slots_;
};

/// Fills the lanes of one mixed block. Each test of one pedestrian is a long chain of dependent instructions,
/// so each has its own loop, in which the processor overlaps several pedestrians.
class MixedLaneWriter {
 public:
  HWY_INLINE explicit MixedLaneWriter(const PedestrianCall& call)
      : call_(call),
        grid_(call.buffers.context.grid),
        movers_(call.buffers.thin_movers),
        lanes_(call.buffers.mixed_lanes),
        traffic_(call.get_buffers<VehicleSubsystem>()) {}

  HWY_INLINE void fill_lanes() {
    lanes_.count = 0;
    lanes_.neighbor_counts.fill(0);
    while (lanes_.count == 0 && movers_.index < movers_.count) {
      slots_ = &movers_.slots[movers_.index];
      records_ = &movers_.records[movers_.index];
      const size_t count = std::min(kMaxLaneCount, movers_.count - movers_.index);
      movers_.index += count;
      LaneSet candidates = classify_movers(count);
      if (!call_.buffers.clearances.empty() || traffic_.has_any_retreat())
        candidates &= ~find_exceptions(count);
      add_movers(candidates);
    }
    load_walls();
  }

 private:
  /// Sets the BarrierSets of the movers, and returns those whose barriers fit in a mixed block.
  HWY_NOINLINE LaneSet classify_movers(size_t count) {
    // The margin covers the rounding of the distances.
    const GroupFloats obstacle_range = set_group(static_cast<float>(call_.pedestrians.obstacle_range_mm + 1));
    const int32_t* const x = grid_.get_x();
    const int32_t* const y = grid_.get_y();
    const uint32_t* const sources = grid_.get_sources();
    const Entity* const entities = call_.output.next.data();
    const CellSegments& segments = call_.pedestrians.get_cell_segments();
    const int32_t* const slots = slots_;
    const CellRecord** const records = records_;
    LaneSet candidates = 0;
    for (size_t mover = 0; mover < count; ++mover) {
      const auto get_later = [&](size_t stage) -> const Entity& {
        return entities[sources[slots[mover + stage * kPrefetchDistance]]];
      };
      __builtin_prefetch(&get_later(3).position, 1);
      __builtin_prefetch(&get_later(3).flags, 1);
      segments.prefetch_pointer(get_later(2).location);
      prefetch_lines<6>(records[mover + kPrefetchDistance] = find_record(segments, get_later(1)));

      const CellRecord& record = *records[mover];
      prefetch_lines<3>(record.capsules);
      const BarrierSets sets =
          classify_barriers(record, set_record_position(record, x[slots[mover]], y[slots[mover]]),
                            obstacle_range * obstacle_range);
      obstacles_[mover] = sets.obstacles;
      visible_barriers_[mover] = sets.visible;
      averted_barriers_[mover] = sets.averted & sets.visible;
      // Without short-circuit evaluation, whose branches would wait for the whole chain.
      candidates |= (LaneSet{(sets.visible >> record.wall_count | SegmentSet{record.is_excluded}) == 0} &
                     LaneSet{hwy::PopCount(sets.obstacles) <= MixedLanes::kMaxWallCount})
                    << mover;
    }
    return candidates;
  }

  /// The movers that a spawn point or a blocked vehicle may steer.
  HWY_NOINLINE LaneSet find_exceptions(size_t count) const {
    LaneSet exceptions = 0;
    for (size_t mover = 0; mover < count; ++mover) {
      const auto slot = static_cast<uint32_t>(slots_[mover]);
      const Point2 position = grid_.get_position(slot);
      exceptions |=
          LaneSet{std::ranges::binary_search(call_.buffers.clearances, slot, {}, &SpawnClearance::slot) ||
                  traffic_.has_retreat({position, position})}
          << mover;
    }
    return exceptions;
  }

  /// Moves the neighbours that walls hide from `mover` out of range. Returns false if it may touch one of
  /// them round the end of a wall.
  HWY_NOINLINE bool hide_neighbors(size_t mover, Int16Pair* offsets, size_t count) const {
    const int32_t contact_range = kPositionScale * (call_.pedestrians.near_range_mm + kRangeMarginMm);
    const CellRecord& record = *records_[mover];
    const Point2 position = grid_.get_position(slots_[mover]);
    for (SegmentSet hidden =
             find_hidden_neighbors(record, set_record_position(record, position.x, position.y),
                                   visible_barriers_[mover], offsets, count);
         hidden != 0; hidden &= hidden - 1) {
      Int16Pair& offset = offsets[std::countr_zero(hidden)];
      const int32_t x = static_cast<int16_t>(offset);
      const int32_t y = offset >> 16;
      if (x * x + y * y < contact_range * contact_range) return false;
      offset = MixedLanes::kOutOfRange;
    }
    return true;
  }

  /// Gives a lane to each of `candidates` whose neighbours fit in a mixed block.
  HWY_NOINLINE void add_movers(LaneSet candidates) {
    MixedLanes& lanes = lanes_;
    NeighborFinder finder(grid_, movers_);
    size_t lane = 0;
    for (; candidates != 0; candidates &= candidates - 1) {
      const size_t mover = std::countr_zero(candidates);
      MixedLanes::Neighbors& neighbors = lanes.neighbors[lane];
      const size_t neighbor_count = finder.find_neighbors(static_cast<uint32_t>(slots_[mover]), neighbors);
      // As in Surroundings, no wall hides anyone from a pedestrian that is behind no barrier.
      if (HWY_UNLIKELY(neighbor_count == 0 ||
                       (averted_barriers_[mover] != 0 && neighbor_count > 1 &&
                        !hide_neighbors(mover, neighbors.offsets.data(), neighbor_count)))) {
        continue;
      }
      lanes.neighbor_counts[lane] = static_cast<int32_t>(neighbor_count);
      lane_movers_[lane++] = static_cast<uint32_t>(mover);
    }
    finder.store_cursor(movers_);
    lanes.count = lane;

    int32_t* const activities = grid_.get_activities();
    LaneSet flanked_lanes = 0;
    LaneSet obstructed_lanes = 0;
    for (lane = 0; lane < lanes.count; ++lane) {
      const size_t mover = lane_movers_[lane];
      activities[lanes.slots[lane] = slots_[mover]] = kGhostActivity;
      lanes.records[lane] = records_[mover];
      flanked_lanes |= LaneSet{hwy::PopCount(visible_barriers_[mover]) > 1} << lane;
      obstructed_lanes |= LaneSet{obstacles_[mover] != 0} << lane;
    }
    lanes.flanked_lanes = flanked_lanes;
    obstructed_lanes_ = obstructed_lanes;
    call_.buffers.context.candidate_count +=
        std::reduce(lanes.neighbor_counts.begin(), lanes.neighbor_counts.end());
  }

  /// One wall of each lane at a time, which mispredicts fewer loop exits than one lane at a time.
  HWY_INLINE void load_walls() {
    for (lanes_.wall_count = 0; obstructed_lanes_ != 0; ++lanes_.wall_count) {
      MixedLanes::Walls& walls = lanes_.walls[lanes_.wall_count];
      walls.lanes = obstructed_lanes_;
      for (LaneSet remaining = walls.lanes; remaining != 0; remaining &= remaining - 1) {
        const size_t lane = std::countr_zero(remaining);
        const CellRecord& record = *lanes_.records[lane];
        const FloatVector position = compute_offset(record.origin, grid_.get_position(lanes_.slots[lane]));
        SegmentSet& obstacles = obstacles_[lane_movers_[lane]];
        const size_t wall = std::countr_zero(obstacles);
        walls.start_x[lane] = record.get_barrier_field(wall, CellRecord::kStartX) - position.x;
        walls.start_y[lane] = record.get_barrier_field(wall, CellRecord::kStartY) - position.y;
        walls.edge_x[lane] = record.get_barrier_field(wall, CellRecord::kEdgeX);
        walls.edge_y[lane] = record.get_barrier_field(wall, CellRecord::kEdgeY);
        obstacles &= obstacles - 1;
        obstructed_lanes_ ^= LaneSet{obstacles == 0} << lane;
      }
    }
  }

  const PedestrianCall& call_;
  NeighborGrid& grid_;
  ThinMovers& movers_;
  MixedLanes& lanes_;
  const VehicleStep& traffic_;
  /// By mover, from the first that this block may take.
  const int32_t* slots_ = nullptr;
  const CellRecord** records_ = nullptr;
  std::array<SegmentSet, kMaxLaneCount> obstacles_;
  std::array<SegmentSet, kMaxLaneCount> visible_barriers_;
  std::array<SegmentSet, kMaxLaneCount> averted_barriers_;
  /// The mover of each lane.
  std::array<uint32_t, kMaxLaneCount> lane_movers_;
  /// The lanes with walls that load_walls has not yet loaded.
  LaneSet obstructed_lanes_ = 0;
};

/// Writes ThinMovers::keys.
HWY_INLINE void write_keys(const NeighborGrid& grid, int32_t* keys) {
  const int32_t* const x = grid.get_x();
  uint32_t row_key = 0;
  for (const Row& row : grid.get_rows()) {
    row_key += grid.get_adjacent_rows(row).data() != &row ? kKeyRowUnit : 2 * kKeyRowUnit;
    // The next row overwrites the keys past this one.
    for (size_t slot = row.begin, end = row.end; slot < end; slot += kPartLaneCount) {
      hn::StoreU(
          set_i32(static_cast<int32_t>(row_key)) + hn::ShiftRight<kKeyColumnBits>(hn::LoadU(kI32, x + slot)),
          kI32, keys + slot);
    }
  }
  std::fill_n(keys + grid.get_slot_count(), kPartLaneCount, static_cast<int32_t>(row_key + 2 * kKeyRowUnit));
}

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
  if (const size_t capacity = grid.get_slot_count() + 3 * kPrefetchDistance; movers.slots.size() < capacity) {
    movers.slots.resize(capacity);
    movers.keys.resize(capacity);
  }
  const std::span<const Surface> surfaces = call.rules.world->get_mesh().surfaces;
  IndexListWriter writer(movers.slots);
  for (const Row& row : grid.get_rows()) {
    if (surfaces[row.surface].kind == Surface::Kind::kLevel)
      append_thin_slots(grid, row, set_i32(get_max_skipped_activity(call)), writer);
  }
  movers.count = writer.get_indices().size();
  movers.index = 0;
  if (movers.count == 0) return;
  movers.last_slot = 0;
  movers.first_slots = {};
  write_keys(grid, movers.keys.data());
  std::fill_n(&movers.slots[movers.count], 3 * kPrefetchDistance, movers.slots[movers.count - 1]);
  if (movers.records.size() < movers.count + kPrefetchDistance)
    movers.records.resize(movers.count + kPrefetchDistance);
  for (size_t index = 0; index < kPrefetchDistance; ++index) {
    movers.records[index] = find_record(call.pedestrians.get_cell_segments(),
                                        call.output.next[grid.get_sources()[movers.slots[index]]]);
  }
}

void fill_target_lanes(const PedestrianCall& call) {
  MixedLaneWriter(call).fill_lanes();
}

void classify_target_steps(const PedestrianCall& call) {
  Block& block = call.buffers.block;
  alignas(64) LaneArray<int32_t> ends_x;
  alignas(64) LaneArray<int32_t> ends_y;
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    hn::Store(load_integers(block.x, lane) + load_integers(block.step_x, lane), kI32, &ends_x[lane]);
    hn::Store(load_integers(block.y, lane) + load_integers(block.step_y, lane), kI32, &ends_y[lane]);
  }
  LaneSet staying_lanes = 0;
  LaneSet exit_lanes = 0;
  LaneSet road_lanes = 0;
  for (size_t lane = block.agent_count; lane-- > 0;) {
    const CellRecord& record = *call.buffers.mixed_lanes.records[lane];
    const GroupVector end = set_record_position(record, ends_x[lane], ends_y[lane]);
    LaneSet crossed_sides = 0;
    visit_segments(record.sides, record.side_group_count, [&](size_t, auto load) HWY_ATTR {
      const GroupFloats product =
          compute_dot_product(end, {load(CellRecord::kNormalX), load(CellRecord::kNormalY)});
      crossed_sides |= get_lane_set(kGroupF32, product < load(CellRecord::kLimit));
    });
    LaneSet capsules = 0;
    visit_segments(record.capsules, record.capsule_group_count, [&](size_t, auto load) HWY_ATTR {
      capsules |= get_lane_set(
          kGroupF32, test_capsules({end.x - load(CellRecord::kAxisX), end.y - load(CellRecord::kAxisY)},
                                   {load(CellRecord::kDirectionX), load(CellRecord::kDirectionY)},
                                   load(CellRecord::kLength), load(CellRecord::kRadius)));
    });
    staying_lanes = 2 * staying_lanes + LaneSet{crossed_sides == 0};
    road_lanes = 2 * road_lanes + LaneSet{capsules != 0};
    exit_lanes = 2 * exit_lanes + LaneSet{record.is_in_exit};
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
