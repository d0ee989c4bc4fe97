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

struct PairSums {
  /// The weighted count of the neighbours ahead, halved.
  LaneArray<int16_t> crowding;
  /// The same for the neighbours ahead and behind.
  LaneArray<int16_t> total_crowding;
  /// To the right.
  LaneArray<int16_t> sidestep;
  /// Scaled like a position, and at most the interaction range.
  LaneArray<int16_t> headway;
  /// Over the neighbours with the same direction; only in a step that updates stalls.
  LaneArray<int16_t> queue_headway;
  LaneArray<int16_t> queue_crowding;
  /// Towards the neighbours.
  LaneArray<int16_t> repulsion_x;
  LaneArray<int16_t> repulsion_y;

  /// The lanes close to a dominant pedestrian with a higher rank.
  LaneSet disturbed_lanes = 0;
  size_t near_count = 0;
  size_t ranked_count = 0;
};

/// The lanes' own state in fixed point.
struct LaneState {
  I16 x;
  I16 y;
  I16 direction_x;
  I16 direction_y;
};

HWY_INLINE I16 load_scaled_positions(const LaneArray<int32_t>& lanes) {
  return hn::ShiftLeft<2>(
      join_parts([&](size_t lane) HWY_ATTR { return hn::Load(kI32, lanes.data() + lane); }));
}

HWY_INLINE LaneState load_lane_state(const Block& block) {
  return {load_scaled_positions(block.x), load_scaled_positions(block.y),
          load_scaled_lanes(block.direction_x, 32767), load_scaled_lanes(block.direction_y, 32767)};
}

/// The scaled offset from each lane to a candidate; it saturates only out of range.
struct Offset {
  I16 x;
  I16 y;
};

HWY_INLINE Offset compute_offset(const LaneState& lanes, DoubledInt16 x, DoubledInt16 y) {
  return {hn::SaturatedSub(set_doubled(x), lanes.x), hn::SaturatedSub(set_doubled(y), lanes.y)};
}

/// The squared length in units of 4,096 mm^2, up to two units too low.
HWY_INLINE I16 compute_coarse_square(const Offset& offset) {
  return hn::SaturatedAdd(hn::MulHigh(offset.x, offset.x), hn::MulHigh(offset.y, offset.y));
}

constexpr int get_coarse_square(int32_t length_mm) {
  return length_mm * length_mm / 4096;
}

HWY_INLINE I16 compute_forward(const LaneState& lanes, const Offset& offset) {
  return multiply_q15(offset.x, lanes.direction_x) + multiply_q15(offset.y, lanes.direction_y);
}

HWY_INLINE I16 compute_leftward(const LaneState& lanes, const Offset& offset) {
  return multiply_q15(offset.y, lanes.direction_x) - multiply_q15(offset.x, lanes.direction_y);
}

/// The component of a neighbour's motion vector along each lane's direction.
HWY_INLINE I16 compute_alignment(const LaneState& lanes, const NeighborTraits& traits) {
  return multiply_q15(set_doubled(traits.motion_x), lanes.direction_x) +
         multiply_q15(set_doubled(traits.motion_y), lanes.direction_y);
}

/// Above this alignment, a neighbour walks the same way.
constexpr int kAlignedMotion = kIntentMm / 2 * kMotionScale;

/// Falls linearly with the squared distance, to zero at the interaction range.
HWY_INLINE I16 compute_closeness(I16 coarse_square) {
  return subtract_to_zero(set_i16(get_coarse_square(kInteractionRangeMm) - 1), coarse_square);
}

/// All that a block of standing pedestrians needs, unless a candidate is dominant; returns false then.
inline bool count_undisturbed_neighbors(const BlockContext& context, Block& block, const LaneState& lanes) {
  const Candidates& candidates = context.candidates;
  I16 neighbor_counts = set_i16(-1);
  for (size_t index = 0; index < candidates.count; ++index) {
    if (context.grid.get_traits()[candidates.slots[index]].rank >= kDominantRank) return false;
    const I16 square = compute_coarse_square(compute_offset(lanes, candidates.x[index], candidates.y[index]));
    I16 presence = hn::Min(compute_closeness(square), set_i16(1));
    if (candidates.has_hidden_lanes)
      presence = hn::IfThenZeroElse(make_mask(kI16, candidates.hidden_lanes[index]), presence);
    neighbor_counts = neighbor_counts + presence;
  }
  hn::Store(neighbor_counts, kI16, block.neighbor_counts.data());
  return true;
}

