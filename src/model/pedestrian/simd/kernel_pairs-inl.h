// The loops over the candidates of an ordinary block; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_PAIRS_INL_H
#undef THRONG_MODEL_KERNEL_PAIRS_INL_H
#else
#define THRONG_MODEL_KERNEL_PAIRS_INL_H
#endif

#include <bit>

#include "model/core/step_output.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/passing.h"
#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/simd/kernel_sight-inl.h"
#include "model/pedestrian/simd/kernel_terms-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// Two candidates, one for each half of the lanes.
struct CandidatePair {
  int32_t first;
  int32_t second;

  HWY_INLINE I16 load_low_halves(const int32_t* values) const {
    return join_low_halves(set_i32(values[first]), set_i32(values[second]));
  }

  HWY_INLINE I16 load_high_halves(const int32_t* values) const {
    return join_high_halves(set_i32(values[first]), set_i32(values[second]));
  }

  HWY_INLINE HalfVector load_vectors(const Int16Pair* values) const {
    return {load_low_halves(values), load_high_halves(values)};
  }

  HWY_INLINE I16 compute_alignment(const LaneFrame& frame, const Int16Pair* motions) const {
    return frame.compute_alignment(set_pair(motions[first]), set_pair(motions[second]));
  }
};

/// Whether each lane is in the set that its half of `lane_sets` holds.
HWY_INLINE Mask16 test_lane_sets(I16 lane_sets) {
  static constexpr auto kLaneBits = [] {
    LaneArray<int16_t> bits{};
    for (size_t half = 0; half < bits.size(); ++half) bits[half] = static_cast<int16_t>(1 << (half / 2));
    return bits;
  }();
  return hn::TestBit(lane_sets, load_halves(kLaneBits));
}

/// The candidates of a part, by the terms that they may contribute to. Each list has an even length.
struct CandidateLists {
  std::span<const int32_t> front_indices;
  std::span<const int32_t> near_indices;
  bool has_ranks;
  bool has_equal_radii;
};

/// Of each two consecutive elements, stores the low halves in the first and the high halves in the second.
HWY_INLINE void store_transposed(I16 pairs, Int16Pair* destination) {
  constexpr hn::Repartition<uint8_t, decltype(kI32)> kU8;
  alignas(16) static constexpr uint8_t kBytes[] = {0, 1, 4, 5, 2, 3, 6, 7, 8, 9, 12, 13, 10, 11, 14, 15};
  hn::StoreU(hn::BitCast(kI32, hn::TableLookupBytes(pairs, hn::LoadDup128(kU8, kBytes))), kI32, destination);
}

/// Also fills Candidates::paired_positions and Candidates::paired_hidden_lanes.
HWY_INLINE CandidateLists list_candidates(Candidates& candidates, const Part& part,
                                          const HalfVector& front_center, int32_t near_range_mm,
                                          int32_t radius_mm) {
  Int16Pair* const positions = candidates.positions.data();
  Int16Pair* const paired_positions = candidates.paired_positions.data();
  Int16Pair* const bodies = candidates.bodies.data();
  const size_t count = candidates.count;
  // The last vector is completed by candidates that are out of every lane's range.
  hn::StoreU(set_i32(make_int16_pair(INT16_MAX, INT16_MAX)), kI32, positions + count);
  hn::StoreU(set_i32(radius_mm), kI32, bodies + count);
  candidates.hidden_lanes[count] = 0;

  const I32 x = hn::ShiftRight<16>(to_pairs(front_center.x));
  const I32 y = hn::ShiftRight<16>(to_pairs(front_center.y));
  const I16 front_min = join_low_halves(hn::MinOfLanes(kI32, x), hn::MinOfLanes(kI32, y));
  const I16 front_max = join_low_halves(hn::MaxOfLanes(kI32, x), hn::MaxOfLanes(kI32, y));
  const I16 front_half_size = hn::ShiftRight<1>(front_max) - hn::ShiftRight<1>(front_min) + set_i16(1);
  const I16 front_middle = hn::ShiftRight<1>(front_max) + hn::ShiftRight<1>(front_min) + set_i16(1);
  const I16 half_size = part.half_size;
  const I32 near_square = set_squared_range(near_range_mm);
  const I32 front_square = set_squared_range(kFrontRadiusMm);
  IndexListWriter front(candidates.front_indices);
  IndexListWriter near(candidates.near_indices);
  I32 body_differences = hn::Zero(kI32);
  I32 first_index = hn::Zero(kI32);
  for (size_t index = 0; index < count; index += kPartLaneCount) {
    const I16 position = load_pairs(positions + index);
    store_transposed(position, paired_positions + index);
    front.append_lanes(first_index,
                       compute_squared_gap(position - front_middle, front_half_size) < front_square);
    near.append_lanes(first_index, compute_squared_gap(position, half_size) < near_square);
    body_differences = hn::Or(body_differences, hn::Xor(hn::LoadU(kI32, bodies + index), set_i32(radius_mm)));
    first_index = first_index + set_i32(kPartLaneCount);
  }
  for (size_t index = 0; candidates.has_hidden_lanes && index < count; index += kPartLaneCount) {
    store_transposed(load_pairs(&candidates.hidden_lanes[index]), &candidates.paired_hidden_lanes[index]);
  }
  const auto is_zero = [](I32 value) HWY_ATTR { return hn::AllTrue(kI32, value == hn::Zero(kI32)); };
  return {front.complete_pairs(count), near.complete_pairs(count),
          !is_zero(hn::ShiftRight<16>(body_differences)), is_zero(hn::ShiftLeft<16>(body_differences))};
}

