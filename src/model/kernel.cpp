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

/// `first` where the gaps are equal.
HWY_INLINE ObstacleContact select_nearer(const ObstacleContact& first, const ObstacleContact& second) {
  const auto is_second_nearer = second.gap_mm < first.gap_mm;
  return {{hn::IfThenElse(is_second_nearer, second.normal.x, first.normal.x),
           hn::IfThenElse(is_second_nearer, second.normal.y, first.normal.y)},
          hn::Min(first.gap_mm, second.gap_mm)};
}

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
    nearest = select_nearer(nearest, contact);
  }
  return nearest;
}

/// The repulsion of the nearest obstacle and of the nearest one opposite it, in units of that at contact.
/// The two cancel along the middle of a narrow passage.
HWY_INLINE PartVector compute_wall_repulsion(const BlockContext& context, const ObstacleContact& nearest,
                                             size_t lane) {
  ObstacleContact opposite = {{hn::Zero(kF32), hn::Zero(kF32)}, set_f32(kNoGapMm)};
  for (const StepConstraint& constraint :
       std::span(context.constraints)
           .subspan(context.constraint_count, context.surroundings.get_obstacles().size())) {
    const PartVector normal = {load_part(constraint.normal_x, lane) * set_f32(1 / kWallNormalLength),
                               load_part(constraint.normal_y, lane) * set_f32(1 / kWallNormalLength)};
    const F32 gap =
        hn::IfThenElse(compute_dot_product(normal, nearest.normal) < set_f32(-0.5F),
                       load_part(constraint.limit, lane) * set_f32(1 / kWallLimitScale), set_f32(kNoGapMm));
    opposite = select_nearer(opposite, {normal, gap});
  }
  PartVector repulsion = {hn::Zero(kF32), hn::Zero(kF32)};
  for (const ObstacleContact& contact : {nearest, opposite}) {
    const F32 closeness =
        hn::Max(set_f32(1) - contact.gap_mm * set_f32(1 / kWallRepulsionRangeMm), hn::Zero(kF32));
    repulsion = add_scaled(repulsion, contact.normal, hn::Neg(closeness * closeness));
  }
  return repulsion;
}

/// The step that a scaled `headway` allows.
HWY_INLINE F32 compute_headway_step(const Block& block, const LaneArray<int16_t>& headway, size_t lane) {
  const F32 radius = load_part(block.radius_mm, lane);
  const F32 gap = load_part(headway, lane) * set_f32(1.0F / kPositionScale) - (radius + radius);
  return (gap - set_f32(kStandingGapMm)) * set_f32(1 / kTimeGapTicks);
}

/// The step that a pedestrian would take without inertia.
HWY_INLINE PartVector compute_target_step(const Block& block, const PairSums& sums, size_t lane,
                                          const PartVector& direction, const PartVector& wall_repulsion) {
  const F32 free_step = load_part(block.free_step_mm, lane);
  const F32 crowding = load_part(sums.crowding, lane) * set_f32(2 / kCrowdingUnit);
  const F32 jam = crowding * crowding * set_f32(1 / (kJamCrowding * kJamCrowding));
  const F32 slowdown = set_f32(1) + crowding * set_f32(block.is_escalator ? 0 : kCrowdSlowdown);
  F32 forward =
      clamp_lanes(compute_headway_step(block, sums.headway, lane), hn::Zero(kF32), free_step / slowdown) *
      hn::Max(set_f32(1) - jam * jam, hn::Zero(kF32));
  const F32 total_crowding = load_part(sums.total_crowding, lane) * set_f32(2 / kCrowdingUnit);
  const F32 imbalance = total_crowding - (crowding + crowding);
  forward =
      hn::Min(forward * clamp_lanes(set_f32(1) + imbalance * set_f32(kUrge), set_f32(1), set_f32(kMaxUrge)),
              free_step);
  const auto is_ranked = load_part(block.rank, lane) > set_f32(kRetreatingRank);
  forward = hn::IfThenElse(is_ranked, hn::Max(forward, set_f32(kRankedStepMm)), forward);
  forward = hn::IfThenElse(make_mask(kF32, block.retreating_lanes >> lane), set_f32(-kRankedStepMm), forward);
  const F32 agility = hn::Max(
      set_f32(kMaxAgility) - total_crowding * set_f32((kMaxAgility - 1) / kAgilityCrowding), set_f32(1));
  const F32 rightward =
      agility * clamp_lanes(load_part(sums.sidestep, lane) * set_f32(kSidestepMm / kSidestepUnit),
                            set_f32(-kMaxSidestepMm), set_f32(kMaxSidestepMm));
  PartVector target = {direction.x * forward + direction.y * rightward,
                       direction.y * forward - direction.x * rightward};

  target = add_scaled(target, {load_part(sums.repulsion_x, lane), load_part(sums.repulsion_y, lane)},
                      set_f32(-kBodyRepulsionMm / kRepulsionUnit));
  target = add_scaled(target, wall_repulsion, free_step * set_f32(kWallRepulsion));
  target = {target.x + hn::IfThenElseZero(is_ranked, load_part(block.noise_x, lane)),
            target.y + hn::IfThenElseZero(is_ranked, load_part(block.noise_y, lane))};

  return limit_length(target, free_step);
}

