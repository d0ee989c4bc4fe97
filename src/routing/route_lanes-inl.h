// The tests of route_state.h for the lanes of vectors; included once per SIMD target.
#if defined(THRONG_ROUTING_ROUTE_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef THRONG_ROUTING_ROUTE_LANES_INL_H
#undef THRONG_ROUTING_ROUTE_LANES_INL_H
#else
#define THRONG_ROUTING_ROUTE_LANES_INL_H
#endif

#include "entity/entity_loads-inl.h"
#include "routing/route_state.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {

/// has_started for all lanes.
HWY_INLINE Mask32 test_started(const StatusLanes& status, Tick tick) {
  constexpr hn::RebindToUnsigned<decltype(kI32)> kU32;
  const I32 min_tick = hn::BitCast(kI32, hn::Min(hn::BitCast(kU32, status.timer), hn::Set(kU32, tick)));
  return hn::Or(status.test_flags(kTimerReusedFlag), min_tick == status.timer);
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