/// The terms of all visible neighbours in range. With kIsCountDue, also stores `neighbor_counts`.
template <bool kHasHiddenLanes, bool kIsCountDue>
HWY_NOINLINE void sum_range_terms(const Candidates& candidates, const LaneFrame& frame, PairSums& sums,
                                  int32_t* neighbor_counts) {
  const Int16Pair* const positions = candidates.paired_positions.data();
  const Int16Pair* const hidden_lanes = candidates.paired_hidden_lanes.data();
  const HalfVector position = frame.position;
  RangeTerms terms;
  const auto add_pair = [&](size_t index) HWY_ATTR {
    const HalfVector offset =
        compute_offset(position, {set_pair(positions[index]), set_pair(positions[index + 1])});
    I16 closeness = RangeTerms::compute_closeness(offset);
    if constexpr (kHasHiddenLanes) {
      closeness = hn::IfThenZeroElse(test_lane_sets(set_pair(hidden_lanes[index])), closeness);
    }
    terms.add_pair<kIsCountDue>(offset, closeness);
  };
  constexpr size_t kUnrolledCount = std::min<size_t>(kPartLaneCount, 8);
  for (size_t first = 0, count = candidates.count; first < count; first += kUnrolledCount) {
    HWY_UNROLL(4)
    for (size_t index = 0; index < kUnrolledCount; index += 2) add_pair(first + index);
  }
  terms.store_sums<kIsCountDue>(sums, neighbor_counts);
}

/// The terms of the visible neighbours in the front disc.
template <bool kHasHiddenLanes, bool kIsStallDue>
HWY_NOINLINE void sum_front_terms(const Candidates& candidates, const LaneFrame& lane_frame,
                                  const HalfVector& front_center, std::span<const int32_t> indices,
                                  const F32& free_step, PairSums& sums) {
  const Int16Pair* const positions = candidates.positions.data();
  const Int16Pair* const motions = candidates.motions.data();
  const LaneFrame frame = lane_frame;
  const HalfVector center = front_center;
  FrontTerms terms(free_step);
  for (size_t item = 0; item < indices.size(); item += 2) {
    const CandidatePair pair = {indices[item], indices[item + 1]};
    const HalfVector offset = compute_offset(center, pair.load_vectors(positions));
    I16 weight = FrontTerms::compute_weight(offset);
    if constexpr (kHasHiddenLanes) {
      weight =
          hn::IfThenZeroElse(test_lane_sets(pair.load_low_halves(candidates.hidden_lanes.data())), weight);
    }
    terms.add_pair<kIsStallDue>(frame, offset, weight, pair.compute_alignment(frame, motions));
  }
  terms.store_sums<kIsStallDue>(sums);
}

/// Those of the halves `hidden_halves` whose bodies cannot touch their candidate of `pair`.
HWY_NOINLINE inline LaneSet find_separated_halves(const BlockContext& context, const Block& block,
                                                  const Part& part, CandidatePair pair,
                                                  LaneSet hidden_halves) {
  LaneSet separated_halves = hidden_halves;
  for (LaneSet halves = hidden_halves; halves != 0; halves &= halves - 1) {
    const size_t half = std::countr_zero(halves);
    const size_t lane = part.first_lane + half / 2;
    const uint32_t slot = context.candidates.slots[half % 2 == 0 ? pair.first : pair.second];
    if (lane < block.agent_count &&
        context.terrain->can_bodies_touch(*block.agents[lane], block.radius_mm[lane],
                                          context.grid.get_entity(slot), context.grid.get_radius_mm(slot))) {
      separated_halves ^= LaneSet{1} << half;
    }
  }
  return separated_halves;
}