/// A candidate in each lane's frame. `closeness` and `forward` are zero where it is hidden.
struct PairFrame {
  I16 closeness;
  I16 forward;
  I16 leftward;
  I16 alignment;
};

/// The running sums over the neighbours in range.
template <bool kIsStallDue>
struct FarSums {
  // The lane itself is a candidate too. The headway starts just under the range, so that rounding lets no
  // neighbour beyond it count.
  HWY_INLINE FarSums()
      : neighbor_counts(set_i16(-1)),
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
    const U16 spacing = hn::Max(hn::SaturatedAdd(ahead, lateral),
                                hn::SaturatedSub(hn::SaturatedAdd(quadruple_lateral, lateral), ahead));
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

  HWY_INLINE void store_sums(Block& block, PairSums& sums) const {
    hn::Store(neighbor_counts, kI16, block.neighbor_counts.data());
    hn::Store(to_signed(hn::ShiftRight<1>(crowding)), kI16, sums.crowding.data());
    hn::Store(to_signed(hn::ShiftRight<1>(total_crowding)), kI16, sums.total_crowding.data());
    hn::Store(to_signed(hn::ShiftRight<1>(queue_crowding)), kI16, sums.queue_crowding.data());
    hn::Store(sidestep, kI16, sums.sidestep.data());
    hn::Store(to_signed(headway), kI16, sums.headway.data());
    hn::Store(to_signed(queue_headway), kI16, sums.queue_headway.data());
  }
};

/// The terms of all visible neighbours in range. Also lists the near and the ranked candidates.
template <bool kHasHiddenLanes, bool kIsStallDue>
HWY_NOINLINE void sum_far_terms(BlockContext& context, Block& block, const LaneState& state, PairSums& sums) {
  Candidates& candidates = context.candidates;
  const DoubledInt16* const candidate_x = candidates.x.data();
  const DoubledInt16* const candidate_y = candidates.y.data();
  const int32_t* const slots = candidates.slots.data();
  const LaneSet* const hidden_lanes = candidates.hidden_lanes.data();
  const NeighborTraits* const all_traits = context.grid.get_traits();
  int32_t* near_index = candidates.near_indices.data();
  int32_t* ranked_index = candidates.ranked_indices.data();

  const LaneState lanes = state;
  const I16 free_motion = load_scaled_lanes(block.free_step_mm, kMotionScale) + set_i16(2 * kAlignedMotion);
  const I16 near_square = set_i16(get_coarse_square(context.near_range_mm));
  FarSums<kIsStallDue> far;

  const auto candidate_count = static_cast<int32_t>(candidates.count);
  for (int32_t index = 0; index < candidate_count; ++index) {
    const NeighborTraits& traits = all_traits[slots[index]];
    const Offset offset = compute_offset(lanes, candidate_x[index], candidate_y[index]);
    const I16 square = compute_coarse_square(offset);
    *near_index = index;
    near_index += hn::AllFalse(kI16, square < near_square) ? 0 : 1;
    *ranked_index = index;
    ranked_index += traits.rank != 0 ? 1 : 0;
    PairFrame frame = {compute_closeness(square), compute_forward(lanes, offset),
                       compute_leftward(lanes, offset), compute_alignment(lanes, traits)};
    if constexpr (kHasHiddenLanes) {
      const Mask16 is_hidden = make_mask(kI16, hidden_lanes[index]);
      frame.closeness = hn::IfThenZeroElse(is_hidden, frame.closeness);
      frame.forward = hn::IfThenZeroElse(is_hidden, frame.forward);
    }
    far.add_frame(frame, free_motion);
  }
  far.store_sums(block, sums);
  sums.near_count = near_index - candidates.near_indices.data();
  sums.ranked_count = ranked_index - candidates.ranked_indices.data();
}

/// Those of `lanes` whose bodies cannot touch the pedestrian in `slot`, which they do not see.
HWY_NOINLINE inline LaneSet find_separated_lanes(const BlockContext& context, const Block& block,
                                                 uint32_t slot, LaneSet lanes) {
  LaneSet separated_lanes = lanes;
  for (; lanes != 0; lanes &= lanes - 1) {
    const size_t lane = std::countr_zero(lanes);
    if (lane < block.agent_count &&
        context.terrain->can_bodies_touch(block.agents[lane], block.radius_mm[lane],
                                          context.grid.get_entity(slot),
                                          context.grid.get_traits()[slot].radius_mm)) {
      separated_lanes ^= LaneSet{1} << lane;
    }
  }
  return separated_lanes;
}

