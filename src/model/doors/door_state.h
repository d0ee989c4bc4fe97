#pragma once

#include <bit>
#include <cstdint>

#include "model/pedestrian/pedestrian.h"
#include "world/doors.h"

namespace throng {

/// What a pedestrian stores of the doors and limits around it, in Entity::timer.
struct DoorState {
  static constexpr uint8_t kMaxMeteredLevel = 3;
  /// The position of `metered_level` in Entity::timer, above the other two members.
  static constexpr int kMeteredShift = 2 * DoorSegment::kColorCount;

  /// A bit for each DoorSegment::color: the limits whose tokens it holds for its next step.
  uint16_t grants = 0;
  /// The same for the openings that it has crossed and is still near.
  uint16_t crossings = 0;
  /// Positive while it is in the queue of a stated flow limit (metered_queues.h).
  uint8_t metered_level = 0;
};
static_assert(DoorState::kMeteredShift + 2 <= 32);

/// Until its pre-movement ends, a pedestrian has room for only one grant or one crossing, above its start
/// tick: one more than the color, and this bit for a grant.
inline constexpr uint32_t kSingleGrantBit = 16;
static_assert(DoorSegment::kColorCount < kSingleGrantBit &&
              std::bit_width(kSingleGrantBit) + kStartTickBitCount <= 32);

inline DoorState get_door_state(const Entity& pedestrian) {
  if ((pedestrian.flags & kDoorStateFlag) == 0) {
    const uint32_t bits = pedestrian.timer >> kStartTickBitCount;
    const auto color_bit = static_cast<uint16_t>(1U << bits % kSingleGrantBit >> 1);
    return (bits & kSingleGrantBit) != 0 ? DoorState{.grants = color_bit} : DoorState{.crossings = color_bit};
  }
  constexpr uint32_t kColorMask = (1U << DoorSegment::kColorCount) - 1;
  return {static_cast<uint16_t>(pedestrian.timer & kColorMask),
          static_cast<uint16_t>(pedestrian.timer >> DoorSegment::kColorCount & kColorMask),
          static_cast<uint8_t>(pedestrian.timer >> DoorState::kMeteredShift)};
}

/// For the step from `tick`. Before the start of `pedestrian`, it stores only one grant, or else one
/// crossing.
inline void set_door_state(Entity& pedestrian, const DoorState& state, Tick tick) {
  const uint32_t bits = state.grants | uint32_t{state.crossings} << DoorSegment::kColorCount |
                        uint32_t{state.metered_level} << DoorState::kMeteredShift;
  if (bits == 0 && !has_door_state(pedestrian)) return;
  if (!has_started(pedestrian, tick)) {
    const uint32_t single_bits =
        state.grants != 0 ? std::bit_width(state.grants) | kSingleGrantBit : std::bit_width(state.crossings);
    pedestrian.timer = (pedestrian.timer & kStartTickMask) | single_bits << kStartTickBitCount;
    return;
  }
  pedestrian.timer = bits;
  pedestrian.flags = bits == 0 ? pedestrian.flags & ~kDoorStateFlag : pedestrian.flags | kDoorStateFlag;
}

}  // namespace throng
