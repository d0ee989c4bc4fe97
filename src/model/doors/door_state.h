#pragma once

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

inline DoorState get_door_state(const Entity& pedestrian) {
  if ((pedestrian.flags & kDoorStateFlag) == 0) return {};
  constexpr uint32_t kColorMask = (1U << DoorSegment::kColorCount) - 1;
  return {static_cast<uint16_t>(pedestrian.timer & kColorMask),
          static_cast<uint16_t>(pedestrian.timer >> DoorSegment::kColorCount & kColorMask),
          static_cast<uint8_t>(pedestrian.timer >> DoorState::kMeteredShift)};
}

/// The pre-movement time of `pedestrian` must be over.
inline void set_door_state(Entity& pedestrian, const DoorState& state) {
  const uint32_t bits = state.grants | uint32_t{state.crossings} << DoorSegment::kColorCount |
                        uint32_t{state.metered_level} << DoorState::kMeteredShift;
  if (bits == 0 && (pedestrian.flags & kDoorStateFlag) == 0) return;
  pedestrian.timer = bits;
  pedestrian.flags = bits == 0 ? pedestrian.flags & ~kDoorStateFlag : pedestrian.flags | kDoorStateFlag;
}

}  // namespace throng
