#include "model/pedestrian/simd/block_transfer.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/pedestrian/simd/block_transfer.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <cstring>

#include "model/doors/door_state.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/simd/kernel_entity-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

/// By heading, padded for load_quads.
alignas(64) constexpr auto kDirections = [] {
  std::array<FloatVector, kHeadingCount + 1> directions{};
  std::ranges::copy(kHeadingVectors, directions.begin());
  return directions;
}();

HWY_INLINE I32 get_low_halves(I32 pairs) {
  return hn::ShiftRight<16>(hn::ShiftLeft<16>(pairs));
}

/// A pedestrian that stays stalled backs off in one of 16 periods, at random. That breaks an arch of bodies
/// at a door, in which everyone has a clear view ahead.
HWY_INLINE void draw_noise(const BlockContext& context, Block& block, size_t first_lane, I32 stalls,
                           I32 ids) {
  const Mask32 is_backing_off =
      hn::And(stalls == set_i32(kMaxStall),
              hn::ShiftRight<28>(draw_lane_bits(context.back_off_key, ids)) == hn::Zero(kI32));
  block.retreating_lanes |= get_lane_set(kI32, is_backing_off) << first_lane;
  const I32 bits = draw_lane_bits(context.noise_key, ids);
  const F32 scale = set_f32(kRankedNoiseMm / 32768);
  hn::Store(hn::ConvertTo(kF32, get_low_halves(bits)) * scale, kF32, block.noise_x.data() + first_lane);
  hn::Store(hn::ConvertTo(kF32, hn::ShiftRight<16>(bits)) * scale, kF32, block.noise_y.data() + first_lane);
}

HWY_INLINE void load_part_agents(const BlockContext& context, Block& block, size_t first_lane,
                                 bool has_ranks) {
  const auto get_agent = [&](size_t lane) { return block.agents[first_lane + lane]; };
  const auto store_lanes = [&](I32 values, LaneArray<int32_t>& lanes)
                               HWY_ATTR { hn::Store(values, kI32, lanes.data() + first_lane); };
  const MotionLanes motion = load_motion_lanes(get_agent);
  const StatusLanes status = load_status_lanes(get_agent);
  const Quads directions =
      load_quads([&](size_t lane) -> const void* { return &kDirections[get_agent(lane)->heading]; });
  store_lanes(motion.x, block.x);
  store_lanes(motion.y, block.y);
  store_lanes(motion.z, block.z);
  store_lanes(get_low_halves(motion.last_step), block.last_step_x);
  store_lanes(hn::ShiftRight<16>(motion.last_step), block.last_step_y);
  store_lanes(get_low_halves(status.speed_and_cohort), block.speed_mm_per_s);
  store_lanes(compute_heading_ranks(status, context.tick), block.heading_ranks);
  const Mask32 is_under_way = test_under_way(status, context.tick);
  hn::Store(hn::BitCast(kF32, hn::IfThenElseZero(is_under_way, directions.first)), kF32,
            block.direction_x.data() + first_lane);
  hn::Store(hn::BitCast(kF32, hn::IfThenElseZero(is_under_way, directions.second)), kF32,
            block.direction_y.data() + first_lane);
  block.wide_lanes |= get_lane_set(kI32, status.test_flags(Entity::kWideFlag)) << first_lane;
  block.flagged_lanes |= get_lane_set(kI32, status.test_flags(kRetreatingFlag | kPassingFlag)) << first_lane;
  // No step changes the metered level, so most of a queue needs no scalar code.
  const Mask32 is_timer_reused = status.test_flags(kDoorStateFlag);
  const I32 door_states = hn::IfThenElseZero(is_timer_reused, status.timer);
  const I32 door_bits = hn::And(door_states, set_i32((1 << DoorState::kMeteredShift) - 1));
  block.flagged_lanes |= get_lane_set(kI32, hn::Or(door_bits != hn::Zero(kI32),
                                                   hn::AndNot(is_timer_reused, test_high_timer_bits(status))))
                         << first_lane;
  // The holder of a grant closes up, or a high limit would not be reached.
  const Mask32 has_grant = hn::And(door_bits, set_i32((1 << DoorSegment::kColorCount) - 1)) != hn::Zero(kI32);
  block.metered_lanes |= get_lane_set(kI32, hn::AndNot(has_grant, door_bits != door_states)) << first_lane;
  block.passing_lanes |= get_lane_set(kI32, hn::And(is_under_way, status.test_flags(kPassingFlag)))
                         << first_lane;
  if (has_ranks) draw_noise(context, block, first_lane, status.get_stalls(), load_ids(get_agent));
}

void load_agents(const BlockContext& context, Entity* steered, std::span<const uint32_t> slots,
                 Block& block) {
  const uint32_t* const sources = context.grid.get_sources();
  const Int16Pair* const bodies = context.grid.get_bodies();
  const size_t count = block.agent_count;
  Int16Pair all_bodies = 0;
#pragma GCC unroll 4
  for (size_t lane = 0; lane < count; ++lane) {
    const uint32_t slot = slots[lane];
    const Int16Pair body = bodies[slot];
    Entity* const agent = steered + sources[slot];
    all_bodies |= body;
    block.agents[lane] = agent;
    block.cells[lane] = static_cast<int32_t>(agent->location);
    block.radius_mm[lane] = static_cast<int16_t>(body);
    block.rank[lane] = static_cast<int16_t>(body >> 16);
  }
  block.slots = slots.first(count);
  std::fill_n(block.agents.data() + count, -count % kPartLaneCount, block.agents[count - 1]);
  block.wide_lanes = 0;
  block.flagged_lanes = 0;
  block.passing_lanes = 0;
  block.yielding_lanes = 0;
  block.metered_lanes = 0;
  block.retreating_lanes = 0;
  for (size_t lane = 0; lane < count; lane += kPartLaneCount)
    load_part_agents(context, block, lane, all_bodies >> 16 != 0);
  block.passing_lanes &= get_agent_lanes(block);
  // Entities are in arbitrary order, so those of the next block are not cached.
#pragma GCC unroll 4
  for (const uint32_t slot : slots.subspan(count, std::min(slots.size() - count, kMaxLaneCount))) {
    __builtin_prefetch(&steered[sources[slot]].position, 1);
    __builtin_prefetch(&steered[sources[slot]].flags, 1);
  }
}

void store_steps(const Block& block) {
  constexpr size_t kWordCount = 4;
  alignas(64) int32_t words[kWordCount * kMaxLaneCount];
  const size_t count = block.agent_count;
  for (size_t lane = 0; lane < count; lane += kPartLaneCount) {
    const I32 step_x = load_integers(block.step_x, lane);
    const I32 step_y = load_integers(block.step_y, lane);
    hn::StoreInterleaved4(load_integers(block.x, lane) + step_x, load_integers(block.y, lane) + step_y,
                          load_integers(block.z, lane), to_pairs(join_low_halves(step_x, step_y)), kI32,
                          words + kWordCount * lane);
  }
#pragma GCC unroll 4
  for (size_t lane = 0; lane < count; ++lane) {
    std::memcpy(reinterpret_cast<std::byte*>(block.agents[lane]) + offsetof(Entity, position),
                words + kWordCount * lane, kWordCount * sizeof(int32_t));
  }
}

}  // namespace

BlockTransfer get_target_transfer() {
  return {load_agents, store_steps};
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(get_target_transfer);

BlockTransfer get_block_transfer() {
  return HWY_DYNAMIC_DISPATCH(get_target_transfer)();
}

}  // namespace throng
#endif
