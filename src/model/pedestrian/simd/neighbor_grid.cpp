#include "model/pedestrian/simd/neighbor_grid.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/pedestrian/simd/neighbor_grid.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>

#include "model/model.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/simd/kernel_entity-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

/// A pass of the sort may always have this many bits, and more if it has many elements.
constexpr int kDigitBits = 12;
/// The narrowest column; the order of a row determines how compact the parts of its blocks are.
constexpr int kMinColumnBits = 6;
constexpr int kMaxColumnBits = std::countr_zero<uint32_t>(NeighborGrid::kColumnWidthMm);
static_assert(NeighborGrid::kRowHeightMm >= kInteractionRangeMm);

/// The entities that one pass of scalar table lookups prepares for the vector code.
constexpr size_t kChunkSize = 64;
/// A record is x, y, the motion and the body, which holds the Activity in two free bits of the radius.
constexpr size_t kRecordSize = 4;
constexpr int kActivityShift = 14;
constexpr int32_t kActivityBits = 3 << kActivityShift;
static_assert(kMaxRadiusMm < 1 << kActivityShift);

/// By heading.
constexpr std::array<Int16Pair, kHeadingCount> kIntents = [] {
  std::array<Int16Pair, kHeadingCount> intents{};
  for (int heading = 0; heading < kHeadingCount; ++heading) {
    const FloatVector direction = kHeadingVectors[heading];
    intents[heading] = make_int16_pair(static_cast<int16_t>(direction.x * kIntentMm * kMotionScale),
                                       static_cast<int16_t>(direction.y * kIntentMm * kMotionScale));
  }
  return intents;
}();

/// NeighborGrid::compute_row for all lanes. The quotient is at least 1/6 from an integer, so it is exact.
HWY_INLINE I32 compute_rows(I32 y) {
  static_assert(NeighborGrid::kRowHeightMm == 3 << 10);
  const F32 thirds = hn::ConvertTo(kF32, hn::ShiftRight<10>(y + set_i32(NeighborGrid::kRowOffsetMm)));
  return hn::ConvertTo(kI32, (thirds + set_f32(0.5F)) * set_f32(1.0F / 3));
}

/// Writes the record and the keys of each pedestrian, and lists the entities.
class EntityReader {
 public:
  HWY_INLINE EntityReader(const GridInput& input, GridData& data)
      : input_(input),
        data_(data),
        slotted_(data.get_unsorted_sources()),
        wide_(data.wide_sources),
        traffic_(data.traffic_sources) {}

  /// Contains all entities that get a slot; its corners are reversed if there is none.
  Box2 read_entities() {
    read_span<true>(input_.owned, input_.steered.data(), 0);
    bounds_ = bounds_.get_grown(kInteractionRangeMm);
    read_span<false>(input_.halo, input_.halo.data(), input_.owned.size());
    data_.wide_count = wide_.get_indices().size();
    data_.traffic_count = traffic_.get_indices().size();
    return bounds_;
  }

  size_t get_slot_count() const { return slotted_.get_indices().size(); }

 private:
  struct Chunk {
    const Entity* entities;
    /// These two can be read in whole vectors.
    const Entity* padded_entities;
    const Entity* steered;
    size_t first_source;
    size_t count;
  };

  template <bool kIsOwned>
  void read_span(std::span<const Entity> entities, const Entity* steered, size_t first_source) {
    for (size_t index = 0; index < entities.size(); index += kChunkSize) {
      Chunk chunk = {&entities[index], &entities[index], steered + index, first_source + index,
                     std::min(kChunkSize, entities.size() - index)};
      if (chunk.count % kPartLaneCount != 0) {
        // The last vector must not read past the spans.
        chunk.padded_entities =
            std::copy_n(chunk.entities, chunk.count, padded_entities_.data()) - chunk.count;
        chunk.steered = std::copy_n(chunk.steered, chunk.count, padded_steered_.data()) - chunk.count;
      }
      const uint64_t pedestrians = classify_entities<kIsOwned>(chunk);
      if (pedestrians == 0) continue;
      look_up_tables<kIsOwned>(chunk, pedestrians);
      draw_radii(chunk, write_records<kIsOwned>(chunk));
    }
  }

