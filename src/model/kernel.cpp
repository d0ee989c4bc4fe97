// The pedestrian rules (docs/model.md), compiled once per SIMD target. Floats come from integer differences
// and use only IEEE addition, multiplication, division and square root, so all targets give the same bits.

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/kernel.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <cmath>

#include "model/kernel_pairs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

/// The length of a wall's StepConstraint normal, and the resulting scale of its limit per millimetre.
constexpr float kWallNormalLength = 16384;
constexpr float kWallLimitScale = kWallNormalLength * kStepScale / 32768;
/// The gap of a lane that faces no obstacle.
constexpr float kNoGapMm = 1000;

/// A part's vectors in the plane.
struct PartVector {
  F32 x;
  F32 y;
};

HWY_INLINE F32 compute_dot_product(const PartVector& first, const PartVector& second) {
  return first.x * second.x + first.y * second.y;
}

HWY_INLINE PartVector add_scaled(const PartVector& base, const PartVector& direction, F32 length) {
  return {base.x + direction.x * length, base.y + direction.y * length};
}

HWY_INLINE PartVector limit_length(const PartVector& vector, F32 max_length) {
  const F32 length = hn::Sqrt(compute_dot_product(vector, vector));
  const F32 scale = hn::Min(max_length / hn::Max(length, set_f32(0.01F)), set_f32(1));
  return {vector.x * scale, vector.y * scale};
}

/// An obstacle as one part of the lanes faces it.
struct ObstacleContact {
  /// The unit vector towards its nearest point.
  PartVector normal;
  F32 gap_mm;
};

/// Both sides of a barrier count, because the free end of a connector's side is a wall of only one side. The
/// gap is kNoGapMm for lanes that are exactly on the barrier or far from it.
HWY_INLINE ObstacleContact find_contact(const Block& block, size_t lane, const Barrier& barrier) {
  const auto edge_x = static_cast<float>(barrier.end.x - barrier.start.x);
  const auto edge_y = static_cast<float>(barrier.end.y - barrier.start.y);
  const PartVector edge = {set_f32(edge_x), set_f32(edge_y)};
  const I32 start_x = hn::Set(kI32, barrier.start.x - block.center.x) - hn::Load(kI32, block.x.data() + lane);
  const I32 start_y = hn::Set(kI32, barrier.start.y - block.center.y) - hn::Load(kI32, block.y.data() + lane);

  const PartVector start = {hn::ConvertTo(kF32, start_x), hn::ConvertTo(kF32, start_y)};
  const F32 fraction = compute_dot_product(start, edge) * set_f32(-1 / (edge_x * edge_x + edge_y * edge_y));
  const PartVector nearest = add_scaled(start, edge, clamp_lanes(fraction, hn::Zero(kF32), set_f32(1)));
  const F32 distance = hn::Sqrt(compute_dot_product(nearest, nearest));
  const F32 inverse_distance = set_f32(1) / hn::Max(distance, set_f32(0.01F));

  const F32 gap = clamp_lanes(distance - load_part(block.radius_mm, lane), hn::Zero(kF32), set_f32(kNoGapMm));
  return {{nearest.x * inverse_distance, nearest.y * inverse_distance},
          hn::IfThenElse(distance > set_f32(0.01F), gap, set_f32(kNoGapMm))};
}

LaneSet find_permitted_lanes(const Block& block, uint32_t door) {
  LaneSet lanes = 0;
  for (size_t lane = 0; lane < block.agent_count; ++lane) {
    lanes |= LaneSet{has_door_permit(block.agents[lane], door)} << lane;
  }
  return lanes;
}

