// Evaluates the state of pedestrians in the lanes of vectors; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_ENTITY_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_ENTITY_INL_H
#undef THRONG_MODEL_KERNEL_ENTITY_INL_H
#else
#define THRONG_MODEL_KERNEL_ENTITY_INL_H
#endif

#include <bit>

#include "model/pedestrian/pedestrian.h"
#include "model/pedestrian/simd/kernel_lanes-inl.h"
#include "routing/route_lanes-inl.h"
#include "spatial/heading.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// The part of a rank that favours the half of the headings round get_priority_heading.
HWY_INLINE I32 compute_heading_ranks(const StatusLanes& status, Tick tick) {
  const I32 rotation = set_i32(kHeadingCount + 3 * kHeadingCount / 4 - get_priority_heading(tick));
  return hn::ShiftLeft<6>(hn::And(hn::And(status.bytes, set_i32(0xFF)) + rotation, set_i32(128)));
}

/// is_under_way for all lanes.
HWY_INLINE Mask32 test_under_way(const StatusLanes& status, Tick tick) {
  return hn::And(hn::TestBit(status.progress, set_i32(kWalkingBit)), test_started(status, tick));
}

/// 32 uniform bits for each ID. `key` is a result of draw_random_bits, which selects the stream.
HWY_INLINE I32 draw_lane_bits(uint64_t key, I32 ids) {
  constexpr hn::RebindToUnsigned<decltype(kI32)> kU32;
  // The multipliers are those of the finalizer of MurmurHash3.
  auto bits = hn::BitCast(kU32, ids) + hn::Set(kU32, static_cast<uint32_t>(key));
  bits = hn::Xor(bits, hn::ShiftRight<16>(bits)) * hn::Set(kU32, 0x85EBCA6BU);
  bits = hn::Xor(bits, hn::Set(kU32, static_cast<uint32_t>(key >> 32)));
  bits = hn::Xor(bits, hn::ShiftRight<13>(bits)) * hn::Set(kU32, 0xC2B2AE35U);
  return hn::BitCast(kI32, hn::Xor(bits, hn::ShiftRight<16>(bits)));
}

/// The first slot from `slot` on, and at most `end`, that is not before `column_x`, the start of a column.
HWY_INLINE uint32_t skip_columns(const int32_t* x, uint32_t slot, uint32_t end, int32_t column_x) {
  // A window advances by about one part, so two vectors nearly always end the loop at once.
  static_assert(2 * kPartLaneCount <= NeighborGrid::kPaddingCount);
  const auto find_lanes_before = [&](size_t first) HWY_ATTR {
    return get_lane_set(kI32, hn::LoadU(kI32, x + first) < set_i32(column_x));
  };
  while (true) {
    const auto skipped_count = static_cast<uint32_t>(std::countr_one(
        find_lanes_before(slot) | find_lanes_before(slot + kPartLaneCount) << kPartLaneCount));
    slot += skipped_count;
    if (skipped_count < 2 * kPartLaneCount || slot >= end) return std::min(slot, end);
  }
}

HWY_INLINE I16 load_pairs(const Int16Pair* pairs) {
  return to_halves(hn::LoadU(kI32, pairs));
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