  /// Lists the entities that are wide or no pedestrians, and returns the pedestrians, one bit each.
  template <bool kIsOwned>
  HWY_INLINE uint64_t classify_entities(const Chunk& chunk) {
    constexpr hn::RebindToUnsigned<decltype(kI32)> kU32;
    constexpr EntityId kFirstCounterId = get_class_info(EntityClass::kExitCounter).first_id;
    static_assert(kFirstCounterId > get_class_info(EntityClass::kOrigin).first_id &&
                  kFirstCounterId < get_class_info(EntityClass::kFlowCounter).first_id);
    uint64_t others = 0;
    uint64_t waiting = 0;
    for (size_t index = 0; index < chunk.count; index += kPartLaneCount) {
      prefetch_part(chunk.entities + index + kChunkSize);
      const auto get_entity = [first = chunk.padded_entities + index](size_t lane) { return first + lane; };
      const StatusLanes status = load_status_lanes(get_entity);
      const I32 kinds = hn::And(hn::ShiftRight<24>(status.bytes), set_i32(Entity::kKindMask));
      const Mask32 is_other = kinds != set_i32(static_cast<int>(EntityKind::kPedestrian));
      const Mask32 is_wide =
          hn::And(status.test_flags(Entity::kWideFlag), hn::FirstN(kI32, chunk.count - index));
      const I32 first_source = set_i32(static_cast<int32_t>(chunk.first_source + index));
      wide_.append_lanes(first_source, is_wide);
      traffic_.append_lanes(first_source, hn::And(is_wide, is_other));
      others |= uint64_t{get_lane_set(kI32, is_other)} << index;
      const LaneSet early_lanes =
          get_lane_set(kI32, kinds == set_i32(static_cast<int>(EntityKind::kPedestrianSpawnPoint))) &
          get_lane_set(kU32, hn::BitCast(kU32, status.timer) > hn::Set(kU32, input_.tick + 1));
      if (early_lanes == 0) continue;
      const auto is_birth_point = hn::BitCast(kU32, load_ids(get_entity)) < hn::Set(kU32, kFirstCounterId);
      waiting |= uint64_t{early_lanes & get_lane_set(kU32, is_birth_point)} << index;
    }
    const uint64_t all = ~uint64_t{0} >> (kChunkSize - chunk.count);
    // A spawn point that is not due reads and changes nothing.
    for (uint64_t indices = all & others & ~waiting; indices != 0; indices &= indices - 1)
      add_other_entity<kIsOwned>(chunk.entities[std::countr_zero(indices)]);
    if constexpr (kIsOwned) {
      data_.waiting_spawn_point_count += hwy::PopCount(all & waiting);
      data_.owned_pedestrian_count += hwy::PopCount(all & ~others);
    }
    return all & ~others;
  }

  HWY_INLINE static void prefetch_part(const Entity* entities) {
    constexpr size_t kCacheLineBytes = 64;
    HWY_UNROLL(10)
    for (size_t offset = 0; offset < kPartLaneCount * sizeof(Entity); offset += kCacheLineBytes)
      __builtin_prefetch(reinterpret_cast<const char*>(entities) + offset);
  }

  template <bool kIsOwned>
  HWY_INLINE void add_other_entity(const Entity& entity) {
    if constexpr (kIsOwned)
      data_.class_indices.get(get_entity_class(entity)).push_back(&entity - input_.owned.data());
    if (entity.get_kind() != EntityKind::kPedestrianSpawnPoint) return;
    const Point2 position = get_plane_position(entity);
    if constexpr (kIsOwned) bounds_.add_point(position);
    if (bounds_.intersects({position, position})) data_.spawn_points.push_back(&entity);
  }

