#include "routing/due_pedestrians.h"

#include "entity/highway_options.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "routing/due_pedestrians.cpp"
#include <hwy/foreach_target.h>
// foreach_target.h must precede the per-target headers.
#include <algorithm>

#include "routing/route_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace throng::HWY_NAMESPACE {
namespace {

/// get_own_tick for all lanes, modulo kPassageCheckTicks. It reads the IDs only if a lane needs them.
template <typename EntityFunction>
HWY_INLINE I32 compute_check_phases(bool has_passage_clocks, Tick tick, I32 progress, Mask32 is_used,
                                    const EntityFunction& get_entity) {
  I32 offsets = has_passage_clocks ? hn::ShiftRight<kOptionShift>(progress) : hn::Zero(kI32);
  const Mask32 has_no_passage = hn::Or(offsets == hn::Zero(kI32), hn::TestBit(progress, set_i32(kInZoneBit)));
  if (!hn::AllFalse(kI32, hn::And(is_used, has_no_passage)))
    offsets = hn::IfThenElse(has_no_passage, hn::ShiftRight<kClockBlockBits>(load_ids(get_entity)), offsets);
  return hn::And(set_i32(static_cast<int32_t>(tick % kPassageCheckTicks)) + offsets + offsets,
                 set_i32(kPassageCheckTicks - 1));
}

template <typename EntityFunction>
HWY_INLINE Mask32 test_due(bool has_passage_clocks, Tick tick, const EntityFunction& get_entity) {
  const StatusLanes status = load_status_lanes(get_entity);
  const I32 exponents = hn::And(hn::ShiftRight<kIntervalExponentShift>(status.progress), set_i32(7));
  static_assert(static_cast<int>(EntityKind::kPedestrian) == 0);
  const Mask32 is_awake =
      hn::AndNot(status.test_flags(Entity::kKindMask),
                 hn::Or(exponents == hn::Zero(kI32), test_started(status, tick + kWakingLeadTicks)));
  const I32 phases = compute_check_phases(has_passage_clocks, tick, status.progress, is_awake, get_entity);
  const Mask32 is_periodic = hn::And(phases, (set_i32(1) << exponents) - set_i32(1)) == hn::Zero(kI32);
  const I32 zone_bits = hn::And(status.progress, set_i32(kZoneBits));
  return hn::And(is_awake,
                 hn::Or(is_periodic, hn::And(zone_bits > hn::Zero(kI32), zone_bits < set_i32(kZoneBits))));
}

}  // namespace

std::span<const int32_t> list_due_on_target(bool has_passage_clocks, Tick tick,
                                            std::span<const Entity> entities,
                                            AlignedVector<int32_t>& storage) {
  IndexListWriter due(storage);
  size_t first = 0;
  for (; first + kPartLaneCount <= entities.size(); first += kPartLaneCount) {
    due.append_lanes(
        set_i32(static_cast<int32_t>(first)),
        test_due(has_passage_clocks, tick, [part = &entities[first]](size_t lane) { return part + lane; }));
  }
  if (const size_t count = entities.size() - first; count > 0) {
    const auto get_entity = [&](size_t lane) { return &entities[first + std::min(lane, count - 1)]; };
    due.append_lanes(set_i32(static_cast<int32_t>(first)),
                     hn::And(test_due(has_passage_clocks, tick, get_entity), hn::FirstN(kI32, count)));
  }
  return due.get_indices();
}

}  // namespace throng::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace throng {

HWY_EXPORT(list_due_on_target);

std::span<const int32_t> list_due_pedestrians(const World& world, Tick tick, std::span<const Entity> entities,
                                              AlignedVector<int32_t>& storage) {
  if (const size_t capacity = entities.size() + kMaxLaneCount; storage.size() < capacity)
    storage.resize(capacity);
  return HWY_DYNAMIC_DISPATCH(list_due_on_target)(is_large_world(world), tick, entities, storage);
}

}  // namespace throng
#endif
