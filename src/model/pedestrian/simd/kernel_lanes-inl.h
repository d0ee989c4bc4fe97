// Loads the values of a block into vectors; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_LANES_INL_H
#undef THRONG_MODEL_KERNEL_LANES_INL_H
#else
#define THRONG_MODEL_KERNEL_LANES_INL_H
#endif

#include "entity/simd_arithmetic-inl.h"
#include "model/pedestrian/simd/block.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

HWY_INLINE I16 set_pair(Int16Pair value) {
  return to_halves(set_i32(value));
}

/// A part's vectors in the plane.
struct PartVector {
  F32 x;
  F32 y;
};

HWY_INLINE F32 compute_dot_product(const PartVector& first, const PartVector& second) {
  return first.x * second.x + first.y * second.y;
}

/// RoadFootprint::contains in the plane, with the same roundings, for points at `offset` from the starts of
/// the capsules' axes. No such axis has a LaneSegment::stretch.
HWY_INLINE hn::Mask<decltype(kF32)> test_capsules(const PartVector& offset, const PartVector& direction,
                                                  F32 length, F32 radius) {
  const F32 along = compute_dot_product(offset, direction);
  const F32 excess = along - clamp_lanes(along, hn::Zero(kF32), length);
  const F32 lateral = offset.y * direction.x - offset.x * direction.y;
  return excess * excess + lateral * lateral <= radius * radius;
}

HWY_INLINE PartVector load_direction(const Block& block, size_t lane) {
  return {load_part(block.direction_x, lane), load_part(block.direction_y, lane)};
}

HWY_INLINE PartVector load_last_step(const Block& block, size_t lane) {
  return {load_part(block.last_step_x, lane), load_part(block.last_step_y, lane)};
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