/// Moves the last step towards `target`, as far as inertia and the nearest wall allow.
HWY_INLINE PartVector relax_step(const Block& block, size_t lane, const PartVector& target,
                                 const ObstacleContact& wall) {
  const PartVector last = {load_part(block.last_step_x, lane), load_part(block.last_step_y, lane)};
  const F32 free_step = load_part(block.free_step_mm, lane);
  const auto is_exact = hn::Or(load_part(block.neighbor_counts, lane) < set_f32(kQuantizedNeighborCount),
                               free_step < set_f32(kQuantizedFreeStepMm));
  const auto relax_axis = [&](F32 last_step, F32 target_step) HWY_ATTR {
    const F32 difference = target_step - last_step;
    const F32 quanta = round_lanes(difference * set_f32(kRelaxation / kStepQuantumMm));
    // At least 1 mm, so that the step reaches its target.
    const F32 magnitude =
        hn::Max(hn::Abs(difference) * set_f32(kRelaxation), hn::Min(hn::Abs(difference), set_f32(1)));
    return last_step + hn::IfThenElse(is_exact, round_lanes(hn::CopySignToAbs(magnitude, difference)),
                                      quanta * set_f32(kStepQuantumMm));
  };
  PartVector step = {relax_axis(last.x, target.x), relax_axis(last.y, target.y)};

  // Inertia does not carry the speed of a level onto stairs.
  step = limit_length(step, free_step + set_f32(kStepRoundingMm));

  // Slides along the wall, with a margin for rounding to millimetres.
  const F32 allowance = hn::Max(wall.gap_mm - set_f32(1), hn::Zero(kF32));
  return add_scaled(step, wall.normal,
                    hn::Min(allowance - compute_dot_product(step, wall.normal), hn::Zero(kF32)));
}

HWY_INLINE PartVector load_direction(const Block& block, size_t lane) {
  return {load_part(block.direction_x, lane), load_part(block.direction_y, lane)};
}

/// Gait::compute_free_step for all lanes. Also finds the walking lanes.
HWY_INLINE void apply_gait(Block& block) {
  const Gait& gait = block.gait;
  LaneSet walking_lanes = 0;
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    const PartVector direction = load_direction(block, lane);
    const auto is_uphill =
        compute_dot_product(direction, {set_f32(gait.uphill.x), set_f32(gait.uphill.y)}) > hn::Zero(kF32);
    const F32 factor = hn::IfThenElse(is_uphill, set_f32(gait.uphill_factor), set_f32(gait.downhill_factor));
    hn::Store(load_part(block.speed_mm_per_s, lane) * factor + set_f32(gait.belt_step_mm), kF32,
              block.free_step_mm.data() + lane);
    walking_lanes |= get_lane_set(kF32, compute_dot_product(direction, direction) > hn::Zero(kF32)) << lane;
  }
  block.walking_lanes = walking_lanes & get_agent_lanes(block);
}

