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

HWY_INLINE PartVector load_direction(const Block& block, size_t lane) {
  return {load_part(block.direction_x, lane), load_part(block.direction_y, lane)};
}

HWY_INLINE PartVector load_last_step(const Block& block, size_t lane) {
  return {load_part(block.last_step_x, lane), load_part(block.last_step_y, lane)};
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
