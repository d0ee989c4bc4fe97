// The terms that a pedestrian sums over its neighbours, in 16-bit fixed point; included once per SIMD target.
// Every sum wraps or saturates in one direction only, so it does not depend on the order of its terms.
#if defined(THRONG_MODEL_KERNEL_TERMS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_TERMS_INL_H
#undef THRONG_MODEL_KERNEL_TERMS_INL_H
#else
#define THRONG_MODEL_KERNEL_TERMS_INL_H
#endif

#include "model/core/reach.h"
#include "model/pedestrian/parameters.h"
#include "model/pedestrian/simd/kernel_entity-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// The sums of each lane over its visible neighbours; docs/model.md defines them.
struct PairSums {
  // Leaves the sums uninitialized. An implicit constructor would lack the attribute of the SIMD target.
  HWY_INLINE PairSums() {}  // NOLINT(modernize-use-equals-default)

  /// Within the interaction range: the sum of the weights, and that of the weighted offsets in metres.
  F32 weighted_count;
  F32 moment_x;
  F32 moment_y;

  /// Within the front disc.
  F32 front_weight;
  F32 headway_mm;
  /// To the right.
  F32 sidestep_mm;
  /// Over the neighbours with the same direction; only in a step that updates stalls.
  F32 queue_weight;
  F32 queue_headway_mm;
  /// The lanes with an oncoming neighbour; only in such a step too.
  LaneSet meeting_lanes;

  /// Towards the neighbours, in units of kRepulsionUnit; the halves of a lane are still to be added.
  I16 repulsion_x;
  I16 repulsion_y;
  /// The sum of the magnitudes of the repulsions, in units of that at contact.
  F32 compression;

  /// The lanes close to a dominant pedestrian with a higher rank.
  LaneSet disturbed_lanes;
};

/// The length of the repulsion between two bodies of the default radius in contact.
constexpr float kRepulsionUnit = 300 * kPositionScale;

/// A scaled vector for each half of the lanes.
struct HalfVector {
  I16 x;
  I16 y;
};

/// Wraps only to an offset beyond the interaction range.
HWY_INLINE HalfVector compute_offset(const HalfVector& from, const HalfVector& to) {
  return {to.x - from.x, to.y - from.y};
}
static_assert(kMaxBlockWidthMm + 2 * kInteractionRangeMm < 65536 / kPositionScale);
static_assert(2 * kFrontRadiusMm < kInteractionRangeMm);

/// The squared length in units of 4,096 mm^2, up to two units too low. Unsigned, it cannot overflow.
HWY_INLINE I16 compute_coarse_square(const HalfVector& offset) {
  return hn::MulHigh(offset.x, offset.x) + hn::MulHigh(offset.y, offset.y);
}

constexpr int get_coarse_square(int32_t length_mm) {
  return length_mm * length_mm / 4096;
}

/// The alignment of a neighbour whose motion vector is 1 mm along the lane's direction.
constexpr int kAlignmentScale = kMotionScale / 2;
/// Above this alignment, a neighbour walks the same way.
constexpr int kAlignedMotion = kIntentMm / 2 * kAlignmentScale;

/// The lanes' own positions and directions in fixed point.
struct LaneFrame {
  HalfVector position;
  /// Its length turns a scaled offset into millimetres.
  HalfVector direction;
  /// Pairs of x and y.
  I16 unit_direction;

  HWY_INLINE I16 compute_forward_mm(const HalfVector& offset) const {
    return multiply_q15(offset.x, direction.x) + multiply_q15(offset.y, direction.y);
  }

  HWY_INLINE I16 compute_leftward_mm(const HalfVector& offset) const {
    return multiply_q15(offset.y, direction.x) - multiply_q15(offset.x, direction.y);
  }

  /// The components of two motion vectors along each lane's direction.
  HWY_INLINE I16 compute_alignment(I16 first_motion, I16 second_motion) const {
    return join_high_halves(multiply_pairs(first_motion, unit_direction),
                            multiply_pairs(second_motion, unit_direction));
  }
};

/// `lane_positions` are scaled pairs of x and y.
HWY_INLINE LaneFrame load_lane_frame(const Block& block, size_t first_lane, I16 lane_positions) {
  const I32 positions = to_pairs(lane_positions);
  const PartVector direction = load_direction(block, first_lane);
  const I16 x = round_to_halves(direction.x * set_f32(32767));
  const I16 y = round_to_halves(direction.y * set_f32(32767));
  static_assert(kPositionScale == 1 << 2);
  return {{join_low_halves(positions, positions), join_high_halves(positions, positions)},
          {hn::ShiftRight<2>(x), hn::ShiftRight<2>(y)},
          hn::OddEven(y, x)};
}

/// The centre of each lane's front disc.
HWY_INLINE HalfVector compute_front_center(const LaneFrame& frame) {
  const I16 distance = set_i16(kFrontRadiusMm * kPositionScale * kPositionScale);
  return {frame.position.x + multiply_q15(frame.direction.x, distance),
          frame.position.y + multiply_q15(frame.direction.y, distance)};
}