  HWY_NOINLINE uint32_t add_surface(uint32_t cell_class) {
    data_.local_classes[cell_class & ~1U] = 2 * data_.surfaces.size();
    data_.local_classes[cell_class | 1U] = 2 * data_.surfaces.size() + 1;
    data_.surfaces.push_back(cell_class / 2);
    return data_.local_classes[cell_class];
  }

  template <bool kIsOwned>
  HWY_INLINE void look_up_tables(const Chunk& chunk, uint64_t pedestrians) {
    const uint32_t* const cell_classes = input_.tables.cell_classes.data();
    const int32_t* const fixed_radii_mm = input_.tables.fixed_radii_mm.data();
    const uint32_t* const local_classes = data_.local_classes.data();
    classes_.fill(kNoClass);
    for (; pedestrians != 0; pedestrians &= pedestrians - 1) {
      const size_t index = std::countr_zero(pedestrians);
      const Entity& entity = chunk.entities[index];
      if constexpr (kIsOwned) __builtin_prefetch(chunk.steered + index + kChunkSize);
      uint32_t local_class = local_classes[cell_classes[entity.location]];
      if (local_class == kNoIndex) [[unlikely]] {
        local_class = add_surface(cell_classes[entity.location]);
      }
      classes_[index] = static_cast<int32_t>(local_class);
      intents_[index] = kIntents[entity.heading];
      radii_[index] = fixed_radii_mm[entity.cohort];
    }
  }

  HWY_INLINE static I32 compute_motions(const StatusLanes& status, I32 last_step, I32 intent, Tick tick) {
    // A pedestrian that retreats still belongs to the stream of its heading.
    const I16 step = to_halves(hn::IfThenZeroElse(status.test_flags(kRetreatingFlag), last_step));
    return to_pairs(step * set_i16(kMotionScale) +
                    to_halves(hn::IfThenElseZero(test_under_way(status, tick), intent)));
  }

  /// The priority that resolves a deadlock; zero for a pedestrian that neither is stalled nor retreats.
  HWY_INLINE I32 compute_ranks(const StatusLanes& status, I32 ids) const {
    const I32 stalls = status.get_stalls();
    const I32 dominance = hn::IfThenElseZero(stalls > set_i32(kDominantStall - 1), set_i32(kDominantRank));
    const I32 random_rank =
        hn::And(hn::ShiftRight<20>(draw_lane_bits(rank_key_, ids)), set_i32((1 << 12) - 1 - kFlagRanks));
    const I32 rank = hn::Or(hn::Or(dominance, compute_heading_ranks(status, input_.tick)),
                            hn::Or(set_i32(1 << 12), random_rank));
    const I32 flag_ranks =
        hn::Or(hn::IfThenElseZero(status.test_flags(kRetreatingFlag), set_i32(kRetreatingRank)),
               hn::IfThenElseZero(status.test_flags(kPassingFlag), set_i32(kPassingRank)));
    return hn::Or(hn::IfThenElseZero(stalls > set_i32(kRankedStall - 1), rank), flag_ranks);
  }

  /// Shifted by kActivityShift. One that was under way before it was steered can still get a grant.
  HWY_INLINE static I32 compute_activities(const StatusLanes& status, const StatusLanes& steered,
                                           I32 last_step, I32 classes, Tick tick) {
    Mask32 is_busy = hn::Or(hn::Or(test_under_way(status, tick), test_under_way(steered, tick)),
                            steered.test_bits(0xFF, kDoorStateFlag | kRetreatingFlag | kPassingFlag));
    is_busy = hn::Or(is_busy, test_high_timer_bits(steered));
    if (is_neighbor_count_due(tick))
      is_busy = hn::Or(is_busy, test_started(steered, tick + kWakingLeadTicks));
    const Mask32 is_idle =
        hn::AndNot(is_busy, hn::And(last_step == hn::Zero(kI32), hn::TestBit(classes, set_i32(1))));
    const I32 idle_activities =
        hn::IfThenElse(steered.test_flags(Entity::kWideFlag), set_i32(kIdleOnRoadActivity << kActivityShift),
                       set_i32(kIdleActivity << kActivityShift));
    return hn::IfThenElse(is_idle, idle_activities, set_i32(kMovingActivity << kActivityShift));
  }

