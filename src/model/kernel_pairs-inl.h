// The terms that a pedestrian sums over its neighbours, in 16-bit fixed point; included once per SIMD target.
// Every sum wraps or saturates in one direction only, so it does not depend on the order of its terms.
#if defined(THRONG_MODEL_KERNEL_PAIRS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_PAIRS_INL_H
#undef THRONG_MODEL_KERNEL_PAIRS_INL_H
#else
#define THRONG_MODEL_KERNEL_PAIRS_INL_H
#endif

#include <bit>

#include "model/kernel_lanes-inl.h"
#include "model/kernel_sight-inl.h"
#include "model/parameters.h"
#include "model/pedestrian.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// The value of PairSums::crowding for one neighbour straight ahead.
constexpr float kCrowdingUnit = 2048;
/// The scaled lateral offset from which a neighbour is fully on one side.
constexpr int kSideRange = 150 * kPositionScale;
/// The weight of a neighbour in the sidestep falls from 17,568 plus this to this at the interaction range.
constexpr int kFarAttention = 2500;
/// The value of PairSums::sidestep for a near neighbour that closes at 4 m/s.
constexpr float kSidestepUnit = 0.29F * kSideRange;
/// The length of PairSums::repulsion_x and repulsion_y for two bodies of the default radius in contact.
constexpr float kRepulsionUnit = 300 * kPositionScale;
/// The value of PairSums::compression for one body in contact.
constexpr float kCompressionUnit = 1024;

struct PairSums {
  F32 neighbor_counts;
  /// The weighted count of the neighbours ahead, halved.
  F32 crowding;
  /// The same for the neighbours ahead and behind.
  F32 total_crowding;
  /// To the right.
  F32 sidestep;
  /// Scaled like a position, and at most the interaction range.
  F32 headway;
  /// Over the neighbours with the same direction; only in a step that updates stalls.
  F32 queue_headway;
  F32 queue_crowding;
  /// Towards the neighbours; the halves of a lane are still to be added.
  I16 repulsion_x;
  I16 repulsion_y;
  /// The sum of the magnitudes of the repulsions, which measures the density within 0.8 m.
  F32 compression;

  /// The lanes close to a dominant pedestrian with a higher rank.
  LaneSet disturbed_lanes = 0;
};

/// The lanes' own state in fixed point, in both halves of each lane.
struct LaneState {
  I16 x;
  I16 y;
  I16 direction_x;
  I16 direction_y;
};

HWY_INLINE LaneState load_lane_state(const Block& block, const Part& part) {
  const I32 positions = to_pairs(part.positions);
  return {join_low_halves(positions, positions), join_high_halves(positions, positions),
          round_to_halves(load_part(block.direction_x, part.first_lane) * set_f32(32767)),
          round_to_halves(load_part(block.direction_y, part.first_lane) * set_f32(32767))};
}

/// The scaled offset from each lane to a candidate; it saturates only out of range.
struct Offset {
  I16 x;
  I16 y;
};

HWY_INLINE Offset compute_offset(const LaneState& lanes, I16 x, I16 y) {
  return {hn::SaturatedSub(x, lanes.x), hn::SaturatedSub(y, lanes.y)};
}

/// The squared length in units of 4,096 mm^2, up to two units too low.
HWY_INLINE I16 compute_coarse_square(const Offset& offset) {
  return hn::SaturatedAdd(hn::MulHigh(offset.x, offset.x), hn::MulHigh(offset.y, offset.y));
}

constexpr int get_coarse_square(int32_t length_mm) {
  return length_mm * length_mm / 4096;
}

/// Whether each lane is in the set that its half of `lane_sets` holds.
HWY_INLINE Mask16 test_lane_sets(I16 lane_sets) {
  static constexpr auto kLaneBits = [] {
    LaneArray<int16_t> bits{};
    for (size_t half = 0; half < bits.size(); ++half) bits[half] = static_cast<int16_t>(1 << (half / 2));
    return bits;
  }();
  return hn::TestBit(lane_sets, load_halves(kLaneBits));
}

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
};