/// The saturated sum of the halves of each lane, rounded down to an even number.
HWY_INLINE F32 sum_halves(U16 value) {
  return convert_to_float(to_signed(hn::ShiftRight<1>(hn::SaturatedAdd(value, swap_halves(value))))) *
         set_f32(2);
}

/// The terms of the neighbours in range, among which is the lane itself.
class RangeTerms {
 public:
  HWY_INLINE RangeTerms()
      : counts_(hn::Zero(kI16)), weights_(hn::Zero(kU16)), moment_x_(hn::Zero(kI32)), moment_y_(moment_x_) {}

  /// Zero out of range.
  HWY_INLINE static I16 compute_closeness(const HalfVector& offset) {
    return subtract_to_zero(set_i16(get_coarse_square(kInteractionRangeMm) - 1),
                            compute_coarse_square(offset));
  }

  template <bool kIsCountDue>
  HWY_INLINE void add_pair(const HalfVector& offset, I16 closeness) {
    if constexpr (kIsCountDue) counts_ = counts_ + hn::Min(closeness, set_i16(1));
    const I16 weight = hn::Min(closeness, set_i16(kFullWeight));
    weights_ = hn::SaturatedAdd(weights_, to_unsigned(weight));
    moment_x_ = moment_x_ + multiply_pairs(weight, offset.x);
    moment_y_ = moment_y_ + multiply_pairs(weight, offset.y);
  }

  /// With kIsCountDue, also stores `neighbor_counts`.
  template <bool kIsCountDue>
  HWY_INLINE void store_sums(PairSums& sums, int32_t* neighbor_counts) const {
    if constexpr (kIsCountDue)
      hn::Store(multiply_pairs(counts_, set_i16(1)) - set_i32(1), kI32, neighbor_counts);
    sums.weighted_count = sum_halves(weights_) * set_f32(1.0F / kFullWeight) - set_f32(1);
    const F32 moment_scale = set_f32(0.001F / (kFullWeight * kPositionScale));
    sums.moment_x = hn::ConvertTo(kF32, moment_x_) * moment_scale;
    sums.moment_y = hn::ConvertTo(kF32, moment_y_) * moment_scale;
  }

 private:
  /// The closeness at 2,910 mm, from which a neighbour has its full weight.
  static constexpr int kFullWeight = 128;

  I16 counts_;
  U16 weights_;
  I32 moment_x_;
  I32 moment_y_;
};

/// The terms of the neighbours in the front disc, by their offsets from its centre. The sidestep grows with
/// the square of the closing speed, and passes a neighbour on the nearer side, but an oncoming one on the
/// right.
class FrontTerms {
 public:
  HWY_INLINE explicit FrontTerms(F32 free_step)
      : free_motion_(round_to_halves(free_step * set_f32(kAlignmentScale))),
        headway_(set_u16(kInteractionRangeMm)),
        queue_headway_(headway_),
        weights_(hn::Zero(kU16)),
        queue_weights_(weights_),
        min_alignment_(hn::Zero(kI16)),
        sidestep_(hn::Zero(kI32)) {}

  /// Zero outside the disc.
  HWY_INLINE static I16 compute_weight(const HalfVector& offset) {
    return subtract_to_zero(set_i16(kMaxWeight), compute_coarse_square(offset));
  }

  template <bool kIsStallDue>
  HWY_INLINE void add_pair(const LaneFrame& frame, const HalfVector& offset, I16 weight, I16 alignment) {
    weights_ = hn::SaturatedAdd(weights_, to_unsigned(weight));

    const I16 forward = frame.compute_forward_mm(offset) + set_i16(kFrontRadiusMm);
    const I16 leftward = frame.compute_leftward_mm(offset);
    const I16 lateral = hn::Abs(leftward);
    // Unsigned, the spacing to a candidate without weight is the greatest.
    const U16 spacing = to_unsigned(hn::Or(hn::Max(forward, hn::ShiftLeft<2>(lateral) - forward) + lateral,
                                           hn::VecFromMask(kI16, weight == hn::Zero(kI16))));
    headway_ = hn::Min(headway_, spacing);

    if constexpr (kIsStallDue) {
      const auto is_aligned = hn::RebindMask(kU16, alignment > set_i16(kAlignedMotion));
      queue_headway_ = hn::IfThenElse(is_aligned, hn::Min(queue_headway_, spacing), queue_headway_);
      queue_weights_ = hn::SaturatedAdd(queue_weights_, hn::IfThenElseZero(is_aligned, to_unsigned(weight)));
      min_alignment_ = hn::Min(min_alignment_, hn::IfThenZeroElse(weight == hn::Zero(kI16), alignment));
    }
    const I16 closing = hn::Max(free_motion_ - alignment, hn::Zero(kI16));
    const I16 side = leftward - hn::Min(alignment, hn::Zero(kI16));
    sidestep_ = sidestep_ + multiply_pairs(multiply_q15(closing, side), multiply_q15(closing, weight));
  }