void propose_steps(BlockContext& context, Block& block) {
  apply_gait(block);
  find_candidates(context, block);
  const LaneState lanes = load_lane_state(block);
  block.queued_lanes = 0;

  if (block.walking_lanes == 0 && count_undisturbed_neighbors(context, block, lanes)) {
    block.proposed_step_x = {};
    block.proposed_step_y = {};
    context.constraint_count = 0;
    return;
  }
  PairSums sums;
  sum_pair_terms(context, block, lanes, sums);
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    const ObstacleContact wall = apply_obstacles(context, block, lane);
    const PartVector target = compute_target_step(block, sums, lane, load_direction(block, lane),
                                                  compute_wall_repulsion(context, wall, lane));
    const PartVector step = relax_step(block, lane, target, wall);
    const auto is_mobile = make_mask(kF32, (block.walking_lanes | sums.disturbed_lanes) >> lane);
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

/// The ends of the steps, in millimetres from the block's centre.
struct StepEnds {
  LaneArray<float> x;
  LaneArray<float> y;
};

/// The lanes whose step ends inside `cell` by a margin that covers the rounding errors.
HWY_INLINE LaneSet find_lanes_in_cell(const Mesh& mesh, uint32_t cell, const Block& block,
                                      const StepEnds& ends) {
  LaneSet lanes = kAllLanes;
  for (const Edge& edge : mesh.get_edges(cell)) {
    const int32_t edge_x = edge.end.x - edge.start.x;
    const int32_t edge_y = edge.end.y - edge.start.y;
    const int64_t margin = (std::abs(edge_x) + std::abs(edge_y)) / 16;
    const F32 limit =
        set_f32(static_cast<float>(compute_orientation(edge.start, edge.end, block.center) - margin));
    for (size_t lane = 0; lane < kLaneCount; lane += kPartLaneCount) {
      const F32 rightward = set_f32(static_cast<float>(edge_y)) * load_part(ends.x, lane) -
                            set_f32(static_cast<float>(edge_x)) * load_part(ends.y, lane);
      lanes &= ~(get_lane_set(kF32, rightward >= limit) << lane);
    }
  }
  return lanes;
}

/// Sets Block::staying_lanes and Block::exit_lanes, cell by cell.
HWY_INLINE void classify_cells(const Terrain& terrain, Block& block) {
  StepEnds ends;
  for (size_t lane = 0; lane < kLaneCount; lane += kPartLaneCount) {
    const F32 x = hn::ConvertTo(kF32, hn::Load(kI32, block.x.data() + lane));
    const F32 y = hn::ConvertTo(kF32, hn::Load(kI32, block.y.data() + lane));
    hn::Store(x + load_part(block.step_x, lane), kF32, ends.x.data() + lane);
    hn::Store(y + load_part(block.step_y, lane), kF32, ends.y.data() + lane);
  }
  block.staying_lanes = 0;
  block.exit_lanes = 0;
  for (LaneSet pending = get_agent_lanes(block); pending != 0;) {
    const int32_t cell = block.cells[std::countr_zero(pending)];
    LaneSet cell_lanes = 0;
    for (size_t lane = 0; lane < kLaneCount; lane += kPartLaneCount) {
      cell_lanes |= get_lane_set(kI32, hn::Load(kI32, block.cells.data() + lane) == hn::Set(kI32, cell))
                    << lane;
    }
    block.staying_lanes |= cell_lanes & find_lanes_in_cell(terrain.get_mesh(), cell, block, ends);
    if (terrain.is_in_exit(cell)) block.exit_lanes |= cell_lanes;
    pending &= ~cell_lanes;
  }
}

/// Progress is the lesser of the last two steps, so that an oscillation does not count.
HWY_INLINE LaneSet find_advancing_lanes(const Block& block) {
  LaneSet lanes = 0;
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    const PartVector direction = load_direction(block, lane);
    const F32 progress = hn::Min(
        compute_dot_product(direction, {load_part(block.step_x, lane), load_part(block.step_y, lane)}),
        compute_dot_product(direction,
                            {load_part(block.last_step_x, lane), load_part(block.last_step_y, lane)}));
    const F32 threshold =
        hn::Min(set_f32(kProgressStepMm), load_part(block.free_step_mm, lane) * set_f32(0.25F));
    lanes |= get_lane_set(kF32, progress >= threshold) << lane;
  }
  return lanes;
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
  classify_cells(*context.terrain, block);
  if (context.is_stall_due) block.advancing_lanes = find_advancing_lanes(block);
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