/// Sums the repulsion of the visible near neighbours, and writes a constraint for each pair of `indices`.
/// kIsPlain is a shortcut for candidates that are all visible and of the same radius.
template <bool kIsPlain>
HWY_NOINLINE void sum_near_terms(const BlockContext& context, const Block& block, const Part& part,
                                 const LaneFrame& frame, std::span<const int32_t> indices,
                                 StepConstraint* constraint, PairSums& sums) {
  const Candidates& candidates = context.candidates;
  const Int16Pair* const positions = candidates.positions.data();
  const Int16Pair* const bodies = candidates.bodies.data();
  const bool has_hidden_lanes = !kIsPlain && candidates.has_hidden_lanes;
  const HalfVector position = frame.position;
  NearTerms terms(context, block, part.first_lane);
  I16 contact_square = terms.compute_contact_square(terms.get_radius());
  for (size_t item = 0; item < indices.size(); item += 2, ++constraint) {
    const CandidatePair pair = {indices[item], indices[item + 1]};
    const HalfVector offset = compute_offset(position, pair.load_vectors(positions));
    if constexpr (!kIsPlain) contact_square = terms.compute_contact_square(pair.load_low_halves(bodies));
    NearPair near = terms.measure_pair(offset, contact_square);
    if (has_hidden_lanes) {
      const Mask16 is_hidden =
          hn::And(test_lane_sets(pair.load_low_halves(candidates.hidden_lanes.data())), near.is_constrained);
      if (!hn::AllFalse(kI16, is_hidden)) {
        const LaneSet separated_halves =
            find_separated_halves(context, block, part, pair, get_lane_set(kI16, is_hidden));
        near.overlap = hn::IfThenZeroElse(is_hidden, near.overlap);
        near.is_constrained = hn::AndNot(make_mask(kI16, separated_halves), near.is_constrained);
      }
    }
    terms.add_pair(offset, near, *constraint);
  }
  terms.store_sums(sums);
}

/// The coarse square, beyond that of contact, at which the push of a ranked neighbour ends.
constexpr int kPushSquare = 127;
/// No term of a ranked neighbour reaches further.
constexpr int32_t kRankRangeMm = kRetreatRangeMm;
static_assert(get_coarse_square(2 * kMaxRadiusMm) +
                  std::max(get_coarse_square(std::max(kGiveWayRangeMm, kSingleFileEntryRangeMm)),
                           kPushSquare) <
              get_coarse_square(kRankRangeMm));

HWY_INLINE std::span<const int32_t> list_ranked_candidates(Candidates& candidates, const Part& part) {
  const Int16Pair* const positions = candidates.positions.data();
  const Int16Pair* const bodies = candidates.bodies.data();
  const size_t count = candidates.count;
  const I16 half_size = part.half_size;
  IndexListWriter ranked(candidates.ranked_indices);
  I32 first_index = hn::Zero(kI32);
  for (size_t index = 0; index < count; index += kPartLaneCount) {
    const Mask32 is_ranked = hn::LoadU(kI32, bodies + index) > set_i32(make_int16_pair(-1, 0));
    const I32 square = compute_squared_gap(load_pairs(positions + index), half_size);
    ranked.append_lanes(first_index, hn::And(is_ranked, square < set_squared_range(kRankRangeMm)));
    first_index = first_index + set_i32(kPartLaneCount);
  }
  return ranked.complete_pairs(count);
}

/// Those of `halves` whose candidate of `pair` comes from a passage in which the two bodies cannot pass.
HWY_INLINE Mask16 select_single_file_halves(const BlockContext& context, CandidatePair pair, I16 contact_mm,
                                            Mask16 halves) {
  constexpr LaneSet kFirstHalves = 0x55555555;
  const LaneSet half_set = get_lane_set(kI16, halves);
  const auto measure_width = [&](int32_t index, LaneSet own_halves) HWY_ATTR {
    return set_i32(
        (half_set & own_halves) == 0 ? 0 : measure_passage_width(context, context.candidates.slots[index]));
  };
  const I16 width_mm =
      join_low_halves(measure_width(pair.first, kFirstHalves), measure_width(pair.second, ~kFirstHalves));
  return hn::And(halves, width_mm < contact_mm + contact_mm + set_i16(kPassingMarginMm));
}

