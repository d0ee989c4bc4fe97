// The pedestrian rules (docs/model.md), compiled once per SIMD target. Floats come from integer differences
// and use only IEEE addition, multiplication, division and square root, so all targets give the same bits.

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/pedestrian/simd/kernel.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <cmath>

#include "model/pedestrian/simd/kernel_mixed-inl.h"
#include "model/pedestrian/simd/kernel_pairs-inl.h"
#include "model/pedestrian/simd/kernel_select-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

/// The length of a wall's StepConstraint normal, and the resulting scale of its limit per millimetre.
constexpr float kWallNormalLength = 16384;
constexpr float kWallLimitScale = kWallNormalLength * kStepScale / 65536;
/// The gap of a lane that faces no obstacle.
constexpr float kNoGapMm = 1000;
/// Closer to a barrier, as when a door closes on a body, the rounding error of the nearest point would tilt
/// the normal enough to admit a step towards the barrier. A second projection removes that error.
constexpr float kReprojectionRangeMm = 20;
/// Below this gap to a wall, the rounding of a step along the wall decides whether it fits.
constexpr float kWedgedGapMm = 1;

HWY_INLINE PartVector add_scaled(const PartVector& base, const PartVector& direction, F32 length) {
  return {base.x + direction.x * length, base.y + direction.y * length};
}