  /// Returns the pedestrians whose radius has a distribution.
  template <bool kIsOwned>
  HWY_INLINE uint64_t write_records(const Chunk& chunk) {
    static_assert(std::has_single_bit<unsigned>(kRankedStall));
    const Tick tick = input_.tick;
    int32_t* const records = &data_.records[kRecordSize * chunk.first_source];
    int32_t* const column_keys = data_.get_column_keys() + chunk.first_source;
    int32_t* const row_keys = data_.get_row_keys() + chunk.first_source;
    int32_t* const surface_keys = data_.get_surface_keys() + chunk.first_source;
    I32 min_x = set_i32(bounds_.min.x);
    I32 min_y = set_i32(bounds_.min.y);
    I32 max_x = set_i32(bounds_.max.x);
    I32 max_y = set_i32(bounds_.max.y);
    uint64_t random_radii = 0;
    for (size_t index = 0; index < chunk.count; index += kPartLaneCount) {
      const auto get_entity = [first = chunk.padded_entities + index](size_t lane) { return first + lane; };
      const MotionLanes motion = load_motion_lanes(get_entity);
      const StatusLanes status = load_status_lanes(get_entity);
      I32 classes = hn::LoadU(kI32, &classes_[index]);
      I32 bodies = hn::LoadU(kI32, &radii_[index]);
      const Mask32 is_random = bodies == hn::Zero(kI32);
      if (!hn::AllFalse(kI32, status.test_bits(256 - kRankedStall, kRetreatingFlag | kPassingFlag))) {
        bodies = hn::Or(bodies, hn::ShiftLeft<16>(compute_ranks(status, load_ids(get_entity))));
      }
      if constexpr (kIsOwned) {
        const Mask32 is_pedestrian = classes > set_i32(kNoClass);
        min_x = hn::IfThenElse(is_pedestrian, hn::Min(min_x, motion.x), min_x);
        min_y = hn::IfThenElse(is_pedestrian, hn::Min(min_y, motion.y), min_y);
        max_x = hn::IfThenElse(is_pedestrian, hn::Max(max_x, motion.x), max_x);
        max_y = hn::IfThenElse(is_pedestrian, hn::Max(max_y, motion.y), max_y);
        const StatusLanes steered =
            load_status_lanes([first = chunk.steered + index](size_t lane) { return first + lane; });
        bodies = hn::Or(bodies, compute_activities(status, steered, motion.last_step, classes, tick));
        const Mask32 is_trapped = hn::And(is_pedestrian, steered.test_flags(Entity::kTrappedFlag));
        data_.trapped_count += hn::CountTrue(kI32, is_trapped);
        const I32 zone_bits = hn::And(steered.progress, set_i32(kZoneBits));
        const Mask32 is_visiting =
            hn::Or(zone_bits == set_i32(kZoneBits),
                   hn::And(hn::TestBit(steered.progress, set_i32(kWalkingBit)), zone_bits > hn::Zero(kI32)));
        data_.inactive_count += hn::CountTrue(kI32, hn::AndNot(is_visiting, is_trapped));
      } else {
        const I32 margins =
            hn::Or(hn::Or(motion.x - min_x, max_x - motion.x), hn::Or(motion.y - min_y, max_y - motion.y));
        classes = hn::Or(classes, hn::BroadcastSignBit(margins));
      }
      const Mask32 has_slot = classes > set_i32(kNoClass);
      slotted_.append_lanes(set_i32(static_cast<int32_t>(chunk.first_source + index)), has_slot);
      random_radii |= uint64_t{get_lane_set(kI32, hn::And(is_random, has_slot))} << index;
      hn::StoreInterleaved4(
          motion.x, motion.y,
          compute_motions(status, motion.last_step, hn::LoadU(kI32, &intents_[index]), tick), bodies, kI32,
          records + kRecordSize * index);
      hn::StoreU(motion.x, kI32, column_keys + index);
      hn::StoreU(compute_rows(motion.y), kI32, row_keys + index);
      hn::StoreU(hn::ShiftRight<1>(classes), kI32, surface_keys + index);
    }
    if constexpr (kIsOwned) {
      bounds_ = {{hn::GetLane(hn::MinOfLanes(kI32, min_x)), hn::GetLane(hn::MinOfLanes(kI32, min_y))},
                 {hn::GetLane(hn::MaxOfLanes(kI32, max_x)), hn::GetLane(hn::MaxOfLanes(kI32, max_y))}};
    }
    return random_radii;
  }

