// The pair terms of a mixed block; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_MIXED_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_MIXED_INL_H
#undef THRONG_MODEL_KERNEL_MIXED_INL_H
#else
#define THRONG_MODEL_KERNEL_MIXED_INL_H
#endif

#include "model/pedestrian/simd/kernel_terms-inl.h"
#include "model/pedestrian/simd/mixed_block.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// For the part from `first_lane` on. Writes a constraint for each pair of neighbours that some lane can
/// touch, and returns their end.
template <bool kIsStallDue>
HWY_NOINLINE StepConstraint* sum_mixed_terms(const BlockContext& context, Block& block,
                                             const MixedLanes& lanes, size_t first_lane,
                                             StepConstraint* constraint, PairSums& sums) {
  static_assert(MixedLanes::kMaxNeighborCount % 4 == 0);
  const LaneFrame frame = load_lane_frame(block, first_lane, hn::Zero(kI16));
  const HalfVector front_center = compute_front_center(frame);
  RangeTerms range;
  FrontTerms front(load_part(block.free_step_mm, first_lane));
  NearTerms near(context, block, first_lane);
  const I32 counts = load_integers(lanes.neighbor_counts, first_lane);
  const int32_t max_count = hn::GetLane(hn::MaxOfLanes(kI32, counts));
  for (int32_t first = 0; first < max_count; first += 4) {
    const auto load_field = [&](MixedLanes::Neighbors::Values MixedLanes::Neighbors::* field) HWY_ATTR {
      const Quads quads = load_quads(
          [&](size_t lane) -> const void* { return &(lanes.neighbors[first_lane + lane].*field)[first]; });
      return std::array{quads.first, quads.second, quads.third, quads.fourth};
    };
    std::array offsets = load_field(&MixedLanes::Neighbors::offsets);
    const std::array motions = load_field(&MixedLanes::Neighbors::motions);
    const std::array bodies = load_field(&MixedLanes::Neighbors::bodies);
    HWY_UNROLL(2)
    for (int32_t index = 0; index < 4; index += 2) {
      for (const int32_t half : {index, index + 1}) {
        offsets[half] =
            hn::IfThenElse(set_i32(first + half) < counts, offsets[half], set_i32(MixedLanes::kOutOfRange));
      }
      const HalfVector offset = {join_low_halves(offsets[index], offsets[index + 1]),
                                 join_high_halves(offsets[index], offsets[index + 1])};
      range.add_pair<true>(offset, RangeTerms::compute_closeness(offset));
      const HalfVector front_offset = compute_offset(front_center, offset);
      front.add_pair<kIsStallDue>(
          frame, front_offset, FrontTerms::compute_weight(front_offset),
          frame.compute_alignment(to_halves(motions[index]), to_halves(motions[index + 1])));
      const NearPair pair = near.measure_pair(
          offset, near.compute_contact_square(join_low_halves(bodies[index], bodies[index + 1])));
      near.add_pair(offset, pair, *constraint);
      constraint += hn::AllFalse(kI16, pair.is_constrained) ? 0 : 1;
    }
  }
  range.store_sums<true>(sums, &block.neighbor_counts[first_lane]);
  front.store_sums<kIsStallDue>(sums);
  near.store_sums(sums);
  sums.disturbed_lanes = 0;
  return constraint;
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