/// Appends a vector of candidates that are out of every lane's range, without counting them.
HWY_INLINE void append_sentinels(Candidates& candidates) {
  hn::StoreU(set_i32(make_int16_pair(INT16_MAX, INT16_MAX)), kI32,
             candidates.positions.data() + candidates.count);
  candidates.bodies[candidates.count] = 0;
  candidates.hidden_lanes[candidates.count] = 0;
}

/// The coarse square, beyond that of contact, at which the push of a ranked neighbour ends.
constexpr int kPushSquare = 127;
/// No term of a ranked neighbour reaches further.
constexpr int32_t kRankRangeMm = kRetreatRangeMm;
static_assert(get_coarse_square(2 * kMaxRadiusMm) +
                  std::max(get_coarse_square(kGiveWayRangeMm), kPushSquare) <
              get_coarse_square(kRankRangeMm));

/// Indices of candidates, in whole numbers of pairs.
struct CloseCandidates {
  std::span<const int32_t> near_indices;
  std::span<const int32_t> ranked_indices;
};

HWY_INLINE CloseCandidates list_close_candidates(Candidates& candidates, const Part& part,
                                                 int32_t near_range_mm) {
  const Int16Pair* const positions = candidates.positions.data();
  const Int16Pair* const bodies = candidates.bodies.data();
  const size_t count = candidates.count;
  const I32 near_square = set_squared_range(near_range_mm);
  const I16 half_size = part.half_size;
  IndexListWriter near(candidates.near_indices);
  IndexListWriter ranked(candidates.ranked_indices);
  I32 first_index = hn::Zero(kI32);
  for (size_t index = 0; index < count; index += kPartLaneCount) {
    const I32 square = compute_squared_gap(load_pairs(positions + index), half_size);
    const Mask32 is_ranked = hn::LoadU(kI32, bodies + index) > set_i32(make_int16_pair(-1, 0));
    near.append_lanes(first_index, square < near_square);
    ranked.append_lanes(first_index, hn::And(is_ranked, square < set_squared_range(kRankRangeMm)));
    first_index = first_index + set_i32(kPartLaneCount);
  }
  return {near.complete_pairs(count), ranked.complete_pairs(count)};
}

/// Pairs each candidate of the first half with one of the second half, and returns the number of pairs.
HWY_INLINE size_t pair_candidates(Candidates& candidates) {
  const size_t pair_count = (candidates.count + 1) / 2;
  const auto split_field = [&](const int32_t* values, Int16Pair* low_halves,
                               Int16Pair* high_halves) HWY_ATTR {
    for (size_t index = 0; index < pair_count; index += kPartLaneCount) {
      const I32 first = hn::LoadU(kI32, values + index);
      const I32 second = hn::LoadU(kI32, values + pair_count + index);
      hn::StoreU(to_pairs(join_low_halves(first, second)), kI32, low_halves + index);
      if (high_halves != nullptr)
        hn::StoreU(to_pairs(join_high_halves(first, second)), kI32, high_halves + index);
    }
  };
  split_field(candidates.positions.data(), candidates.paired_x.data(), candidates.paired_y.data());
  split_field(candidates.motions.data(), candidates.paired_motion_x.data(),
              candidates.paired_motion_y.data());
  if (candidates.has_hidden_lanes) {
    split_field(candidates.hidden_lanes.data(), candidates.paired_hidden_lanes.data(), nullptr);
  }
  return pair_count;
}

HWY_INLINE I16 compute_forward(const LaneState& lanes, const Offset& offset) {
  return multiply_q15(offset.x, lanes.direction_x) + multiply_q15(offset.y, lanes.direction_y);
}

HWY_INLINE I16 compute_leftward(const LaneState& lanes, const Offset& offset) {
  return multiply_q15(offset.y, lanes.direction_x) - multiply_q15(offset.x, lanes.direction_y);
}

/// The component of a neighbour's motion vector along each lane's direction.
HWY_INLINE I16 compute_alignment(const LaneState& lanes, I16 motion_x, I16 motion_y) {
  return multiply_q15(motion_x, lanes.direction_x) + multiply_q15(motion_y, lanes.direction_y);
}

/// Above this alignment, a neighbour walks the same way.
constexpr int kAlignedMotion = kIntentMm / 2 * kMotionScale;