  template <bool kIsStallDue>
  HWY_INLINE void store_sums(PairSums& sums) const {
    // The factor that multiply_q15 applies at a closing speed of 1 m/s.
    constexpr float kUnitClosing = 100.0F * kAlignmentScale / 32768;
    sums.front_weight = sum_halves(weights_) * set_f32(1.0F / kMaxWeight);
    sums.headway_mm = find_least(headway_);
    sums.sidestep_mm = hn::ConvertTo(kF32, sidestep_) *
                       set_f32(kSidestepMm / (kUnitClosing * kUnitClosing * 1000 * kMaxWeight));
    if constexpr (kIsStallDue) {
      sums.queue_weight = sum_halves(queue_weights_) * set_f32(1.0F / kMaxWeight);
      sums.queue_headway_mm = find_least(queue_headway_);
      sums.meeting_lanes = find_lanes(min_alignment_ < set_i16(-kAlignedMotion));
    }
  }

 private:
  /// The margin covers all rounding, so that the lane itself has no weight.
  static constexpr int kMaxWeight = get_coarse_square(kFrontRadiusMm) - 4;

  HWY_INLINE static F32 find_least(U16 spacings) {
    return convert_to_float(to_signed(hn::Min(spacings, swap_halves(spacings))));
  }

  I16 free_motion_;
  U16 headway_;
  U16 queue_headway_;
  U16 weights_;
  U16 queue_weights_;
  I16 min_alignment_;
  I32 sidestep_;
};

/// How close the bodies of a pair of neighbours are to that of each lane.
struct NearPair {
  /// The offset in sixteenths of a millimetre, so its squared length is in units of 256 mm^2.
  HalfVector normal;
  /// Of that square over the one at contact.
  I16 excess;
  I16 overlap;
  Mask16 is_constrained;
};

/// The repulsion of the near neighbours, among which is the lane itself, and the constraints that they set. A
/// step may approach a neighbour at distance d by (d^2 - contact^2) / 4d, which is at most half of their gap.
class NearTerms {
 public:
  HWY_INLINE NearTerms(const BlockContext& context, const Block& block, size_t first_lane)
      : radius_(duplicate_lanes(load_integers(block.radius_mm, first_lane))),
        near_square_(set_i16(context.near_range_mm * context.near_range_mm / 256)),
        repulsion_x_(hn::Zero(kI16)),
        repulsion_y_(repulsion_x_),
        compression_(hn::Zero(kU16)) {}

  HWY_INLINE I16 get_radius() const { return radius_; }

  HWY_INLINE I16 compute_contact_square(I16 other_radius) const {
    const I16 contact = hn::ShiftLeft<4>(radius_ + other_radius);
    return hn::MulHigh(contact, contact) + set_i16(1);
  }

  HWY_INLINE NearPair measure_pair(const HalfVector& offset, I16 contact_square) const {
    const HalfVector normal = {make_normal(offset.x), make_normal(offset.y)};
    const I16 square = hn::SaturatedAdd(hn::MulHigh(normal.x, normal.x), hn::MulHigh(normal.y, normal.y));
    const I16 excess = subtract_to_zero(square, contact_square);
    return {normal, excess, hn::ShiftLeft<4>(subtract_to_zero(set_i16(2047), excess)), square < near_square_};
  }

  HWY_INLINE void add_pair(const HalfVector& offset, const NearPair& pair, StepConstraint& constraint) {
    const I16 squared_overlap = multiply_q15(pair.overlap, pair.overlap);
    const I16 strength = multiply_q15(squared_overlap, squared_overlap);
    repulsion_x_ = repulsion_x_ + multiply_q15(strength, offset.x);
    repulsion_y_ = repulsion_y_ + multiply_q15(strength, offset.y);
    compression_ = hn::SaturatedAdd(compression_, hn::ShiftRight<5>(to_unsigned(strength)));

    store_halves(pair.normal.x, constraint.normal_x);
    store_halves(pair.normal.y, constraint.normal_y);
    store_halves(hn::IfThenElse(pair.is_constrained, pair.excess, set_i16(INT16_MAX)), constraint.limit);
  }

  HWY_INLINE void store_sums(PairSums& sums) const {
    sums.repulsion_x = repulsion_x_;
    sums.repulsion_y = repulsion_y_;
    sums.compression = sum_halves(compression_) * set_f32(1.0F / 1024) - set_f32(1);
  }

 private:
  HWY_INLINE static I16 make_normal(I16 offset) {
    const I16 doubled = hn::SaturatedAdd(offset, offset);
    return hn::SaturatedAdd(doubled, doubled);
  }

  I16 radius_;
  I16 near_square_;
  I16 repulsion_x_;
  I16 repulsion_y_;
  U16 compression_;
};

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