/// The terms of the visible ranked neighbours: they push lower ranks aside. Of two who block each
/// other for long, the one with the lower heading rank retreats, so that a whole stream gives way to the
/// other. One that would enter a narrow passage retreats from those inside.
HWY_NOINLINE inline void sum_rank_terms(BlockContext& context, Block& block, const Part& part,
                                        const LaneFrame& frame, PairSums& sums) {
  Candidates& candidates = context.candidates;
  const std::span<const int32_t> indices = list_ranked_candidates(candidates, part);
  if (indices.empty()) return;
  const I16 rank = duplicate_lanes(load_integers(block.rank, part.first_lane));
  const I16 radius = duplicate_lanes(load_integers(block.radius_mm, part.first_lane));
  const I16 right_of_way = hn::Or(duplicate_lanes(load_integers(block.heading_ranks, part.first_lane)),
                                  hn::And(rank, set_i16(kDominantRank / 2 - 1 - kFlagRanks)));
  Mask16 is_disturbed = hn::FirstN(kI16, 0);
  Mask16 is_opposed = is_disturbed;
  Mask16 is_following = is_disturbed;
  Mask16 is_entering = is_disturbed;
  Mask16 is_near_passage = is_disturbed;
  for (size_t item = 0; item < indices.size(); item += 2) {
    const CandidatePair pair = {indices[item], indices[item + 1]};
    const HalfVector offset = compute_offset(frame.position, pair.load_vectors(candidates.positions.data()));
    const I16 square = to_signed(hn::Min(to_unsigned(compute_coarse_square(offset)), set_u16(INT16_MAX)));
    I16 other_rank = pair.load_high_halves(candidates.bodies.data());
    if (candidates.has_hidden_lanes) {
      other_rank = hn::IfThenZeroElse(test_lane_sets(pair.load_low_halves(candidates.hidden_lanes.data())),
                                      other_rank);
    }
    const Mask16 is_outranked = rank < other_rank;

    const I16 contact_mm = radius + pair.load_low_halves(candidates.bodies.data());
    const I16 contact = hn::ShiftLeft<2>(contact_mm);
    const I16 excess = hn::Max(square - hn::MulHigh(contact, contact), hn::Zero(kI16));
    const I16 overlap = hn::ShiftLeft<8>(subtract_to_zero(set_i16(kPushSquare), excess));
    const I16 squared_overlap = multiply_q15(overlap, overlap);
    const I16 strength = hn::IfThenElseZero(is_outranked, multiply_q15(squared_overlap, squared_overlap));
    sums.repulsion_x = sums.repulsion_x + hn::ShiftLeft<1>(multiply_q15(strength, offset.x));
    sums.repulsion_y = sums.repulsion_y + hn::ShiftLeft<1>(multiply_q15(strength, offset.y));

    const Mask16 is_close = excess < set_i16(get_coarse_square(kGiveWayRangeMm));
    const Mask16 is_dominant = other_rank > set_i16(kDominantRank - 1);
    is_disturbed = hn::Or(is_disturbed, hn::And(hn::And(is_outranked, is_dominant), is_close));

    const I16 forward = frame.compute_forward_mm(offset);
    const I16 lateral = hn::Abs(frame.compute_leftward_mm(offset));
    const I16 alignment = pair.compute_alignment(frame, candidates.motions.data());
    const Mask16 is_in_range = square < set_i16(get_coarse_square(kRetreatRangeMm));
    const Mask16 is_passing = hn::TestBit(other_rank, set_i16(kPassingRank));
    is_near_passage = hn::Or(is_near_passage, hn::And(is_passing, is_in_range));
    const Mask16 is_ahead = hn::And(forward > lateral, is_in_range);
    const Mask16 is_blocked = hn::And(is_ahead, hn::Max(rank, other_rank) > set_i16(kDominantRank - 1));
    const Mask16 lacks_right_of_way =
        right_of_way < hn::And(other_rank, set_i16(kDominantRank - 1 - kFlagRanks));
    is_opposed = hn::Or(is_opposed, hn::And(hn::And(is_blocked, lacks_right_of_way),
                                            alignment < set_i16(-kAlignedMotion / 2)));
    const Mask16 is_in_way = hn::And(hn::And(forward > hn::Zero(kI16), lateral < contact_mm),
                                     excess < set_i16(get_coarse_square(kEntryRangeMm)));
    // One that moves on in the lane's own direction can be followed.
    const Mask16 is_inside = hn::And(is_passing, alignment < set_i16(kIntentMm * kAlignmentScale));
    is_entering = hn::Or(is_entering, hn::And(is_in_way, is_inside));
    const Mask16 is_near_way =
        hn::And(hn::And(forward > hn::Zero(kI16), lateral < contact_mm + set_i16(kSingleFileEntryMarginMm)),
                excess < set_i16(get_coarse_square(kSingleFileEntryRangeMm)));
    const Mask16 is_at_mouth =
        hn::AndNot(hn::TestBit(rank, set_i16(kPassingRank)), hn::And(is_near_way, is_inside));
    is_entering = hn::Or(is_entering, select_single_file_halves(context, pair, contact_mm, is_at_mouth));
    const Mask16 is_in_file =
        hn::And(hn::And(is_ahead, alignment > set_i16(kAlignedMotion)),
                hn::And(lateral < contact_mm, forward < contact_mm + set_i16(kFollowGapMm)));
    is_following =
        hn::Or(is_following, hn::And(is_in_file, hn::TestBit(other_rank, set_i16(kRetreatingRank))));
  }
  // At the mouth of a narrow passage even a deep crowd must make room.
  const LaneSet uncrowded_lanes =
      get_lane_set(kF32, sums.weighted_count < set_f32(kRetreatNeighborCount)) | find_lanes(is_near_passage);
  const LaneSet following_lanes = find_lanes(is_following) & uncrowded_lanes;
  sums.disturbed_lanes = find_lanes(is_disturbed);
  const LaneSet retreating_lanes =
      (find_lanes(hn::Or(is_opposed, is_entering)) & uncrowded_lanes) | following_lanes;
  block.retreating_lanes |= retreating_lanes << part.first_lane & ~block.passing_lanes;
  block.meeting_lanes |= following_lanes << part.first_lane;
  block.queued_lanes |= following_lanes << part.first_lane;
  block.queued_lanes |= find_lanes(is_entering) << part.first_lane & ~block.passing_lanes;
}