  HWY_INLINE void draw_radii(const Chunk& chunk, uint64_t indices) {
    const Population& population = input_.world.get_population();
    const uint64_t seed = input_.seed;
    for (; indices != 0; indices &= indices - 1) {
      const size_t index = std::countr_zero(indices);
      const Entity& entity = chunk.entities[index];
      data_.records[kRecordSize * (chunk.first_source + index) + 3] |=
          population.draw_radius_mm(population.cohorts[entity.cohort], seed, entity.id);
    }
  }

  static constexpr int32_t kNoClass = -1;

  const GridInput& input_;
  GridData& data_;
  IndexListWriter slotted_;
  IndexListWriter wide_;
  IndexListWriter traffic_;
  const uint64_t rank_key_ = draw_random_bits(input_.seed, 0, kRankPurpose, input_.tick >> 10);
  Box2 bounds_;
  /// Of the current chunk.
  alignas(64) std::array<int32_t, kChunkSize> classes_{};
  std::array<Int16Pair, kChunkSize> intents_{};
  std::array<int32_t, kChunkSize> radii_{};
  std::array<Entity, kChunkSize> padded_entities_;
  std::array<Entity, kChunkSize> padded_steered_;
};

/// A stable least-significant-digit radix sort of `sources` into GridData::sources by `keys`, which are by
/// source and at most `max_key`. A region of up to 1 km needs one pass.
HWY_NOINLINE void sort_sources(GridData& data, std::span<const uint32_t> sources, size_t source_count,
                               const int32_t* keys, uint32_t max_key) {
  const int key_bits = static_cast<int>(std::bit_width(max_key | 1));
  // A bucket costs about a quarter of what an element does.
  const int max_digit_bits = std::clamp(static_cast<int>(std::bit_width(sources.size())) + 1, kDigitBits,
                                        std::numeric_limits<uint16_t>::digits);
  const int pass_count = (key_bits + max_digit_bits - 1) / max_digit_bits;
  const int digit_bits = (key_bits + pass_count - 1) / pass_count;
  const uint32_t digit_mask = (1U << digit_bits) - 1;
  uint16_t* const digits = data.digits.data();
  for (int shift = 0; shift < key_bits; shift += digit_bits) {
    for (size_t source = 0; source < source_count; ++source)
      digits[source] = (static_cast<uint32_t>(keys[source]) >> shift) & digit_mask;
    data.bucket_offsets.assign(std::min(digit_mask, max_key) + 1, 0);
    uint32_t* const offsets = data.bucket_offsets.data();
#pragma GCC unroll 8
    for (const uint32_t source : sources) ++offsets[digits[source]];
    std::exclusive_scan(offsets, offsets + data.bucket_offsets.size(), offsets, 0U);
    uint32_t* const sorted = data.next_sources.data();
#pragma GCC unroll 8
    for (const uint32_t source : sources) sorted[offsets[digits[source]]++] = source;
    data.sources.swap(data.next_sources);
    sources = {data.sources.data(), sources.size()};
  }
}

