// Selects the steps that fit their constraints, and finds their cells; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_SELECT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_SELECT_INL_H
#undef THRONG_MODEL_KERNEL_SELECT_INL_H
#else
#define THRONG_MODEL_KERNEL_SELECT_INL_H
#endif

#include <algorithm>
#include <bit>

#include "model/pedestrian/parameters.h"
#include "model/pedestrian/simd/kernel_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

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
  return hn::SaturatedAdd(multiply_q15(longer, set_i16(12 * 2048)),
                          hn::ShiftRight<1>(shorter) + set_i16(kStepScale));
}

HWY_INLINE I16 round_step(I16 scaled_step) {
  return multiply_q15(scaled_step, set_i16(32768 / kStepScale));
}

/// The lanes whose step, in millimetres, violates one of `constraints`.
HWY_INLINE auto find_violations(std::span<const StepConstraint> constraints, I16 step_x, I16 step_y) {
  static_assert(kStepScale == 1 << 6);
  // The products are rounded down, so the step is negated.
  const I16 back_x = hn::ShiftLeft<6>(hn::Neg(step_x));
  const I16 back_y = hn::ShiftLeft<6>(hn::Neg(step_y));
  I16 min_slack = hn::Zero(kI16);
  for (const StepConstraint& constraint : constraints) {
    const I16 retreat = hn::MulHigh(back_x, load_halves(constraint.normal_x)) +
                        hn::MulHigh(back_y, load_halves(constraint.normal_y));
    min_slack = hn::Min(min_slack, hn::SaturatedAdd(retreat, load_halves(constraint.limit)));
  }
  return to_pairs(min_slack) != hn::Zero(kI32);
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
    const F32 limit =
        set_f32(static_cast<float>(compute_orientation(edge.start, edge.end, block.box.min) - margin));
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
inline void classify_cells(const Terrain& terrain, Block& block) {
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
        compute_dot_product(direction, load_last_step(block, lane)));
    const F32 threshold =
        hn::Min(set_f32(kProgressStepMm), load_part(block.free_step_mm, lane) * set_f32(0.25F));
    lanes |= get_lane_set(kF32, progress >= threshold) << lane;
  }
  return lanes;
}

/// Moves the constraints that a step of at most `max_step` per axis could violate in one of `lanes` to the
/// front, and returns them.
HWY_INLINE std::span<StepConstraint> keep_tight_constraints(std::span<StepConstraint> constraints,
                                                            I16 max_step, Mask32 lanes) {
  const Mask16 halves = hn::MaskFromVec(to_halves(hn::VecFromMask(kI32, lanes)));
  size_t count = 0;
  for (const StepConstraint& constraint : constraints) {
    const I16 normal_x = load_halves(constraint.normal_x);
    const I16 normal_y = load_halves(constraint.normal_y);
    const I16 limit = load_halves(constraint.limit);
    // The approach of a step is rounded up twice, and this bound is rounded down twice.
    const I16 max_approach = to_signed(hn::MulHigh(to_unsigned(max_step), to_unsigned(hn::Abs(normal_x))) +
                                       hn::MulHigh(to_unsigned(max_step), to_unsigned(hn::Abs(normal_y))));
    store_halves(normal_x, constraints[count].normal_x);
    store_halves(normal_y, constraints[count].normal_y);
    store_halves(limit, constraints[count].limit);
    count += hn::AllFalse(kI16, hn::And(halves, max_approach > limit - set_i16(2))) ? 0 : 1;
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
    constraints =
        keep_tight_constraints(constraints, compute_variation_bound(proposed_x, proposed_y), is_pending);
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

inline void select_steps(BlockContext& context, Block& block) {
  const size_t* offset = context.constraint_offsets.data();
  for (size_t lane = 0; lane < block.agent_count; lane += kPartLaneCount, ++offset) {
    select_part_steps(std::span(context.constraints).subspan(offset[0], offset[1] - offset[0]), block, lane);
  }
  if (context.is_stall_due) block.advancing_lanes = find_advancing_lanes(block);
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