/// Writes one part of each obstacle's constraint, and returns the nearest obstacle.
HWY_INLINE ObstacleContact apply_obstacles(BlockContext& context, Block& block, size_t lane) {
  ObstacleContact nearest = {{hn::Zero(kF32), hn::Zero(kF32)}, set_f32(kNoGapMm)};
  StepConstraint* constraint = context.constraints.data() + context.constraint_count;
  for (const Surroundings::Obstacle& obstacle : context.surroundings.get_obstacles()) {
    ObstacleContact contact = find_contact(block, lane, obstacle.barrier);
    if (obstacle.limited_door != kNoIndex) {
      const auto is_permitted = make_mask(kF32, find_permitted_lanes(block, obstacle.limited_door) >> lane);
      contact.gap_mm = hn::IfThenElse(is_permitted, set_f32(kNoGapMm), contact.gap_mm);
      block.queued_lanes |= get_lane_set(kF32, contact.gap_mm < set_f32(kWallRepulsionRangeMm)) << lane;
    }
    store_part(contact.normal.x * set_f32(kWallNormalLength), constraint->normal_x, lane);
    store_part(contact.normal.y * set_f32(kWallNormalLength), constraint->normal_y, lane);
    store_part(hn::Max(contact.gap_mm * set_f32(kWallLimitScale) - set_f32(2), set_f32(-1)),
               constraint->limit, lane);
    ++constraint;
    const auto is_nearer = contact.gap_mm < nearest.gap_mm;
    nearest = {{hn::IfThenElse(is_nearer, contact.normal.x, nearest.normal.x),
                hn::IfThenElse(is_nearer, contact.normal.y, nearest.normal.y)},
               hn::Min(contact.gap_mm, nearest.gap_mm)};
  }
  return nearest;
}

/// The step that a scaled `headway` allows.
HWY_INLINE F32 compute_headway_step(const Block& block, const LaneArray<int16_t>& headway, size_t lane) {
  const F32 radius = load_part(block.radius_mm, lane);
  const F32 gap = load_part(headway, lane) * set_f32(1.0F / kPositionScale) - (radius + radius);
  return (gap - set_f32(kStandingGapMm)) * set_f32(1 / kTimeGapTicks);
}

/// The step that a pedestrian would take without inertia.
HWY_INLINE PartVector compute_target_step(const Block& block, const PairSums& sums, size_t lane,
                                          const PartVector& direction, const ObstacleContact& wall) {
  const F32 free_step = load_part(block.free_step_mm, lane);
  const F32 crowding = load_part(sums.crowding, lane) * set_f32(2 / kCrowdingUnit);
  const F32 jam = crowding * crowding * set_f32(1 / (kJamCrowding * kJamCrowding));
  const F32 slowdown = set_f32(1) + crowding * set_f32(block.is_escalator ? 0 : kCrowdSlowdown);
  F32 forward =
      clamp_lanes(compute_headway_step(block, sums.headway, lane), hn::Zero(kF32), free_step / slowdown) *
      hn::Max(set_f32(1) - jam * jam, hn::Zero(kF32));
  const F32 imbalance =
      load_part(sums.total_crowding, lane) * set_f32(2 / kCrowdingUnit) - (crowding + crowding);
  forward =
      hn::Min(forward * clamp_lanes(set_f32(1) + imbalance * set_f32(kUrge), set_f32(1), set_f32(kMaxUrge)),
              free_step);
  const auto is_ranked = load_part(block.rank, lane) > set_f32(kRetreatingRank);
  forward = hn::IfThenElse(is_ranked, hn::Max(forward, set_f32(kRankedStepMm)), forward);
  forward = hn::IfThenElse(make_mask(kF32, block.retreating_lanes >> lane), set_f32(-kRankedStepMm), forward);
  const F32 rightward = clamp_lanes(load_part(sums.sidestep, lane) * set_f32(kSidestepMm / kSidestepUnit),
                                    set_f32(-kMaxSidestepMm), set_f32(kMaxSidestepMm));
  PartVector target = {direction.x * forward + direction.y * rightward,
                       direction.y * forward - direction.x * rightward};

  target = add_scaled(target, {load_part(sums.repulsion_x, lane), load_part(sums.repulsion_y, lane)},
                      set_f32(-kBodyRepulsionMm / kRepulsionUnit));
  const F32 wall_closeness =
      hn::Max(set_f32(1) - wall.gap_mm * set_f32(1 / kWallRepulsionRangeMm), hn::Zero(kF32));
  target = add_scaled(target, wall.normal, wall_closeness * wall_closeness * set_f32(-kWallRepulsionMm));
  target = {target.x + hn::IfThenElseZero(is_ranked, load_part(block.noise_x, lane)),
            target.y + hn::IfThenElseZero(is_ranked, load_part(block.noise_y, lane))};

  return limit_length(target, free_step);
}

