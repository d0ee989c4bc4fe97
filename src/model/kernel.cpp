// The pedestrian rules (docs/model.md), compiled once per SIMD target. Floats come from integer differences
// and use only IEEE addition, multiplication, division and square root, so all targets give the same bits.

#include "model/highway_options.h"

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
  const I32 start_x = set_i32(barrier.start.x) - load_integers(block.x, lane);
  const I32 start_y = set_i32(barrier.start.y) - load_integers(block.y, lane);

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
    lanes |= LaneSet{has_door_permit(*block.agents[lane], door)} << lane;
  }
  return lanes;
}

/// Writes a constraint for each obstacle near `part`, advances `constraint` past them, and returns the
/// nearest obstacle.
HWY_INLINE ObstacleContact apply_obstacles(const BlockContext& context, Block& block, const Part& part,
                                           StepConstraint*& constraint) {
  const size_t lane = part.first_lane;
  const Box2 obstacle_box = part.box.get_grown(context.obstacle_range_mm);
  ObstacleContact nearest = {{hn::Zero(kF32), hn::Zero(kF32)}, set_f32(kNoGapMm)};
  for (const Surroundings::Obstacle& obstacle : context.surroundings.get_obstacles()) {
    if (!obstacle.barrier.box.intersects(obstacle_box)) continue;
    ObstacleContact contact = find_contact(block, lane, obstacle.barrier);
    if (obstacle.limited_door != kNoIndex) {
      const auto is_permitted = make_mask(kF32, find_permitted_lanes(block, obstacle.limited_door) >> lane);
      contact.gap_mm = hn::IfThenElse(is_permitted, set_f32(kNoGapMm), contact.gap_mm);
      block.queued_lanes |= get_lane_set(kF32, contact.gap_mm < set_f32(kWallRepulsionRangeMm)) << lane;
    }
    store_halves(round_to_halves(contact.normal.x * set_f32(kWallNormalLength)), constraint->normal_x);
    store_halves(round_to_halves(contact.normal.y * set_f32(kWallNormalLength)), constraint->normal_y);
    store_halves(
        round_to_halves(hn::Max(contact.gap_mm * set_f32(kWallLimitScale) - set_f32(2), set_f32(-1))),
        constraint->limit);
    ++constraint;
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

/// The step that a scaled `headway` allows.
HWY_INLINE F32 compute_headway_step(const Block& block, F32 headway, size_t lane) {
  const F32 radius = load_part(block.radius_mm, lane);
  const F32 gap = headway * set_f32(1.0F / kPositionScale) - (radius + radius);
  return (gap - set_f32(kStandingGapMm)) * set_f32(1 / kTimeGapTicks);
}

HWY_INLINE PartVector load_last_step(const Block& block, size_t lane) {
  return {load_part(block.last_step_x, lane), load_part(block.last_step_y, lane)};
}

/// The weighted counts of the neighbours.
struct Crowding {
  F32 ahead;
  F32 total;
};

/// The target step along the walking direction, for a pedestrian without a rank.
HWY_INLINE F32 compute_forward_step(const Block& block, const PairSums& sums, size_t lane,
                                    const Crowding& crowding) {
  const F32 zero = hn::Zero(kF32);
  const F32 one = set_f32(1);
  const F32 free_step = load_part(block.free_step_mm, lane);
  const F32 imbalance = hn::Max(crowding.total - (crowding.ahead + crowding.ahead), zero);
  const F32 headway_step = compute_headway_step(block, sums.headway, lane) - imbalance * set_f32(kBrakingMm);
  const F32 slowdown = one + crowding.ahead * set_f32(block.is_escalator ? 0 : kCrowdSlowdown);
  const F32 jam = crowding.ahead * crowding.ahead * set_f32(1 / (kJamCrowding * kJamCrowding));
  const F32 step = clamp_lanes(headway_step, zero, free_step / slowdown) * hn::Max(one - jam * jam, zero);
  const F32 urge = clamp_lanes(
      (imbalance - set_f32(kMinUrgeImbalance)) * set_f32(1 / (kFullUrgeImbalance - kMinUrgeImbalance)), zero,
      one);
  const F32 full_urge = set_f32(kUrge) + crowding.ahead * set_f32(kUrgePerCrowding);
  return hn::Min(step * (one + urge * full_urge), free_step);
}

/// The target step to the right of `direction`.
HWY_INLINE F32 compute_sidestep(const Block& block, const PairSums& sums, size_t lane,
                                const Crowding& crowding, const PartVector& direction) {
  const F32 progress = hn::Max(compute_dot_product(direction, load_last_step(block, lane)), hn::Zero(kF32));
  const F32 excess_crowding = hn::Max(crowding.total - set_f32(kStreamCrowding), hn::Zero(kF32));
  const F32 max_sidestep =
      set_f32(kMaxSidestepMm) / (set_f32(1) + progress * excess_crowding * set_f32(kStreamInertia));
  const F32 agility = hn::Max(
      set_f32(kMaxAgility) - crowding.total * set_f32((kMaxAgility - 1) / kAgilityCrowding), set_f32(1));
  return clamp_lanes(sums.sidestep * set_f32(kSidestepMm / kSidestepUnit) * agility, hn::Neg(max_sidestep),
                     max_sidestep);
}

/// The step that a pedestrian would take without inertia.
HWY_INLINE PartVector compute_target_step(const Block& block, const PairSums& sums, size_t lane,
                                          const PartVector& direction, const PartVector& wall_repulsion) {
  const Crowding crowding = {sums.crowding * set_f32(2 / kCrowdingUnit),
                             sums.total_crowding * set_f32(2 / kCrowdingUnit)};
  const auto is_ranked = load_part(block.rank, lane) > set_f32(kRetreatingRank);
  F32 forward = compute_forward_step(block, sums, lane, crowding);
  forward = hn::IfThenElse(is_ranked, hn::Max(forward, set_f32(kRankedStepMm)), forward);
  forward = hn::IfThenElse(make_mask(kF32, block.retreating_lanes >> lane), set_f32(-kRankedStepMm), forward);
  const F32 rightward = compute_sidestep(block, sums, lane, crowding, direction);
  PartVector target = {direction.x * forward + direction.y * rightward,
                       direction.y * forward - direction.x * rightward};

  const F32 compression = sums.compression * set_f32(1 / kCompressionUnit);
  const F32 squared_compression = compression * compression;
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
  target = add_scaled(target, wall_repulsion, free_step * wall_strength);
  target = {target.x + hn::IfThenElseZero(is_ranked, load_part(block.noise_x, lane)),
            target.y + hn::IfThenElseZero(is_ranked, load_part(block.noise_y, lane))};

  return limit_length(target, free_step);
}

/// Moves the last step towards `target`, as far as inertia and the nearest wall allow.
HWY_INLINE PartVector relax_step(const Block& block, const PairSums& sums, size_t lane,
                                 const PartVector& target, const ObstacleContact& wall) {
  const PartVector last = load_last_step(block, lane);
  const F32 free_step = load_part(block.free_step_mm, lane);
  const auto is_exact = hn::Or(sums.neighbor_counts < set_f32(kQuantizedNeighborCount),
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

LaneSet find_ranked_lanes(const Block& block) {
  LaneSet lanes = 0;
  for (size_t lane = 0; lane < kMaxLaneCount; lane += kPartLaneCount) {
    lanes |= get_lane_set(kI32, load_integers(block.rank, lane) > hn::Zero(kI32)) << lane;
  }
  return lanes & get_agent_lanes(block);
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

/// Writes the part's constraints from `first_constraint` on, and returns their end.
HWY_INLINE size_t propose_part_steps(BlockContext& context, Block& block, const Part& part,
                                     size_t first_constraint) {
  const size_t lane = part.first_lane;
  find_candidates(context, block, part);
  PairSums sums = {};
  StepConstraint* const walls = sum_pair_terms(context, block, part, first_constraint, sums);
  hn::Store(hn::ConvertTo(kI32, sums.neighbor_counts), kI32, block.neighbor_counts.data() + lane);
  StepConstraint* walls_end = walls;
  const ObstacleContact wall = apply_obstacles(context, block, part, walls_end);
  const PartVector target = compute_target_step(block, sums, lane, load_direction(block, lane),
                                                compute_wall_repulsion({walls, walls_end}, wall));
  const PartVector step = relax_step(block, sums, lane, target, wall);
  const auto is_mobile = make_mask(kF32, block.walking_lanes >> lane | sums.disturbed_lanes);
  hn::Store(hn::IfThenElseZero(is_mobile, step.x), kF32, block.proposed_step_x.data() + lane);
  hn::Store(hn::IfThenElseZero(is_mobile, step.y), kF32, block.proposed_step_y.data() + lane);
  if (context.is_stall_due) {
    const auto is_queued =
        hn::Or(compute_headway_step(block, sums.queue_headway, lane) < set_f32(kQueuedStepMm),
               sums.queue_crowding > set_f32(kQueuedCrowding * kCrowdingUnit / 2));
    block.queued_lanes |= get_lane_set(kF32, is_queued) << lane;
    const auto is_opposed = sums.crowding - sums.queue_crowding > set_f32(kOpposedCrowding * kCrowdingUnit / 2);
    block.opposed_lanes |= get_lane_set(kF32, is_opposed) << lane;
  }
  return walls_end - context.constraints.data();
}

void propose_steps(BlockContext& context, Block& block) {
  apply_gait(block);
  block.queued_lanes = 0;
  block.opposed_lanes = 0;
  size_t* offset = context.constraint_offsets.data();
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount, ++offset) {
    offset[1] = propose_part_steps(context, block, make_part(block, lane), offset[0]);
  }
}

/// A step relative to the proposed one, in sixteenths: along it, and to its left.
struct StepVariation {
  int forward;
  int leftward;
};

constexpr StepVariation kStepVariations[] = {{12, 0}, {12, -6}, {12, 6}, {8, 0},  {8, -8},
                                             {8, 8},  {4, 0},   {4, -6}, {4, 6},  {2, -4},
                                             {2, 4},  {1, -4},  {1, 4},  {0, -2}, {0, 2}};

/// Bounds both axes of every rounded variation of a scaled step.
HWY_INLINE I16 compute_variation_bound(I16 step_x, I16 step_y) {
  static_assert(std::ranges::all_of(kStepVariations, [](const StepVariation& variation) {
    return variation.forward <= 12 && variation.leftward * variation.leftward <= 8 * 8;
  }));
  const I16 longer = hn::Max(hn::Abs(step_x), hn::Abs(step_y));
  const I16 shorter = hn::Min(hn::Abs(step_x), hn::Abs(step_y));
  return hn::SaturatedAdd(multiply_q15(longer, set_i16(12 * 2048)), hn::ShiftRight<1>(shorter) + set_i16(kStepScale));
}

HWY_INLINE I16 round_step(I16 scaled_step) {
  return multiply_q15(scaled_step, set_i16(32768 / kStepScale));
}

/// The lanes whose step, in millimetres, violates one of `constraints`.
HWY_INLINE auto find_violations(std::span<const StepConstraint> constraints, I16 step_x, I16 step_y) {
  static_assert(kStepScale == 1 << 6);
  const I16 scaled_x = hn::ShiftLeft<6>(step_x);
  const I16 scaled_y = hn::ShiftLeft<6>(step_y);
  I16 max_excess = hn::Zero(kI16);
  for (const StepConstraint& constraint : constraints) {
    const I16 approach = hn::SaturatedAdd(multiply_q15(scaled_x, load_halves(constraint.normal_x)),
                                          multiply_q15(scaled_y, load_halves(constraint.normal_y)));
    max_excess = hn::Max(max_excess, hn::SaturatedSub(approach, load_halves(constraint.limit)));
  }
  return to_pairs(max_excess) > hn::Zero(kI32);
}

/// The ends of the steps, in millimetres from the first corner of the block's box.
struct StepEnds {
  LaneArray<float> x;
  LaneArray<float> y;
};

/// The lanes whose step ends inside `cell` by a margin that covers the rounding errors.
HWY_INLINE LaneSet find_lanes_in_cell(const Mesh& mesh, uint32_t cell, const Block& block,
                                      const StepEnds& ends) {
  constexpr size_t kPartCount = kMaxLaneCount / kPartLaneCount;
  F32 excesses[kPartCount];
  for (F32& excess : excesses) excess = set_f32(-1);
  for (const Edge& edge : mesh.get_edges(cell)) {
    const int32_t edge_x = edge.end.x - edge.start.x;
    const int32_t edge_y = edge.end.y - edge.start.y;
    const int64_t margin = (std::abs(edge_x) + std::abs(edge_y)) / 16;
    const F32 limit = set_f32(static_cast<float>(compute_orientation(edge.start, edge.end, block.box.min) - margin));
    for (size_t part = 0; part < kPartCount; ++part) {
      const F32 rightward = set_f32(static_cast<float>(edge_y)) * load_part(ends.x, part * kPartLaneCount) -
                            set_f32(static_cast<float>(edge_x)) * load_part(ends.y, part * kPartLaneCount);
      excesses[part] = hn::Max(excesses[part], rightward - limit);
    }
  }
  LaneSet lanes = 0;
  for (size_t part = 0; part < kPartCount; ++part) {
    lanes |= get_lane_set(kF32, excesses[part] < hn::Zero(kF32)) << (part * kPartLaneCount);
  }
  return lanes;
}

/// Sets Block::staying_lanes and Block::exit_lanes, cell by cell.
HWY_INLINE void classify_cells(const Terrain& terrain, Block& block) {
  StepEnds ends;
  for (size_t lane = 0; lane < kMaxLaneCount; lane += kPartLaneCount) {
    const F32 x = hn::ConvertTo(kF32, load_integers(block.x, lane) - set_i32(block.box.min.x));
    const F32 y = hn::ConvertTo(kF32, load_integers(block.y, lane) - set_i32(block.box.min.y));
    hn::Store(x + load_part(block.step_x, lane), kF32, ends.x.data() + lane);
    hn::Store(y + load_part(block.step_y, lane), kF32, ends.y.data() + lane);
  }
  block.staying_lanes = 0;
  block.exit_lanes = 0;
  for (LaneSet pending = get_agent_lanes(block); pending != 0;) {
    const int32_t cell = block.cells[std::countr_zero(pending)];
    LaneSet cell_lanes = 0;
    for (size_t lane = 0; lane < kMaxLaneCount; lane += kPartLaneCount) {
      cell_lanes |= get_lane_set(kI32, load_integers(block.cells, lane) == set_i32(cell)) << lane;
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

/// Moves the constraints that a step of at most `max_step` per axis could violate in one of `lanes` to the front, and
/// returns them.
HWY_INLINE std::span<StepConstraint> keep_tight_constraints(std::span<StepConstraint> constraints, I16 max_step,
                                                            Mask32 lanes) {
  const Mask16 halves = hn::MaskFromVec(to_halves(hn::VecFromMask(kI32, lanes)));
  size_t count = 0;
  for (const StepConstraint& constraint : constraints) {
    const I16 normal_x = load_halves(constraint.normal_x);
    const I16 normal_y = load_halves(constraint.normal_y);
    const I16 limit = load_halves(constraint.limit);
    const I16 max_approach = hn::SaturatedAdd(multiply_q15(max_step, hn::Abs(normal_x)), multiply_q15(max_step, hn::Abs(normal_y)));
    store_halves(normal_x, constraints[count].normal_x);
    store_halves(normal_y, constraints[count].normal_y);
    store_halves(limit, constraints[count].limit);
    count += hn::AllFalse(kI16, hn::And(halves, max_approach > limit)) ? 0 : 1;
  }
  return constraints.first(count);
}

HWY_INLINE void select_part_steps(std::span<StepConstraint> constraints, Block& block, size_t lane) {
  const I16 proposed_x = round_to_halves(load_part(block.proposed_step_x, lane) * set_f32(kStepScale));
  const I16 proposed_y = round_to_halves(load_part(block.proposed_step_y, lane) * set_f32(kStepScale));
  const I16 first_x = round_step(proposed_x);
  const I16 first_y = round_step(proposed_y);
  I32 step = to_pairs(hn::OddEven(first_y, first_x));
  auto is_pending = hn::And(find_violations(constraints, first_x, first_y),
                            hn::AndNot(step == hn::Zero(kI32), hn::FirstN(kI32, block.agent_count - lane)));
  if (!hn::AllFalse(kI32, is_pending)) {
    constraints = keep_tight_constraints(constraints, compute_variation_bound(proposed_x, proposed_y), is_pending);
  }
  for (const StepVariation& variation : kStepVariations) {
    if (hn::AllFalse(kI32, is_pending)) break;
    const I16 forward = set_i16(variation.forward * 2048);
    const I16 leftward = set_i16(variation.leftward * 2048);
    const I16 x = round_step(multiply_q15(proposed_x, forward) - multiply_q15(proposed_y, leftward));
    const I16 y = round_step(multiply_q15(proposed_y, forward) + multiply_q15(proposed_x, leftward));
    step = hn::IfThenElse(is_pending, to_pairs(hn::OddEven(y, x)), step);
    is_pending = hn::And(is_pending, find_violations(constraints, x, y));
  }
  step = hn::IfThenZeroElse(is_pending, step);
  hn::Store(hn::ShiftRight<16>(hn::ShiftLeft<16>(step)), kI32, block.step_x.data() + lane);
  hn::Store(hn::ShiftRight<16>(step), kI32, block.step_y.data() + lane);
}

void select_steps(BlockContext& context, Block& block) {
  const size_t* offset = context.constraint_offsets.data();
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount, ++offset) {
    select_part_steps(std::span(context.constraints).subspan(offset[0], offset[1] - offset[0]), block, lane);
  }
  classify_cells(*context.terrain, block);
  if (context.is_stall_due) block.advancing_lanes = find_advancing_lanes(block);
}

}  // namespace

BlockKernel get_target_kernel() {
  return {find_ranked_lanes, propose_steps, select_steps};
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