/// Falls linearly with the squared distance, to zero at the interaction range.
HWY_INLINE I16 compute_closeness(I16 coarse_square) {
  return subtract_to_zero(set_i16(get_coarse_square(kInteractionRangeMm) - 1), coarse_square);
}

/// A candidate in each lane's frame. Where it is hidden, it is out of range.
struct PairFrame {
  I16 closeness;
  I16 forward;
  I16 leftward;
  I16 alignment;
};

/// The running sums over the neighbours in range.
template <bool kIsStallDue>
struct FarSums {
  // The headway starts just under the range, so that rounding lets no neighbour beyond it count.
  HWY_INLINE FarSums()
      : neighbor_counts(hn::Zero(kI16)),
        crowding(hn::Zero(kU16)),
        total_crowding(crowding),
        queue_crowding(crowding),
        sidestep(hn::Zero(kI16)),
        headway(set_u16((kInteractionRangeMm - 10) * kPositionScale)),
        queue_headway(headway) {}

  I16 neighbor_counts;
  U16 crowding;
  U16 total_crowding;
  U16 queue_crowding;
  I16 sidestep;
  U16 headway;
  U16 queue_headway;

  /// The sidestep grows with the square of the closing speed, and passes a neighbour
  /// on the nearer side, but an oncoming one preferably on the right.
  HWY_INLINE void add_frame(const PairFrame& frame, I16 free_motion) {
    neighbor_counts = neighbor_counts + hn::Min(frame.closeness, set_i16(1));
    const I16 closeness = hn::ShiftLeft<3>(frame.closeness);
    const U16 lateral = to_unsigned(hn::Abs(frame.leftward));
    const U16 quadruple_lateral = hn::ShiftLeft<2>(lateral);

    // Unsigned, a position that is not ahead is out of range.
    const U16 ahead = to_unsigned(frame.forward) - set_u16(1);
    const U16 spacing = hn::SaturatedAdd(hn::Max(ahead, hn::SaturatedSub(quadruple_lateral, ahead)), lateral);
    headway = hn::Min(headway, spacing);

    const U16 centrality = hn::Not(quadruple_lateral);
    const U16 squared_centrality = hn::MulHigh(centrality, centrality);
    const U16 presence =
        hn::Min(hn::Min(to_unsigned(hn::Abs(frame.forward)), to_unsigned(closeness)), set_u16(kCrowdingUnit));
    const U16 two_sided_weight = hn::MulHigh(presence, hn::MulHigh(squared_centrality, squared_centrality));
    const U16 weight =
        hn::IfThenElseZero(hn::RebindMask(kU16, frame.forward > hn::Zero(kI16)), two_sided_weight);
    crowding = hn::SaturatedAdd(crowding, weight);
    total_crowding = hn::SaturatedAdd(total_crowding, two_sided_weight);
    if constexpr (kIsStallDue) {
      const auto is_aligned = hn::RebindMask(kU16, frame.alignment > set_i16(kAlignedMotion));
      queue_headway = hn::IfThenElse(is_aligned, hn::Min(queue_headway, spacing), queue_headway);
      queue_crowding = hn::SaturatedAdd(queue_crowding, hn::IfThenElseZero(is_aligned, weight));
    }

    const I16 closing = hn::Max(hn::SaturatedSub(free_motion, frame.alignment), hn::Zero(kI16));
    const I16 side = hn::SaturatedSub(frame.leftward, hn::Min(frame.alignment, hn::Zero(kI16)));
    const I16 attention =
        multiply_q15(hn::ShiftLeft<4>(to_signed(weight)), closeness + set_i16(kFarAttention));
    sidestep = sidestep + multiply_q15(multiply_q15(multiply_q15(closing, closing), attention),
                                       clamp_lanes(side, set_i16(-kSideRange), set_i16(kSideRange)));
  }