/// Sums the repulsion of the visible near neighbours, and adds a constraint for each near candidate. A step
/// may approach a neighbour at distance d by (d^2 - contact^2) / 4d, which is at most half of their gap.
template <bool kHasHiddenLanes>
HWY_NOINLINE void sum_near_terms(BlockContext& context, const Block& block, const LaneState& state,
                                 PairSums& sums) {
  const Candidates& candidates = context.candidates;
  const LaneState lanes = state;
  const I16 radius = hn::ShiftLeft<4>(load_lanes(block.radius_mm));
  const I16 rank = load_lanes(block.rank);
  const I16 near_square = set_i16(get_coarse_square(context.near_range_mm));
  I16 repulsion_x = hn::Zero(kI16);
  I16 repulsion_y = hn::Zero(kI16);
  StepConstraint* constraint = context.constraints.data();
  for (const int32_t index : std::span(candidates.near_indices).first(sums.near_count)) {
    const NeighborTraits& traits = context.grid.get_traits()[candidates.slots[index]];
    const Offset offset = compute_offset(lanes, candidates.x[index], candidates.y[index]);
    // A zero offset is the lane's own.
    Mask16 is_constrained =
        hn::And(compute_coarse_square(offset) < near_square, hn::Or(offset.x, offset.y) != hn::Zero(kI16));
    const I16 normal_x = hn::ShiftLeft<2>(hn::IfThenElseZero(is_constrained, offset.x));
    const I16 normal_y = hn::ShiftLeft<2>(hn::IfThenElseZero(is_constrained, offset.y));
    const I16 contact = radius + set_i16(traits.radius_mm * 16);
    // d^2 - contact^2, in units of 128 mm^2.
    const I16 excess = hn::SaturatedAdd(multiply_q15(normal_x, normal_x), multiply_q15(normal_y, normal_y)) -
                       multiply_q15(contact, contact);

    const I16 overlap = hn::ShiftLeft<3>(subtract_to_zero(set_i16(4095), hn::Max(excess, hn::Zero(kI16))));
    const I16 squared_overlap = multiply_q15(overlap, overlap);
    Mask16 is_repelled = hn::AndNot(rank > hn::Set(kI16, traits.rank), is_constrained);
    if constexpr (kHasHiddenLanes) {
      const LaneSet hidden_lanes = candidates.hidden_lanes[index] & get_lane_set(kI16, is_constrained);
      if (hidden_lanes != 0) {
        const LaneSet separated_lanes =
            find_separated_lanes(context, block, candidates.slots[index], hidden_lanes);
        is_repelled = hn::AndNot(make_mask(kI16, hidden_lanes), is_repelled);
        is_constrained = hn::AndNot(make_mask(kI16, separated_lanes), is_constrained);
      }
    }
    const I16 strength = hn::IfThenElseZero(is_repelled, multiply_q15(squared_overlap, squared_overlap));
    repulsion_x = repulsion_x + multiply_q15(strength, offset.x);
    repulsion_y = repulsion_y + multiply_q15(strength, offset.y);

    // The margin covers the rounding of `excess` and of the contact test.
    const I16 limit = hn::Max(excess - set_i16(3), set_i16(-1));
    hn::Store(normal_x, kI16, constraint->normal_x.data());
    hn::Store(normal_y, kI16, constraint->normal_y.data());
    hn::Store(hn::IfThenElse(is_constrained, limit, set_i16(INT16_MAX)), kI16, constraint->limit.data());
    ++constraint;
  }
  context.constraint_count = sums.near_count;
  hn::Store(repulsion_x, kI16, sums.repulsion_x.data());
  hn::Store(repulsion_y, kI16, sums.repulsion_y.data());
}