/// Sorts the `slot_count` sources that get a slot, and leaves Row::key in their row keys.
void sort_entities(GridData& data, size_t slot_count, size_t source_count, const Box2& bounds) {
  // As fine as possible, with no more columns than entities or than one pass sorts.
  const uint32_t width_mm = bounds.max.x - bounds.min.x + NeighborGrid::kColumnWidthMm;
  const int column_bits = data.column_bits =
      std::clamp<int>(std::bit_width(width_mm / std::clamp<uint32_t>(slot_count, 1U, 1U << kDigitBits)),
                      kMinColumnBits, kMaxColumnBits);
  const int32_t first_column = bounds.min.x >> column_bits;
  const uint32_t max_column = (bounds.max.x >> column_bits) - first_column;
  const int32_t first_row = data.first_row = NeighborGrid::compute_row(bounds.min.y);
  const uint32_t rows_per_surface = data.rows_per_surface =
      NeighborGrid::compute_row(bounds.max.y) - first_row + 1;
  int32_t* const column_keys = data.get_column_keys();
  int32_t* const row_keys = data.get_row_keys();
  const int32_t* const surface_keys = data.get_surface_keys();
  // The keys of the other sources are arbitrary, and unused.
  for (size_t source = 0; source < source_count; ++source) {
    column_keys[source] = (column_keys[source] >> column_bits) - first_column;
    row_keys[source] =
        static_cast<int32_t>(surface_keys[source] * rows_per_surface + row_keys[source] - first_row);
  }
  // A second pass overwrites the column keys, so there must be no third.
  static_assert(2 * int64_t{NeighborGrid::kRowOffsetMm} >> kMinColumnBits < 1 << 2 * kDigitBits);
  sort_sources(data, {reinterpret_cast<const uint32_t*>(data.get_unsorted_sources().data()), slot_count},
               source_count, column_keys, max_column);
  sort_sources(data, {data.sources.data(), slot_count}, source_count, row_keys,
               rows_per_surface * data.surfaces.size() - 1);
}

void list_rows(GridData& data, uint32_t count) {
  const auto get_key = [&](uint32_t slot) {
    return static_cast<uint32_t>(data.get_row_keys()[data.sources[slot]]);
  };
  for (uint32_t slot = 0; slot < count;) {
    const uint32_t begin = slot;
    const uint32_t key = get_key(begin);
    for (const uint32_t stride : {16, 1}) {
      while (slot + stride < count && get_key(slot + stride) == key) slot += stride;
    }
    const auto row = static_cast<int32_t>(key % data.rows_per_surface) + data.first_row;
    data.rows.push_back({key, data.surfaces[key / data.rows_per_surface], begin, ++slot,
                         row * NeighborGrid::kRowHeightMm - NeighborGrid::kRowOffsetMm});
  }
}

void fill_slots(GridData& data, uint32_t slot_count) {
  std::fill_n(&data.sources[slot_count], kPartLaneCount, 0);
  const uint32_t* const sources = data.sources.data();
  const int32_t* const records = data.records.data();
  int32_t* const x = data.x.data();
  int32_t* const y = data.y.data();
  Int16Pair* const wrapped_positions = data.wrapped_positions.data();
  Int16Pair* const motions = data.motions.data();
  Int16Pair* const bodies = data.bodies.data();
  int32_t* const activities = data.activities.data();
  for (size_t slot = 0; slot < slot_count; slot += kPartLaneCount) {
    const Quads fields =
        load_quads([&](size_t lane) -> const void* { return records + kRecordSize * sources[slot + lane]; });
    static_assert(kPositionScale == 1 << 2);
    hn::StoreU(fields.first, kI32, x + slot);
    hn::StoreU(fields.second, kI32, y + slot);
    hn::StoreU(to_pairs(hn::ShiftLeft<2>(join_low_halves(fields.first, fields.second))), kI32,
               wrapped_positions + slot);
    hn::StoreU(fields.third, kI32, motions + slot);
    hn::StoreU(hn::AndNot(set_i32(kActivityBits), fields.fourth), kI32, bodies + slot);
    hn::StoreU(hn::ShiftRight<kActivityShift>(hn::And(fields.fourth, set_i32(kActivityBits))), kI32,
               activities + slot);
  }
}

}  // namespace