void propose_steps(BlockContext& context, Block& block) {
  find_candidates(context, block);
  PairSums sums;
  sum_pair_terms(context, block, sums);
  for (size_t lane = 0; lane < kLaneCount; lane += kPartLaneCount) {
    const ObstacleContact wall = apply_obstacles(context, block, lane);

    const PartVector direction = {load_part(block.direction_x, lane), load_part(block.direction_y, lane)};
    const PartVector target = compute_target_step(block, sums, lane, direction, wall);
    const PartVector last = {load_part(block.last_step_x, lane), load_part(block.last_step_y, lane)};
    const F32 quantum =
        hn::IfThenElse(load_part(block.neighbor_counts, lane) < set_f32(kQuantizedNeighborCount), set_f32(1),
                       set_f32(kStepQuantumMm));
    const F32 gain = set_f32(kRelaxation) / quantum;
    PartVector step = add_scaled(
        last, {round_lanes((target.x - last.x) * gain), round_lanes((target.y - last.y) * gain)}, quantum);

    // Inertia does not carry the speed of a level onto stairs.
    step = limit_length(step, load_part(block.free_step_mm, lane) + set_f32(kStepRoundingMm));

    // Slides along the nearest wall, with a margin for rounding to millimetres.
    const F32 allowance = hn::Max(wall.gap_mm - set_f32(1), hn::Zero(kF32));
    step = add_scaled(step, wall.normal,
                      hn::Min(allowance - compute_dot_product(step, wall.normal), hn::Zero(kF32)));

    const auto is_mobile = hn::Or(compute_dot_product(direction, direction) > hn::Zero(kF32),
                                  make_mask(kF32, sums.disturbed_lanes >> lane));
    hn::Store(hn::IfThenElseZero(is_mobile, step.x), kF32, block.proposed_step_x.data() + lane);
    hn::Store(hn::IfThenElseZero(is_mobile, step.y), kF32, block.proposed_step_y.data() + lane);
    if (context.is_stall_due) {
      const auto is_queued =
          hn::Or(compute_headway_step(block, sums.queue_headway, lane) < set_f32(kQueuedStepMm),
                 load_part(sums.queue_crowding, lane) >
                     set_f32(kQueuedCrowdingShare * kJamCrowding * kCrowdingUnit / 2));
      block.queued_lanes |= get_lane_set(kF32, is_queued) << lane;
    }
  }
  context.constraint_count += context.surroundings.get_obstacles().size();
}

/// A step relative to the proposed one, in sixteenths: along it, and to its left.
struct StepVariation {
  int forward;
  int leftward;
};

constexpr StepVariation kStepVariations[] = {{12, 0}, {12, -6}, {12, 6}, {8, 0},  {8, -8},
                                             {8, 8},  {4, 0},   {4, -6}, {4, 6},  {2, -4},
                                             {2, 4},  {1, -4},  {1, 4},  {0, -2}, {0, 2}};

HWY_INLINE I16 round_step(I16 scaled_step) {
  return multiply_q15(scaled_step, set_i16(32768 / kStepScale));
}

/// The lanes whose step, in millimetres, violates one of `constraints`.
HWY_INLINE Mask16 find_violations(std::span<const StepConstraint> constraints, I16 step_x, I16 step_y) {
  static_assert(kStepScale == 1 << 6);
  const I16 scaled_x = hn::ShiftLeft<6>(step_x);
  const I16 scaled_y = hn::ShiftLeft<6>(step_y);
  I16 max_excess = hn::Zero(kI16);
  for (const StepConstraint& constraint : constraints) {
    const I16 approach = hn::SaturatedAdd(multiply_q15(scaled_x, load_lanes(constraint.normal_x)),
                                          multiply_q15(scaled_y, load_lanes(constraint.normal_y)));
    max_excess = hn::Max(max_excess, hn::SaturatedSub(approach, load_lanes(constraint.limit)));
  }
  return max_excess > hn::Zero(kI16);
}