/// The terms of the visible ranked neighbours: they push lower ranks aside. Of two who block each other for
/// long, the one with the lower heading rank retreats, so that a whole stream gives way to the other.
inline void sum_rank_terms(const BlockContext& context, Block& block, const LaneState& lanes,
                           PairSums& sums) {
  const Candidates& candidates = context.candidates;
  const I16 rank = load_lanes(block.rank);
  const LaneSet dominant_lanes = get_lane_set(kI16, rank > set_i16(kDominantRank - 1));
  const I16 radius = hn::ShiftLeft<2>(load_lanes(block.radius_mm));
  LaneArray<int16_t> heading_ranks{};
  for (size_t lane = 0; lane < block.agent_count; ++lane) {
    heading_ranks[lane] = compute_heading_rank(block.agents[lane].heading, context.tick);
  }
  const I16 right_of_way = hn::Or(load_lanes(heading_ranks), hn::And(rank, set_i16(kDominantRank / 2 - 2)));
  I16 repulsion_x = load_lanes(sums.repulsion_x);
  I16 repulsion_y = load_lanes(sums.repulsion_y);
  for (const int32_t index : std::span(candidates.ranked_indices).first(sums.ranked_count)) {
    const NeighborTraits& traits = context.grid.get_traits()[candidates.slots[index]];
    const Offset offset = compute_offset(lanes, candidates.x[index], candidates.y[index]);
    const I16 square = compute_coarse_square(offset);
    const LaneSet hidden_lanes = candidates.has_hidden_lanes ? candidates.hidden_lanes[index] : 0;
    const Mask16 is_outranked = hn::AndNot(make_mask(kI16, hidden_lanes), rank < hn::Set(kI16, traits.rank));

    const I16 contact = radius + set_i16(traits.radius_mm * kPositionScale);
    const I16 excess = hn::Max(square - hn::MulHigh(contact, contact), hn::Zero(kI16));
    const I16 overlap = hn::ShiftLeft<8>(subtract_to_zero(set_i16(127), excess));
    const I16 squared_overlap = multiply_q15(overlap, overlap);
    const I16 strength = hn::IfThenElseZero(is_outranked, multiply_q15(squared_overlap, squared_overlap));
    repulsion_x = repulsion_x + hn::ShiftLeft<1>(multiply_q15(strength, offset.x));
    repulsion_y = repulsion_y + hn::ShiftLeft<1>(multiply_q15(strength, offset.y));

    const I16 give_way_square = hn::MulHigh(contact, contact) + set_i16(get_coarse_square(kGiveWayRangeMm));
    if (traits.rank >= kDominantRank) {
      sums.disturbed_lanes |= get_lane_set(kI16, hn::And(is_outranked, square < give_way_square));
    }

    const LaneSet blocked_lanes = traits.rank >= kDominantRank ? kAllLanes : dominant_lanes;
    const bool is_retreating = (traits.rank & kRetreatingRank) != 0;
    if (blocked_lanes == 0 && !is_retreating) continue;
    const I16 forward = compute_forward(lanes, offset);
    const I16 lateral = hn::Abs(compute_leftward(lanes, offset));
    const I16 alignment = compute_alignment(lanes, traits);
    const LaneSet lanes_behind = ~hidden_lanes & get_lane_set(kI16, forward > lateral) &
                                 get_lane_set(kI16, square < set_i16(get_coarse_square(kRetreatRangeMm)));
    block.retreating_lanes |= lanes_behind & blocked_lanes &
                              get_lane_set(kI16, alignment < set_i16(-kAlignedMotion / 2)) &
                              get_lane_set(kI16, right_of_way < set_i16(traits.rank & (kDominantRank - 2)));
    if (is_retreating) {
      const LaneSet following_lanes =
          lanes_behind & get_lane_set(kI16, alignment > set_i16(kAlignedMotion)) &
          get_lane_set(kI16, lateral < contact) &
          get_lane_set(kI16, forward < contact + set_i16(kFollowGapMm * kPositionScale)) &
          get_lane_set(kI16,
                       load_lanes(block.neighbor_counts) < set_i16(static_cast<int>(kFollowNeighborCount)));
      block.retreating_lanes |= following_lanes;
      block.queued_lanes |= following_lanes;
    }
  }
  hn::Store(repulsion_x, kI16, sums.repulsion_x.data());
  hn::Store(repulsion_y, kI16, sums.repulsion_y.data());
}

inline void sum_pair_terms(BlockContext& context, Block& block, const LaneState& lanes, PairSums& sums) {
  const bool has_hidden_lanes = context.candidates.has_hidden_lanes;
  if (context.is_stall_due) {
    (has_hidden_lanes ? sum_far_terms<true, true> : sum_far_terms<false, true>)(context, block, lanes, sums);
  } else {
    (has_hidden_lanes ? sum_far_terms<true, false> : sum_far_terms<false, false>)(context, block, lanes,
                                                                                  sums);
  }
  const size_t max_constraint_count = sums.near_count + context.surroundings.get_obstacles().size();
  if (context.constraints.size() < max_constraint_count) context.constraints.resize(max_constraint_count);
  (has_hidden_lanes ? sum_near_terms<true> : sum_near_terms<false>)(context, block, lanes, sums);

  if (sums.ranked_count != 0) sum_rank_terms(context, block, lanes, sums);
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