HWY_INLINE PartVector limit_length(const PartVector& vector, F32 max_length) {
  const F32 square = compute_dot_product(vector, vector);
  const auto is_long = square > max_length * max_length;
  if (hn::AllFalse(kF32, is_long)) return vector;
  const F32 scale = hn::IfThenElse(is_long, max_length / hn::Sqrt(square), set_f32(1));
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
/// gap is kNoGapMm for lanes that are exactly on the barrier or far from it. `start` is relative to each
/// lane, and `projection` is -1 over the squared length of `edge`.
HWY_INLINE ObstacleContact find_contact(const PartVector& start, const PartVector& edge, F32 projection,
                                        F32 radius) {
  const F32 fraction = compute_dot_product(start, edge) * projection;
  PartVector nearest = add_scaled(start, edge, clamp_lanes(fraction, hn::Zero(kF32), set_f32(1)));
  const F32 distance = hn::Sqrt(compute_dot_product(nearest, nearest));
  if (const auto is_close = distance < set_f32(kReprojectionRangeMm); !hn::AllFalse(kF32, is_close))
      [[unlikely]] {
    const auto is_beside = hn::And(fraction > hn::Zero(kF32), fraction < set_f32(1));
    const F32 residual = compute_dot_product(nearest, edge) * projection;
    nearest = add_scaled(nearest, edge, hn::IfThenElseZero(hn::And(is_close, is_beside), residual));
  }
  const F32 inverse_distance = set_f32(1) / hn::Max(distance, set_f32(0.01F));

  const F32 gap = clamp_lanes(distance - radius, hn::Zero(kF32), set_f32(kNoGapMm));
  return {{nearest.x * inverse_distance, nearest.y * inverse_distance},
          hn::IfThenElse(distance > set_f32(0.01F), gap, set_f32(kNoGapMm))};
}

HWY_INLINE ObstacleContact find_contact(const Block& block, size_t lane,
                                        const Surroundings::Obstacle& obstacle) {
  const Barrier& barrier = obstacle.barrier;
  const auto edge_x = static_cast<float>(barrier.end.x - barrier.start.x);
  const auto edge_y = static_cast<float>(barrier.end.y - barrier.start.y);
  const I32 start_x = set_i32(barrier.start.x) - load_integers(block.x, lane);
  const I32 start_y = set_i32(barrier.start.y) - load_integers(block.y, lane);
  return find_contact({hn::ConvertTo(kF32, start_x), hn::ConvertTo(kF32, start_y)},
                      {set_f32(edge_x), set_f32(edge_y)}, set_f32(-1 / (edge_x * edge_x + edge_y * edge_y)),
                      load_part(block.radius_mm, lane) * set_f32(obstacle.radius_share));
}

HWY_INLINE void store_wall_constraint(const ObstacleContact& contact, StepConstraint& constraint) {
  store_halves(round_to_halves(contact.normal.x * set_f32(kWallNormalLength)), constraint.normal_x);
  store_halves(round_to_halves(contact.normal.y * set_f32(kWallNormalLength)), constraint.normal_y);
  store_halves(round_to_halves(hn::Max(contact.gap_mm * set_f32(kWallLimitScale) - set_f32(1), set_f32(-1))),
               constraint.limit);
}

/// Writes a constraint for each obstacle near `part`, advances `constraint` past them, and returns the
/// nearest obstacle.
HWY_INLINE ObstacleContact apply_obstacles(const BlockContext& context, Block& block, const Part& part,
                                           StepConstraint*& constraint) {
  const size_t lane = part.first_lane;
  ObstacleContact nearest = {{hn::Zero(kF32), hn::Zero(kF32)}, set_f32(kNoGapMm)};
  for (const Surroundings::Obstacle& obstacle : context.surroundings.get_obstacles()) {
    if (!part.is_affected_by(obstacle.barrier)) continue;
    ObstacleContact contact = find_contact(block, lane, obstacle);
    if (obstacle.limit != nullptr) {
      const auto is_permitted = make_mask(kF32, obstacle.permitted_lanes >> lane);
      contact.gap_mm = hn::IfThenElse(is_permitted, set_f32(kNoGapMm), contact.gap_mm);
      block.queued_lanes |= get_lane_set(kF32, contact.gap_mm < set_f32(kWallRepulsionRangeMm)) << lane;
    }
    store_wall_constraint(contact, *constraint++);
    nearest = select_nearer(nearest, contact);
  }
  return nearest;
}

/// The same for the part of a mixed block from `lane` on.
HWY_INLINE ObstacleContact apply_mixed_walls(const Block& block, const MixedLanes& lanes, size_t lane,
                                             StepConstraint*& constraint) {
  ObstacleContact nearest = {{hn::Zero(kF32), hn::Zero(kF32)}, set_f32(kNoGapMm)};
  for (const MixedLanes::Walls& walls : std::span(lanes.walls).first(lanes.wall_count)) {
    if ((walls.lanes >> lane & kPartLanes) == 0) break;
    // A lane without a further wall gets one that is out of range.
    const auto load_field = [&](const LaneArray<float>& field) HWY_ATTR {
      return hn::IfThenElse(make_mask(kF32, walls.lanes >> lane), load_part(field, lane),
                            set_f32(5 * kNoGapMm));
    };
    const PartVector edge = {load_field(walls.edge_x), load_field(walls.edge_y)};
    const ObstacleContact contact =
        find_contact({load_field(walls.start_x), load_field(walls.start_y)}, edge,
                     set_f32(-1) / compute_dot_product(edge, edge), load_part(block.radius_mm, lane));
    store_wall_constraint(contact, *constraint++);
    nearest = select_nearer(nearest, contact);
  }
  return nearest;
}

/// The repulsion of the nearest obstacle and of the nearest one opposite it, in units of that at contact.
/// The two cancel along the middle of a narrow passage.
HWY_INLINE PartVector compute_wall_repulsion(std::span<const StepConstraint> walls,
                                             const ObstacleContact& nearest) {
  ObstacleContact opposite = {{hn::Zero(kF32), hn::Zero(kF32)}, set_f32(kNoGapMm)};
  for (const StepConstraint& wall : walls) {
    const PartVector normal = {convert_to_float(load_halves(wall.normal_x)) * set_f32(1 / kWallNormalLength),
                               convert_to_float(load_halves(wall.normal_y)) * set_f32(1 / kWallNormalLength)};
    const F32 gap = hn::IfThenElse(compute_dot_product(normal, nearest.normal) < set_f32(-0.5F),
                                   convert_to_float(load_halves(wall.limit)) * set_f32(1 / kWallLimitScale),
                                   set_f32(kNoGapMm));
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

/// The step that `headway_mm` allows.
HWY_INLINE F32 compute_headway_step(const Block& block, F32 headway_mm, size_t lane) {
  const F32 radius = load_part(block.radius_mm, lane);
  const F32 gap = headway_mm - (radius + radius);
  return (gap - set_f32(block.rules.standing_gap_mm)) * set_f32(block.rules.inverse_time_gap);
}

/// W and the imbalance of parameters.h; neither is negative.
struct Crowding {
  F32 ahead;
  F32 imbalance;
};

HWY_INLINE Crowding compute_crowding(const PairSums& sums, const PartVector& direction) {
  const F32 forward_moment = compute_dot_product(direction, {sums.moment_x, sums.moment_y});
  const F32 ahead = sums.weighted_count * set_f32(kCountShare) + sums.front_weight * set_f32(kFrontShare) +
                    forward_moment * set_f32(kMomentShare);
  return {hn::Max(ahead, hn::Zero(kF32)), hn::Max(hn::Neg(forward_moment), hn::Zero(kF32))};
}

/// The target step along the walking direction, for a pedestrian without a rank.
HWY_INLINE F32 compute_forward_step(const Block& block, const PairSums& sums, size_t lane,
                                    const Crowding& crowding) {
  const F32 zero = hn::Zero(kF32);
  const F32 one = set_f32(1);
  const F32 free_step = load_part(block.free_step_mm, lane);
  const F32 imbalance = crowding.imbalance;
  const F32 headway_step =
      compute_headway_step(block, sums.headway_mm, lane) - imbalance * set_f32(kBrakingMm);
  const F32 slowdown = one + crowding.ahead * set_f32(block.rules.crowd_slowdown);
  const F32 jam = crowding.ahead * crowding.ahead * set_f32(1 / (kJamCrowding * kJamCrowding));
  const F32 step = clamp_lanes(headway_step, zero, free_step / slowdown) * hn::Max(one - jam * jam, zero);
  const F32 urge = clamp_lanes(
      (imbalance - set_f32(kMinUrgeImbalance)) * set_f32(1 / (kFullUrgeImbalance - kMinUrgeImbalance)), zero,
      set_f32(block.rules.rear_pressure_share));
  const F32 full_urge = set_f32(kRearPressureGain) + crowding.ahead * set_f32(kRearPressureGainPerCrowding);
  return hn::Min(step * (one + urge * full_urge), free_step);
}

/// `step` of a pedestrian in the queue of a stated flow limit.
HWY_INLINE F32 compute_metered_step(const Block& block, const PairSums& sums, size_t lane, F32 step) {
  const F32 headway_step = compute_headway_step(block, sums.headway_mm - set_f32(kMeteredGapMm), lane);
  const F32 share = (set_f32(kMeteredJamWeight) - sums.front_weight) *
                    set_f32(1 / (kMeteredJamWeight - kMeteredFreeWeight));
  return clamp_lanes(headway_step * set_f32(kMeteredHeadwayGain), hn::Zero(kF32), step) *
         clamp_lanes(share, hn::Zero(kF32), set_f32(1));
}

/// The target step to the right of `direction`.
HWY_INLINE F32 compute_sidestep(const Block& block, const PairSums& sums, size_t lane,
                                const PartVector& direction) {
  const F32 progress = hn::Max(compute_dot_product(direction, load_last_step(block, lane)), hn::Zero(kF32));
  const F32 excess_count = hn::Max(sums.weighted_count - set_f32(kStreamNeighborCount), hn::Zero(kF32));
  const F32 max_sidestep =
      set_f32(kMaxSidestepMm) / (set_f32(1) + progress * excess_count * set_f32(kStreamInertia));
  const F32 agility =
      hn::Max(set_f32(kMaxSidestepGain) -
                  sums.weighted_count * set_f32((kMaxSidestepGain - 1) / kAgilityNeighborCount),
              set_f32(1));
  const F32 leftward_moment = direction.x * sums.moment_y - direction.y * sums.moment_x;
  return clamp_lanes(sums.sidestep_mm * agility + leftward_moment * set_f32(kSpreadMm), hn::Neg(max_sidestep),
                     max_sidestep);
}

/// The step that a pedestrian would take without inertia.
HWY_INLINE PartVector compute_target_step(const Block& block, const PairSums& sums, size_t lane,
                                          const PartVector& direction, const PartVector& wall_repulsion,
                                          Tick tick) {
  const Crowding crowding = compute_crowding(sums, direction);
  const F32 rank = load_part(block.rank, lane);
  const auto is_ranked = rank > set_f32(kFlagRanks);
  F32 forward = compute_forward_step(block, sums, lane, crowding);
  if (block.metered_lanes != 0) [[unlikely]] {
    forward = hn::IfThenElse(make_mask(kF32, block.metered_lanes >> lane),
                             compute_metered_step(block, sums, lane, forward), forward);
  }
  forward = hn::IfThenElse(is_ranked, hn::Max(forward, set_f32(kRankedStepMm)), forward);
  forward = hn::IfThenElse(make_mask(kF32, block.retreating_lanes >> lane), set_f32(-kRankedStepMm), forward);
  const auto is_detouring = hn::And(hn::And(is_ranked, rank < set_f32(kDominantRank)),
                                    sums.weighted_count < set_f32(kDetourNeighborCount));
  F32 rightward =
      hn::IfThenElse(is_detouring, set_f32(tick / kDetourTicks % 2 == 0 ? kRankedStepMm : -kRankedStepMm),
                     compute_sidestep(block, sums, lane, direction));
  const auto is_passing = make_mask(kF32, block.passing_lanes >> lane);
  forward = hn::IfThenZeroElse(make_mask(kF32, block.yielding_lanes >> lane), forward);
  rightward = hn::IfThenZeroElse(is_passing, rightward);
  PartVector target = {direction.x * forward + direction.y * rightward,
                       direction.y * forward - direction.x * rightward};
  target = {target.x + hn::IfThenElseZero(is_passing, load_part(block.passing_step_x, lane)),
            target.y + hn::IfThenElseZero(is_passing, load_part(block.passing_step_y, lane))};

  const F32 squared_compression = sums.compression * sums.compression;
  const F32 stiffness = set_f32(1) + squared_compression * squared_compression * set_f32(kBodyStiffening);
  target = add_scaled(
      target,
      {convert_to_float(add_halves(sums.repulsion_x)), convert_to_float(add_halves(sums.repulsion_y))},
      stiffness * set_f32(-kBodyRepulsionMm / kRepulsionUnit));
  const F32 free_step = load_part(block.free_step_mm, lane);
  const F32 wall_strength =
      clamp_lanes((crowding.ahead - set_f32(kWallCrowding)) * set_f32(kWallRepulsionPerCrowding) +
                      set_f32(kMinWallRepulsion),
                  set_f32(kMinWallRepulsion), set_f32(kMaxWallRepulsion));
  target = add_scaled(target, wall_repulsion, hn::IfThenZeroElse(is_passing, free_step * wall_strength));
  target = {target.x + hn::IfThenElseZero(is_ranked, load_part(block.noise_x, lane)),
            target.y + hn::IfThenElseZero(is_ranked, load_part(block.noise_y, lane))};

  return limit_length(target, free_step);
}

/// Moves the last step towards `target`, as far as inertia and the nearest wall allow.
HWY_INLINE PartVector relax_step(const Block& block, const PairSums& sums, size_t lane,
                                 const PartVector& target, const ObstacleContact& wall) {
  const PartVector last = load_last_step(block, lane);
  const F32 free_step = load_part(block.free_step_mm, lane);
  const auto is_exact = hn::Or(sums.weighted_count < set_f32(kQuantizedNeighborCount),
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

  // Between a wall and another body, only directions within a few degrees of the wall may be free. A step
  // from rest is too short to have one of them in whole millimetres, so inertia does not apply.
  const auto is_wedged = hn::And(
      hn::And(load_part(block.rank, lane) >= set_f32(kDominantRank), wall.gap_mm < set_f32(kWedgedGapMm)),
      compute_dot_product(last, last) == hn::Zero(kF32));
  step = {hn::IfThenElse(is_wedged, target.x, step.x), hn::IfThenElse(is_wedged, target.y, step.y)};

  // Inertia does not carry the speed of a level onto stairs.
  step = limit_length(step, free_step + set_f32(kStepRoundingMm));

  // Slides along the wall, with a margin for rounding to millimetres.
  const F32 allowance = hn::Max(wall.gap_mm - set_f32(1), hn::Zero(kF32));
  return add_scaled(step, wall.normal,
                    hn::Min(allowance - compute_dot_product(step, wall.normal), hn::Zero(kF32)));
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

/// For the part from `lane` on, whose nearest obstacle is `wall`.
HWY_INLINE void store_proposed_steps(const BlockContext& context, Block& block, size_t lane,
                                     const PairSums& sums, std::span<const StepConstraint> walls,
                                     const ObstacleContact& wall) {
  const PartVector target = compute_target_step(block, sums, lane, load_direction(block, lane),
                                                compute_wall_repulsion(walls, wall), context.tick);
  const PartVector step = relax_step(block, sums, lane, target, wall);
  const auto is_mobile = make_mask(kF32, block.walking_lanes >> lane | sums.disturbed_lanes);
  hn::Store(hn::IfThenElseZero(is_mobile, step.x), kF32, block.proposed_step_x.data() + lane);
  hn::Store(hn::IfThenElseZero(is_mobile, step.y), kF32, block.proposed_step_y.data() + lane);
  if (context.is_stall_due) {
    const F32 headway_mm = hn::IfThenElse(make_mask(kF32, block.metered_lanes >> lane),
                                          sums.headway_mm - set_f32(kMeteredGapMm), sums.queue_headway_mm);
    const auto is_queued = hn::Or(compute_headway_step(block, headway_mm, lane) < set_f32(kQueuedStepMm),
                                  sums.queue_weight > set_f32(kQueuedWeight));
    block.queued_lanes |= get_lane_set(kF32, is_queued) << lane;
    block.meeting_lanes |= sums.meeting_lanes << lane;
  }
}

/// Writes the part's constraints from `first_constraint` on, and returns their end.
HWY_INLINE size_t propose_part_steps(BlockContext& context, Block& block, const Part& part,
                                     size_t first_constraint) {
  find_candidates(context, block, part);
  PairSums sums;
  StepConstraint* const walls = sum_pair_terms(context, block, part, first_constraint, sums);
  StepConstraint* walls_end = walls;
  const ObstacleContact wall = apply_obstacles(context, block, part, walls_end);
  store_proposed_steps(context, block, part.first_lane, sums, {walls, walls_end}, wall);
  return walls_end - context.constraints.data();
}

void propose_steps(BlockContext& context, Block& block) {
  apply_gait(block);
  block.queued_lanes = 0;
  block.meeting_lanes = 0;
  size_t* offset = context.constraint_offsets.data();
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount, ++offset) {
    offset[1] = propose_part_steps(context, block, make_part(block, lane), offset[0]);
  }
}

void propose_mixed_steps(BlockContext& context, Block& block, const MixedLanes& lanes) {
  apply_gait(block);
  block.queued_lanes = 0;
  block.meeting_lanes = 0;
  constexpr size_t kCapacity =
      (MixedLanes::kMaxNeighborCount / 2 + MixedLanes::kMaxWallCount) * kMaxLaneCount / kPartLaneCount;
  if (context.constraints.size() < kCapacity) context.constraints.resize(kCapacity);
  StepConstraint* end = context.constraints.data();
  size_t* offset = context.constraint_offsets.data();
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount) {
    PairSums sums;
    end = (context.is_stall_due ? sum_mixed_terms<true> : sum_mixed_terms<false>)(context, block, lanes, lane,
                                                                                  end, sums);
    const StepConstraint* const walls = end;
    const ObstacleContact wall = apply_mixed_walls(block, lanes, lane, end);
    store_proposed_steps(context, block, lane, sums, {walls, end}, wall);
    *++offset = end - context.constraints.data();
  }
}

}  // namespace

BlockKernel get_target_kernel() {
  return {propose_steps, propose_mixed_steps, select_steps, classify_cells};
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