/// The lanes of one part, from bit 0, whose step ends inside `cell` by a margin that covers the rounding
/// errors.
HWY_INLINE LaneSet find_lanes_in_cell(const Mesh& mesh, uint32_t cell, const Block& block, size_t lane) {
  const F32 x = hn::ConvertTo(kF32, hn::Load(kI32, block.x.data() + lane)) + load_part(block.step_x, lane);
  const F32 y = hn::ConvertTo(kF32, hn::Load(kI32, block.y.data() + lane)) + load_part(block.step_y, lane);
  F32 min_orientation = set_f32(1);
  for (const Edge& edge : mesh.get_edges(cell)) {
    const int32_t edge_x = edge.end.x - edge.start.x;
    const int32_t edge_y = edge.end.y - edge.start.y;
    const int64_t margin = (std::abs(edge_x) + std::abs(edge_y)) / 16;
    const auto center = static_cast<float>(compute_orientation(edge.start, edge.end, block.center) - margin);
    const F32 orientation =
        set_f32(static_cast<float>(edge_x)) * y - set_f32(static_cast<float>(edge_y)) * x + set_f32(center);
    min_orientation = hn::Min(min_orientation, orientation);
  }
  return get_lane_set(kF32, min_orientation > hn::Zero(kF32));
}

HWY_INLINE LaneSet find_staying_lanes(const Mesh& mesh, const Block& block) {
  LaneSet staying_lanes = 0;
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    const I32 cells = hn::Load(kI32, block.cells.data() + lane);
    for (LaneSet pending = get_lane_set(kI32, hn::FirstN(kI32, block.agent_count - lane)); pending != 0;) {
      const int32_t cell = block.cells[lane + std::countr_zero(pending)];
      const LaneSet cell_lanes = get_lane_set(kI32, cells == hn::Set(kI32, cell));
      staying_lanes |= (cell_lanes & find_lanes_in_cell(mesh, cell, block, lane)) << lane;
      pending &= ~cell_lanes;
    }
  }
  return staying_lanes;
}

void select_steps(BlockContext& context, Block& block) {
  const std::span<const StepConstraint> constraints =
      std::span(context.constraints).first(context.constraint_count);
  const I16 proposed_x = load_scaled_lanes(block.proposed_step_x, kStepScale);
  const I16 proposed_y = load_scaled_lanes(block.proposed_step_y, kStepScale);
  I16 step_x = round_step(proposed_x);
  I16 step_y = round_step(proposed_y);
  Mask16 is_pending =
      hn::And(find_violations(constraints, step_x, step_y),
              hn::And(hn::Or(step_x, step_y) != hn::Zero(kI16), hn::FirstN(kI16, block.agent_count)));
  for (const StepVariation& variation : kStepVariations) {
    if (hn::AllFalse(kI16, is_pending)) break;
    const I16 forward = set_i16(variation.forward * 2048);
    const I16 leftward = set_i16(variation.leftward * 2048);
    const I16 x = round_step(multiply_q15(proposed_x, forward) - multiply_q15(proposed_y, leftward));
    const I16 y = round_step(multiply_q15(proposed_y, forward) + multiply_q15(proposed_x, leftward));
    step_x = hn::IfThenElse(is_pending, x, step_x);
    step_y = hn::IfThenElse(is_pending, y, step_y);
    is_pending = hn::And(is_pending, find_violations(constraints, x, y));
  }
  hn::Store(hn::IfThenZeroElse(is_pending, step_x), kI16, block.step_x.data());
  hn::Store(hn::IfThenZeroElse(is_pending, step_y), kI16, block.step_y.data());
  block.staying_lanes = find_staying_lanes(context.terrain->get_mesh(), block);
}

}  // namespace

BlockKernel get_target_kernel() {
  return {kLaneCount, propose_steps, select_steps};
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(get_target_kernel);

BlockKernel get_block_kernel() {
  return HWY_DYNAMIC_DISPATCH(get_target_kernel)();
}

}  // namespace throng
#endif