/// Also writes the constraints of the neighbours from `first_constraint` on, and returns their end, after
/// which there is room for those of the obstacles.
HWY_INLINE StepConstraint* sum_pair_terms(BlockContext& context, Block& block, const Part& part,
                                          size_t first_constraint, PairSums& sums) {
  // By whether lanes are hidden, and whether the periodic terms are due.
  static constexpr decltype(&sum_range_terms<false, false>) kRangeVariants[2][2] = {
      {sum_range_terms<false, false>, sum_range_terms<false, true>},
      {sum_range_terms<true, false>, sum_range_terms<true, true>}};
  static constexpr decltype(&sum_front_terms<false, false>) kFrontVariants[2][2] = {
      {sum_front_terms<false, false>, sum_front_terms<false, true>},
      {sum_front_terms<true, false>, sum_front_terms<true, true>}};
  Candidates& candidates = context.candidates;
  const size_t lane = part.first_lane;
  const LaneFrame frame = load_lane_frame(block, lane, part.positions);
  const HalfVector front_center = compute_front_center(frame);
  const CandidateLists lists =
      list_candidates(candidates, part, front_center, context.near_range_mm, block.radius_mm[lane]);
  const bool has_hidden_lanes = candidates.has_hidden_lanes;
  kRangeVariants[has_hidden_lanes][is_neighbor_count_due(context.tick)](candidates, frame, sums,
                                                                        &block.neighbor_counts[lane]);
  kFrontVariants[has_hidden_lanes][context.is_stall_due](candidates, frame, front_center, lists.front_indices,
                                                         load_part(block.free_step_mm, lane), sums);
  const size_t end_constraint = first_constraint + lists.near_indices.size() / 2;
  const size_t capacity = end_constraint + context.surroundings.get_obstacles().size();
  if (context.constraints.size() < capacity) context.constraints.resize(2 * capacity);
  (lists.has_equal_radii && !has_hidden_lanes
       ? sum_near_terms<true>
       : sum_near_terms<false>)(context, block, part, frame, lists.near_indices,
                                context.constraints.data() + first_constraint, sums);
  sums.disturbed_lanes = 0;
  if (lists.has_ranks) sum_rank_terms(context, block, part, frame, sums);
  return context.constraints.data() + end_constraint;
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
