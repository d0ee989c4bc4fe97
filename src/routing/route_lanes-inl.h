// The tests of route_state.h for the lanes of vectors; included once per SIMD target.
#if defined(THRONG_ROUTING_ROUTE_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_ROUTING_ROUTE_LANES_INL_H
#undef THRONG_ROUTING_ROUTE_LANES_INL_H
#else
#define THRONG_ROUTING_ROUTE_LANES_INL_H
#endif

#include <algorithm>

#include "entity/entity_loads-inl.h"
#include "routing/route_state.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// has_started for all lanes.
HWY_INLINE Mask32 test_started(const StatusLanes& status, Tick tick) {
  const I32 end_tick = set_i32(static_cast<int32_t>(std::min(tick, kStartTickMask) + 1));
  return hn::Or(status.test_flags(kTimerReusedFlag),
                hn::And(status.timer, set_i32(kStartTickMask)) < end_tick);
}

/// Whether Entity::timer has any bit above kStartTickMask.
HWY_INLINE Mask32 test_high_timer_bits(const StatusLanes& status) {
  return hn::ShiftRight<kStartTickBitCount>(status.timer) != hn::Zero(kI32);
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