  HWY_INLINE void store_sums(PairSums& sums) const {
    const auto sum_weights = [](U16 weights) HWY_ATTR {
      return convert_to_float(to_signed(hn::ShiftRight<1>(hn::SaturatedAdd(weights, swap_halves(weights)))));
    };
    const auto find_least = [](U16 spacings) HWY_ATTR {
      return convert_to_float(to_signed(hn::Min(spacings, swap_halves(spacings))));
    };
    // The lane itself is a candidate too.
    sums.neighbor_counts = convert_to_float(add_halves(neighbor_counts) - set_i16(1));
    sums.crowding = sum_weights(crowding);
    sums.total_crowding = sum_weights(total_crowding);
    sums.queue_crowding = sum_weights(queue_crowding);
    sums.sidestep = convert_to_float(add_halves(sidestep));
    sums.headway = find_least(headway);
    sums.queue_headway = find_least(queue_headway);
  }
};

/// The terms of all visible neighbours in range.
template <bool kHasHiddenLanes, bool kIsStallDue>
HWY_NOINLINE void sum_far_terms(Candidates& candidates, const LaneState& state, F32 free_step,
                                PairSums& sums) {
  const size_t pair_count = pair_candidates(candidates);
  const Int16Pair* const x = candidates.paired_x.data();
  const Int16Pair* const y = candidates.paired_y.data();
  const Int16Pair* const motion_x = candidates.paired_motion_x.data();
  const Int16Pair* const motion_y = candidates.paired_motion_y.data();
  const Int16Pair* const hidden_lanes = candidates.paired_hidden_lanes.data();

  const LaneState lanes = state;
  const I16 free_motion = round_to_halves(free_step * set_f32(kMotionScale)) + set_i16(2 * kAlignedMotion);
  FarSums<kIsStallDue> far;
  for (size_t pair = 0; pair < pair_count; ++pair) {
    Offset offset = compute_offset(lanes, set_pair(x[pair]), set_pair(y[pair]));
    if constexpr (kHasHiddenLanes) {
      offset.x = hn::IfThenElse(test_lane_sets(set_pair(hidden_lanes[pair])), set_i16(INT16_MAX), offset.x);
    }
    const PairFrame frame = {compute_closeness(compute_coarse_square(offset)), compute_forward(lanes, offset),
                             compute_leftward(lanes, offset),
                             compute_alignment(lanes, set_pair(motion_x[pair]), set_pair(motion_y[pair]))};
    far.add_frame(frame, free_motion);
  }
  far.store_sums(sums);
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

/// Sums the repulsion of the visible near neighbours, and writes a constraint for each pair of `indices`. A
/// step may approach a neighbour at distance d by (d^2 - contact^2) / 4d, which is at most half of their gap.
template <bool kHasHiddenLanes>
HWY_NOINLINE void sum_near_terms(const BlockContext& context, const Block& block, const Part& part,
                                 const LaneState& state, std::span<const int32_t> indices,
                                 StepConstraint* constraint, PairSums& sums) {
  const Int16Pair* const positions = context.candidates.positions.data();
  const Int16Pair* const bodies = context.candidates.bodies.data();
  const LaneState lanes = state;
  const I16 radius = duplicate_lanes(load_integers(block.radius_mm, part.first_lane));
  const I16 near_square = set_i16(get_coarse_square(context.near_range_mm));
  I16 repulsion_x = hn::Zero(kI16);
  I16 repulsion_y = hn::Zero(kI16);
  I16 compression = hn::Zero(kI16);
  for (size_t item = 0; item < indices.size(); item += 2, ++constraint) {
    const CandidatePair pair = {indices[item], indices[item + 1]};
    const Offset offset =
        compute_offset(lanes, pair.load_low_halves(positions), pair.load_high_halves(positions));
    // A zero offset is the lane's own.
    Mask16 is_constrained =
        hn::AndNot(hn::Or(offset.x, offset.y) == hn::Zero(kI16), compute_coarse_square(offset) < near_square);
    const I16 normal_x = hn::ShiftLeft<2>(hn::IfThenElseZero(is_constrained, offset.x));
    const I16 normal_y = hn::ShiftLeft<2>(hn::IfThenElseZero(is_constrained, offset.y));
    const I16 contact = hn::ShiftLeft<4>(radius + pair.load_low_halves(bodies));
    // d^2 - contact^2, in units of 128 mm^2.
    const I16 excess = hn::SaturatedAdd(multiply_q15(normal_x, normal_x), multiply_q15(normal_y, normal_y)) -
                       multiply_q15(contact, contact);

    const I16 overlap = hn::ShiftLeft<3>(subtract_to_zero(set_i16(4095), hn::Max(excess, hn::Zero(kI16))));
    const I16 squared_overlap = multiply_q15(overlap, overlap);
    Mask16 is_repelled = is_constrained;
    if constexpr (kHasHiddenLanes) {
      const Mask16 is_hidden = hn::And(
          test_lane_sets(pair.load_low_halves(context.candidates.hidden_lanes.data())), is_constrained);
      if (!hn::AllFalse(kI16, is_hidden)) {
        const LaneSet separated_halves =
            find_separated_halves(context, block, part, pair, get_lane_set(kI16, is_hidden));
        is_repelled = hn::AndNot(is_hidden, is_repelled);
        is_constrained = hn::AndNot(make_mask(kI16, separated_halves), is_constrained);
      }
    }
    const I16 strength = hn::IfThenElseZero(is_repelled, multiply_q15(squared_overlap, squared_overlap));
    repulsion_x = repulsion_x + multiply_q15(strength, offset.x);
    repulsion_y = repulsion_y + multiply_q15(strength, offset.y);
    compression = hn::SaturatedAdd(compression, hn::ShiftRight<5>(strength));

    // The margin covers the rounding of `excess` and of the contact test. No step exceeds the greatest limit.
    const I16 limit = hn::Max(excess - set_i16(3), set_i16(-1));
    store_halves(normal_x, constraint->normal_x);
    store_halves(normal_y, constraint->normal_y);
    store_halves(hn::IfThenElse(is_constrained, limit, set_i16(INT16_MAX)), constraint->limit);
  }
  sums.repulsion_x = repulsion_x;
  sums.repulsion_y = repulsion_y;
  sums.compression = convert_to_float(hn::SaturatedAdd(compression, swap_halves(compression)));
}

/// The terms of the visible ranked neighbours `indices`: they push lower ranks aside. Of two who block each
/// other for long, the one with the lower heading rank retreats, so that a whole stream gives way to the
/// other.
HWY_NOINLINE inline void sum_rank_terms(const BlockContext& context, Block& block, const Part& part,
                                        const LaneState& lanes, std::span<const int32_t> indices,
                                        PairSums& sums) {
  const Candidates& candidates = context.candidates;
  const I16 rank = duplicate_lanes(load_integers(block.rank, part.first_lane));
  const I16 radius = duplicate_lanes(load_integers(block.radius_mm, part.first_lane));
  LaneArray<int32_t> heading_ranks{};
  for (size_t lane = 0; lane < part.agent_count; ++lane) {
    heading_ranks[lane] = compute_heading_rank(block.agents[part.first_lane + lane]->heading, context.tick);
  }
  const I16 right_of_way =
      hn::Or(duplicate_lanes(load_integers(heading_ranks, 0)), hn::And(rank, set_i16(kDominantRank / 2 - 2)));
  Mask16 is_disturbed = hn::FirstN(kI16, 0);
  Mask16 is_opposed = is_disturbed;
  Mask16 is_following = is_disturbed;
  for (size_t item = 0; item < indices.size(); item += 2) {
    const CandidatePair pair = {indices[item], indices[item + 1]};
    const Offset offset = compute_offset(lanes, pair.load_low_halves(candidates.positions.data()),
                                         pair.load_high_halves(candidates.positions.data()));
    const I16 square = compute_coarse_square(offset);
    I16 other_rank = pair.load_high_halves(candidates.bodies.data());
    if (candidates.has_hidden_lanes) {
      other_rank = hn::IfThenZeroElse(test_lane_sets(pair.load_low_halves(candidates.hidden_lanes.data())),
                                      other_rank);
    }
    const Mask16 is_outranked = rank < other_rank;

    const I16 contact = hn::ShiftLeft<2>(radius + pair.load_low_halves(candidates.bodies.data()));
    const I16 excess = hn::Max(square - hn::MulHigh(contact, contact), hn::Zero(kI16));
    const I16 overlap = hn::ShiftLeft<8>(subtract_to_zero(set_i16(kPushSquare), excess));
    const I16 squared_overlap = multiply_q15(overlap, overlap);
    const I16 strength = hn::IfThenElseZero(is_outranked, multiply_q15(squared_overlap, squared_overlap));
    sums.repulsion_x = sums.repulsion_x + hn::ShiftLeft<1>(multiply_q15(strength, offset.x));
    sums.repulsion_y = sums.repulsion_y + hn::ShiftLeft<1>(multiply_q15(strength, offset.y));

    const Mask16 is_close = excess < set_i16(get_coarse_square(kGiveWayRangeMm));
    const Mask16 is_dominant = other_rank > set_i16(kDominantRank - 1);
    is_disturbed = hn::Or(is_disturbed, hn::And(hn::And(is_outranked, is_dominant), is_close));

    const I16 forward = compute_forward(lanes, offset);
    const I16 lateral = hn::Abs(compute_leftward(lanes, offset));
    const I16 alignment = compute_alignment(lanes, pair.load_low_halves(candidates.motions.data()),
                                            pair.load_high_halves(candidates.motions.data()));
    const Mask16 is_ahead = hn::And(forward > lateral, square < set_i16(get_coarse_square(kRetreatRangeMm)));
    const Mask16 is_blocked = hn::And(is_ahead, hn::Max(rank, other_rank) > set_i16(kDominantRank - 1));
    const Mask16 lacks_right_of_way = right_of_way < hn::And(other_rank, set_i16(kDominantRank - 2));
    is_opposed = hn::Or(is_opposed, hn::And(hn::And(is_blocked, lacks_right_of_way),
                                            alignment < set_i16(-kAlignedMotion / 2)));
    const Mask16 is_in_file =
        hn::And(hn::And(is_ahead, alignment > set_i16(kAlignedMotion)),
                hn::And(lateral < contact, forward < contact + set_i16(kFollowGapMm * kPositionScale)));
    is_following =
        hn::Or(is_following, hn::And(is_in_file, hn::TestBit(other_rank, set_i16(kRetreatingRank))));
  }
  const LaneSet uncrowded_lanes = get_lane_set(kF32, sums.neighbor_counts < set_f32(kRetreatNeighborCount));
  const LaneSet following_lanes = find_lanes(is_following) & uncrowded_lanes;
  sums.disturbed_lanes = find_lanes(is_disturbed);
  block.retreating_lanes |= ((find_lanes(is_opposed) & uncrowded_lanes) | following_lanes) << part.first_lane;
  block.queued_lanes |= following_lanes << part.first_lane;
}

/// Also writes the constraints of the neighbours from `first_constraint` on, and returns their end, after
/// which there is room for those of the obstacles.
HWY_INLINE StepConstraint* sum_pair_terms(BlockContext& context, Block& block, const Part& part,
                                          size_t first_constraint, PairSums& sums) {
  Candidates& candidates = context.candidates;
  append_sentinels(candidates);
  const LaneState lanes = load_lane_state(block, part);
  const auto [near_indices, ranked_indices] = list_close_candidates(candidates, part, context.near_range_mm);
  const bool has_hidden_lanes = candidates.has_hidden_lanes;
  const F32 free_step = load_part(block.free_step_mm, part.first_lane);
  if (context.is_stall_due) {
    (has_hidden_lanes ? sum_far_terms<true, true> : sum_far_terms<false, true>)(candidates, lanes, free_step,
                                                                                sums);
  } else {
    (has_hidden_lanes ? sum_far_terms<true, false> : sum_far_terms<false, false>)(candidates, lanes,
                                                                                  free_step, sums);
  }
  const size_t end_constraint = first_constraint + near_indices.size() / 2;
  const size_t capacity = end_constraint + context.surroundings.get_obstacles().size();
  if (context.constraints.size() < capacity) context.constraints.resize(2 * capacity);
  (has_hidden_lanes ? sum_near_terms<true>
                    : sum_near_terms<false>)(context, block, part, lanes, near_indices,
                                             context.constraints.data() + first_constraint, sums);
  if (!ranked_indices.empty()) sum_rank_terms(context, block, part, lanes, ranked_indices, sums);
  return context.constraints.data() + end_constraint;
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