void build_grid(const GridInput& input, GridData& data) {
  EntityReader reader(input, data);
  const Box2 bounds = reader.read_entities();
  const size_t slot_count = reader.get_slot_count();
  if (slot_count == 0) return;
  sort_entities(data, slot_count, input.owned.size() + input.halo.size(), bounds);
  list_rows(data, slot_count);
  fill_slots(data, slot_count);
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(build_grid);

GridTables::GridTables(const World& world) {
  const Mesh& mesh = world.get_mesh();
  cell_classes.reserve(mesh.cells.size());
  for (uint32_t cell = 0; cell < mesh.cells.size(); ++cell) {
    const uint32_t surface = mesh.cells[cell].surface;
    const bool allows_rest = mesh.surfaces[surface].kind == Surface::Kind::kLevel &&
                             !mesh.is_in_exit(cell, world.get_closables().exit_count);
    cell_classes.push_back(2 * surface + (allows_rest ? 1 : 0));
  }
  for (const Cohort& cohort : world.get_population().cohorts) {
    fixed_radii_mm.push_back(cohort.radius_mm.interval_count == 0 ? static_cast<int32_t>(cohort.max_radius_mm)
                                                                  : 0);
  }
}

void NeighborGrid::load_entities(const GridInput& input) {
  owned_ = input.owned;
  halo_ = input.halo;
  GridData& data = data_;
  for (const size_t surface : data.surfaces) std::fill_n(&data.local_classes[2 * surface], 2, kNoIndex);
  data.local_classes.resize(2 * input.world.get_mesh().surfaces.size(), kNoIndex);
  data.surfaces.clear();
  data.rows.clear();
  for (std::vector<uint32_t>& indices : data.class_indices) indices.clear();
  data.spawn_points.clear();
  data.owned_pedestrian_count = 0;
  data.waiting_spawn_point_count = 0;
  data.trapped_count = 0;
  data.inactive_count = 0;
  if (const size_t capacity = owned_.size() + halo_.size() + kPaddingCount; data.x.size() < capacity) {
    const auto resize_arrays = [&](auto&... arrays) { (arrays.resize(capacity), ...); };
    resize_arrays(data.digits, data.sources, data.next_sources, data.x, data.y, data.wrapped_positions,
                  data.motions, data.bodies, data.activities, data.wide_sources, data.traffic_sources);
    data.records.resize(4 * capacity);
  }
  HWY_DYNAMIC_DISPATCH(build_grid)(input, data);
}

std::span<const NeighborGrid::Row> NeighborGrid::find_rows(uint32_t surface, const Box2& box) const {
  const uint32_t local_class = data_.local_classes[size_t{2} * surface];
  if (local_class == kNoIndex || data_.rows.empty()) return {};
  const auto get_key = [&](int32_t y) {
    return local_class / 2 * data_.rows_per_surface +
           std::clamp(compute_row(y) - data_.first_row, 0, static_cast<int32_t>(data_.rows_per_surface) - 1);
  };
  const auto first = std::ranges::lower_bound(data_.rows, get_key(box.min.y), {}, &Row::key);
  const uint32_t last_key = get_key(box.max.y);
  return {first, std::find_if(first, data_.rows.end(), [&](const Row& row) { return row.key > last_key; })};
}

}  // namespace throng
#endif
