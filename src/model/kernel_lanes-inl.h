// Vector types and exact arithmetic shared by the parts of the kernel; included once per SIMD target.
#if defined(THRONG_MODEL_KERNEL_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_MODEL_KERNEL_LANES_INL_H
#undef THRONG_MODEL_KERNEL_LANES_INL_H
#else
#define THRONG_MODEL_KERNEL_LANES_INL_H
#endif

#include <hwy/highway.h>

#include <cstring>

#include "model/block.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Pair terms use all lanes of a block at once, in 16 bits. Terms in 32 bits take the lanes in parts.
constexpr hn::CappedTag<int16_t, kMaxLaneCount> kI16;
constexpr hn::RebindToUnsigned<decltype(kI16)> kU16;
constexpr hn::CappedTag<int32_t, kMaxLaneCount / 2> kI32;
constexpr hn::RebindToFloat<decltype(kI32)> kF32;
constexpr hn::Rebind<int16_t, decltype(kI32)> kPartI16;
constexpr size_t kLaneCount = hn::MaxLanes(kI16);
constexpr size_t kPartLaneCount = hn::MaxLanes(kI32);
constexpr LaneSet kAllLanes = ~LaneSet{0} >> (kMaxLaneCount - kLaneCount);

using I16 = hn::Vec<decltype(kI16)>;
using U16 = hn::Vec<decltype(kU16)>;
using I32 = hn::Vec<decltype(kI32)>;
using F32 = hn::Vec<decltype(kF32)>;
using Mask16 = hn::Mask<decltype(kI16)>;

HWY_INLINE I16 set_i16(int value) {
  return hn::Set(kI16, static_cast<int16_t>(value));
}

HWY_INLINE U16 set_u16(int value) {
  return hn::Set(kU16, static_cast<uint16_t>(value));
}

HWY_INLINE I16 set_doubled(DoubledInt16 value) {
#if HWY_TARGET == HWY_SCALAR
  return set_i16(value);
#else
  return hn::BitCast(kI16, hn::Set(kI32, value));
#endif
}

HWY_INLINE F32 set_f32(float value) {
  return hn::Set(kF32, value);
}

HWY_INLINE U16 to_unsigned(I16 value) {
  return hn::BitCast(kU16, value);
}

HWY_INLINE I16 to_signed(U16 value) {
  return hn::BitCast(kI16, value);
}

HWY_INLINE I16 load_lanes(const LaneArray<int16_t>& lanes) {
  return hn::Load(kI16, lanes.data());
}

/// first * second / 2^15, rounded. The targets differ if both are -32768, so one of them must not be.
HWY_INLINE I16 multiply_q15(I16 first, I16 second) {
  return hn::MulFixedPoint15(first, second);
}

/// max(0, first - second), for operands that are not negative.
HWY_INLINE I16 subtract_to_zero(I16 first, I16 second) {
  return to_signed(hn::SaturatedSub(to_unsigned(first), to_unsigned(second)));
}

template <typename V>
HWY_INLINE V clamp_lanes(V value, V min, V max) {
  return hn::Min(hn::Max(value, min), max);
}

template <typename D>
HWY_INLINE LaneSet get_lane_set(D tag, hn::Mask<D> mask) {
  uint8_t bytes[8] = {};
  hn::StoreMaskBits(tag, mask, bytes);
  LaneSet lanes;
  std::memcpy(&lanes, bytes, sizeof(lanes));
  return lanes;
}

template <typename D>
HWY_INLINE hn::Mask<D> make_mask(D tag, LaneSet lanes) {
  uint8_t bytes[8] = {};
  std::memcpy(bytes, &lanes, sizeof(lanes));
  return hn::LoadMaskBits(tag, bytes);
}

/// Packs the lanes of a mask at the start of a vector. Without AVX-512, hn::Compress of Highway 1.0.3 is ten
/// times slower, because GCC copies its table to the stack in every call.
class LanePacker {
 public:
  HWY_INLINE explicit LanePacker(hn::Mask<decltype(kI32)> mask) : mask_(mask) {}

  HWY_INLINE size_t count_lanes() const { return hn::CountTrue(kI32, mask_); }

  /// Writes a whole vector.
  HWY_INLINE void store_packed(I32 values, int32_t* destination) const {
#if HWY_TARGET <= HWY_AVX3
    hn::StoreU(hn::Compress(values, mask_), kI32, destination);
#else
    static constexpr auto kPermutations = [] {
      std::array<std::array<int32_t, kPartLaneCount>, 1 << kPartLaneCount> permutations{};
      for (size_t lanes = 0; lanes < permutations.size(); ++lanes) {
        for (size_t lane = 0, count = 0; lane < kPartLaneCount; ++lane) {
          if (((lanes >> lane) & 1) != 0) permutations[lanes][count++] = static_cast<int32_t>(lane);
        }
      }
      return permutations;
    }();
    const auto indices = hn::SetTableIndices(kI32, kPermutations[get_lane_set(kI32, mask_)].data());
    hn::StoreU(hn::TableLookupLanes(values, indices), kI32, destination);
#endif
  }

 private:
  hn::Mask<decltype(kI32)> mask_;
};

HWY_INLINE F32 load_part(const LaneArray<float>& lanes, size_t first_lane) {
  return hn::Load(kF32, lanes.data() + first_lane);
}

HWY_INLINE F32 load_part(const LaneArray<int16_t>& lanes, size_t first_lane) {
  return hn::ConvertTo(kF32, hn::PromoteTo(kI32, hn::Load(kPartI16, lanes.data() + first_lane)));
}

/// Adding this rounds a small float to an integer, on every target alike.
constexpr float kRoundingOffset = 0x1.8p23F;

HWY_INLINE F32 round_lanes(F32 value) {
  return (value + set_f32(kRoundingOffset)) - set_f32(kRoundingOffset);
}

HWY_INLINE I32 round_to_integers(F32 value) {
  return hn::BitCast(kI32, value + set_f32(kRoundingOffset)) - hn::BitCast(kI32, set_f32(kRoundingOffset));
}

/// Stores `value`, which must fit in 16 bits, rounded to the nearest integer.
HWY_INLINE void store_part(F32 value, LaneArray<int16_t>& lanes, size_t first_lane) {
  hn::Store(hn::DemoteTo(kPartI16, round_to_integers(value)), kPartI16, lanes.data() + first_lane);
}

/// All lanes in 16 bits, from `compute_part(first_lane)` in 32 bits.
template <typename PartFunction>
HWY_INLINE I16 join_parts(PartFunction compute_part) {
#if HWY_TARGET == HWY_SCALAR
  return hn::DemoteTo(kPartI16, compute_part(0));
#else
  return hn::Combine(kI16, hn::DemoteTo(kPartI16, compute_part(kPartLaneCount)),
                     hn::DemoteTo(kPartI16, compute_part(0)));
#endif
}

/// All lanes of `lanes` * `scale`, rounded.
HWY_INLINE I16 load_scaled_lanes(const LaneArray<float>& lanes, float scale) {
  return join_parts([&](size_t lane)
                        HWY_ATTR { return round_to_integers(load_part(lanes, lane) * set_f32(scale)); });
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
