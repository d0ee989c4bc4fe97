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

/// A vector in the plane for each lane.
template <typename Floats>
struct LaneVector {
  Floats x;
  Floats y;
};
using PartVector = LaneVector<F32>;

template <typename Floats>
HWY_INLINE Floats compute_dot_product(const LaneVector<Floats>& first,
                                      const std::type_identity_t<LaneVector<Floats>>& second) {
  return first.x * second.x + first.y * second.y;
}

/// RoadFootprint::contains in the plane, with the same roundings, for points at `offset` from the starts of
/// the capsules' axes. No such axis has a LaneSegment::stretch.
template <typename Floats>
HWY_INLINE auto test_capsules(const std::type_identity_t<LaneVector<Floats>>& offset,
                              const std::type_identity_t<LaneVector<Floats>>& direction, Floats length,
                              Floats radius) {
  const Floats along = compute_dot_product(offset, direction);
  const Floats excess = along - clamp_lanes(along, hn::Zero(hn::DFromV<Floats>()), length);
  const Floats lateral = offset.y * direction.x - offset.x * direction.y;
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
